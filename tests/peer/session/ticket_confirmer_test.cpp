#include "peer/session/ticket_confirmer.hpp"

#include <gtest/gtest.h>

#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

using overlay::Change;
using overlay::Confirmation;

/// Restarts ann's device while no replica answers, and plays the witnesses.
class TicketConfirmerTest : public testing::Test,
                            public DirectoryWorld,
                            private overlay::WitnessService {
 protected:
  TicketConfirmerTest() {
    network.filter = [](const Packet& /*packet*/) { return false; };
    device_.events.clear();
    device_.changes.clear();
    device_.restart_process();
    confirmer_.emplace(cluster.random, device_.get_session(),
                       static_cast<overlay::WitnessService&>(*this), privacy_);
    confirmer_->handle_notice_route_changed(network.now,
                                            {overlay::NoticeRoute::State::directory_silent});
    run_for(50ms);
    device_.get_session().set_attachments({{0x0c000001, 5000}});
    device_.changes.push_back(Change::attachments_changed);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = network.now + duration; network.now < end; network.run_for(50ms)) {
      for (const Change change : std::exchange(device_.changes, {})) {
        confirmer_->handle_change(network.now, change);
      }
      if (confirmer_->poll_timeout() <= network.now) {
        confirmer_->handle_timeout(network.now);
      }
      if (const auto callback = std::exchange(callback_, nullptr)) {
        callback(network.now, answer_);
      }
    }
  }

  void set_route_state(overlay::NoticeRoute::State state) {
    confirmer_->handle_notice_route_changed(network.now, {state});
  }

  Confirmation get_confirmation() { return device_.get_session().get_session()->confirmation; }

  SessionDevice& device_ = add_signed_in_device("ann");
  Result<> answer_;
  bool is_pool_busy_ = false;
  std::vector<Epoch> shown_epochs_;

 private:
  void request_permit(TimePoint /*now*/, const link::SessionId& /*caller*/,
                      const link::SessionId& /*callee*/, std::uint32_t /*list_version*/,
                      overlay::Callback<overlay::WitnessPermit> /*callback*/) override {
    ADD_FAILURE() << "no call needs a permit";
  }
  void confirm_ticket(TimePoint /*now*/, const crypto::Ticket& ticket,
                      const overlay::DeviceState& /*device*/,
                      overlay::Callback<> callback) override {
    shown_epochs_.push_back(ticket.claims.epoch);
    callback_ = std::move(callback);
  }
  void confirm_ticket_if_idle(TimePoint now, const crypto::Ticket& ticket,
                              const overlay::DeviceState& device,
                              overlay::Callback<> callback) override {
    if (is_pool_busy_) {
      callback(now, make_error(ErrorCode::overloaded, "deferred"));
    } else {
      confirm_ticket(now, ticket, device, std::move(callback));
    }
  }

  struct CurrentPrivacyState final : overlay::PrivacyState {
    std::uint32_t get_list_version() const override { return 1; }
    directory::InvisibilityVersion get_invisibility_version() const override { return {}; }
    void handle_lost_invisibility(TimePoint /*now*/) override {
      ADD_FAILURE() << "nothing was rolled back";
    }
  };

  CurrentPrivacyState privacy_;
  std::optional<peer::TicketConfirmer> confirmer_;
  overlay::Callback<> callback_;
};

TEST_F(TicketConfirmerTest, ConfirmedSessionReportsOneSignInAndResumesSilently) {
  run_for(1s);
  ASSERT_TRUE(device_.is_signed_in());
  EXPECT_EQ(get_confirmation(), Confirmation::ticket);
  run_for(10min);
  network.filter = nullptr;
  run_for(35s);
  EXPECT_EQ(get_confirmation(), Confirmation::directory);
  ASSERT_EQ(device_.events.size(), 1);
  EXPECT_EQ(device_.events[0].epoch, make_epoch(1, 1));
  EXPECT_EQ(shown_epochs_, std::vector{make_epoch(1, 1)});
}

TEST_F(TicketConfirmerTest, UnansweredConfirmationIsRepeated) {
  answer_ = make_error(ErrorCode::unavailable, "no quorum");
  run_for(2min);
  EXPECT_FALSE(device_.is_signed_in());
  answer_ = {};
  run_for(31s);
  EXPECT_TRUE(device_.is_signed_in());
}

TEST_F(TicketConfirmerTest, GrantedSessionShowsItsCounterToo) {
  network.filter = nullptr;
  run_for(10s);
  EXPECT_EQ(get_confirmation(), Confirmation::directory);
  EXPECT_EQ(shown_epochs_, std::vector{make_epoch(1, 1)});
}

TEST_F(TicketConfirmerTest, DeferredRequestIsRepeatedOnceWithinTheWindowOfAStorm) {
  is_pool_busy_ = true;
  network.filter = nullptr;
  run_for(30s);
  ASSERT_EQ(get_confirmation(), Confirmation::directory);
  EXPECT_TRUE(shown_epochs_.empty());
  run_for(42min);
  EXPECT_EQ(shown_epochs_.size(), 1);
}

TEST_F(TicketConfirmerTest, DirectoryIsAskedAgainAfterTheWitnessesHaveFailed) {
  set_route_state(overlay::NoticeRoute::State::intact);
  answer_ = make_error(ErrorCode::unavailable, "no quorum");
  run_for(1500ms);
  ASSERT_EQ(shown_epochs_.size(), 1);
  network.filter = [](const Packet& packet) {
    return !directory::has_type(packet.datagram, directory::DatagramType::resume_request);
  };
  run_for(10s);
  EXPECT_TRUE(device_.is_signed_in());
  EXPECT_EQ(shown_epochs_.size(), 1);
}

TEST_F(TicketConfirmerTest, SlowDirectoryThatHasBookedTheResumeSparesTheWitnesses) {
  network.filter = [this](Packet& packet) {
    packet.extra_delay = cluster.is_replica(packet.destination.address) ? 1200ms : 0ms;
    if (!directory::has_type(packet.datagram, directory::DatagramType::resume_request)) {
      return true;
    }
    wire::Writer refusal;
    directory::write_refusal(
        refusal, directory::parse_request(packet.datagram).value().header.nonce, 1min, {});
    network.send_packet(
        {packet.destination.address, {packet.source}, to_bytes(refusal.get_view())});
    return false;
  };
  run_for(10s);
  EXPECT_EQ(get_confirmation(), Confirmation::ticket);
  EXPECT_TRUE(shown_epochs_.empty());
}

TEST_F(TicketConfirmerTest, VetoEndsTheSessionUntilTheDirectoryHasReplacedItsCertificate) {
  answer_ = make_error(ErrorCode::stale_state, "a later ticket exists");
  run_for(1s);
  EXPECT_EQ(device_.get_session().get_session(), nullptr);
  answer_ = {};
  run_for(1min);
  EXPECT_EQ(device_.count_events(EventKind::signed_in), 0);
  network.filter = nullptr;
  run_for(40s);
  ASSERT_TRUE(device_.is_signed_in());
  EXPECT_EQ(get_login_epoch(device_.get_session_id().epoch), 2);
}

}  // namespace
}  // namespace cedarline::test
