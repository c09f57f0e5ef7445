// What the directory does with the inbox requests of a client that keeps no rules.
#include <gtest/gtest.h>

#include "protocol/directory/inbox.hpp"
#include "support/wire_session.hpp"

namespace cedarline::test {
namespace {

namespace proto = directory::proto;

struct InboxServiceTest : testing::Test, DirectoryWorld {
  proto::SessionRequest make_report(const std::string& callee) {
    proto::SessionRequest request;
    proto::MissedCallReport& report = *request.mutable_report_missed_calls()->add_reports();
    report.set_other_user(to_underlying(crypto::derive_user_id(callee)));
    report.set_dial_id(++dial_count);
    return request;
  }

  void report_calls(WireSession& caller, std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      ASSERT_TRUE(caller.run_request(make_report("ann")));
    }
  }

  static std::map<std::string, std::size_t> count_calls(WireSession& callee) {
    std::map<std::string, std::size_t> counts;
    proto::SessionRequest request;
    request.mutable_read_inbox()->set_filter(proto::InboxQuery::MISSED_CALLS);
    do {
      const proto::InboxPage page = callee.run_request(request).value().inbox();
      for (const proto::InboxEntry& entry : page.entries()) {
        ++counts[entry.user_name()];
      }
      request.mutable_read_inbox()->set_after_number(page.next_number());
    } while (request.read_inbox().after_number() != 0);
    return counts;
  }

  WireSession& add_session(const std::string& user) {
    return sessions.emplace_back(*this, add_signed_in_device(user));
  }

  std::deque<WireSession> sessions;
  std::uint64_t dial_count = 0;
};

TEST_F(InboxServiceTest, ListHoldsTheLastHundredCallsOfWhichOneCallerDisplacesTen) {
  WireSession& ann = add_session("ann");
  std::vector<std::string> names;
  for (char letter = 'a'; letter <= 'k'; ++letter) {
    cluster.import_account({.name = names.emplace_back(user_name_size_max, letter)}, password);
    report_calls(add_session(names.back()), 10);
  }
  auto counts = count_calls(ann);
  EXPECT_EQ(counts.size(), 10);
  EXPECT_FALSE(counts.contains(names[0]));

  report_calls(add_session("eve"), 150);
  counts = count_calls(ann);
  EXPECT_EQ(counts["eve"], directory::missed_calls_per_user_max);
  for (std::size_t index = 2; index < names.size(); ++index) {
    EXPECT_EQ(counts[names[index]], 10);
  }
}

TEST_F(InboxServiceTest, CallerWhoHasFilledTheListLosesItsEntriesFirst) {
  WireSession& bob = add_session("bob");
  report_calls(bob, 1);
  report_calls(add_session("eve"), 120);
  report_calls(bob, 4);
  EXPECT_EQ(count_calls(add_session("ann")),
            (std::map<std::string, std::size_t>{{"bob", 5}, {"eve", 95}}));
}

TEST_F(InboxServiceTest, ListedCallIsRecognizedAfterAnyNumberOfOtherCalls) {
  WireSession& bob = add_session("bob");
  const proto::SessionRequest report = make_report("ann");
  ASSERT_TRUE(bob.run_request(report));
  report_calls(add_session("eve"), 140);
  ASSERT_TRUE(bob.run_request(report));
  EXPECT_EQ(count_calls(add_session("ann"))["bob"], 1);
}

TEST_F(InboxServiceTest, RepeatedReportCorrectsTheTimeOfADelayedOne) {
  WireSession& bob = add_session("bob");
  WireSession& ann = add_session("ann");
  proto::SessionRequest report = make_report("ann");
  const std::int64_t dial_time = cluster.get_unix_time() - 60;
  for (const std::uint32_t age_seconds : {0, 60, 10}) {
    report.mutable_report_missed_calls()->mutable_reports(0)->set_age_seconds(age_seconds);
    ASSERT_TRUE(bob.run_request(report));
  }
  proto::SessionRequest request;
  request.mutable_read_inbox()->set_filter(proto::InboxQuery::MISSED_CALLS);
  EXPECT_NEAR(ann.run_request(request).value().inbox().entries().at(0).unix_time(), dial_time, 1);
}

TEST_F(InboxServiceTest, RejectionVoidsTheReportOfACallerWhoHasBeenBlockedSince) {
  ASSERT_TRUE(add_session("bob").run_request(make_report("ann")));
  ASSERT_TRUE(change_list(add_signed_in_device("ann"), CommandKind::block_user, "bob"));
  WireSession& ann = add_session("ann");
  --dial_count;
  proto::SessionRequest request = make_report("bob");
  request.mutable_report_missed_calls()->mutable_reports(0)->set_is_incoming(true);
  request.mutable_report_missed_calls()->mutable_reports(0)->set_is_handled(true);
  ASSERT_TRUE(ann.run_request(request));
  EXPECT_TRUE(count_calls(ann).empty());
}

TEST_F(InboxServiceTest, ReplyIsTheSameForABlockingAnInvisibleAnOfflineAndAnUnknownCallee) {
  WireSession& eve = add_session("eve");
  ASSERT_TRUE(change_list(add_signed_in_device("ann"), CommandKind::block_user, "eve"));
  add_signed_in_device("bob").get_session().store_presence(network.now, Presence::invisible, {});
  cluster.import_account({.name = "zoe"}, password);
  network.run_for(1s);
  for (const char* callee : {"ann", "bob", "zoe", "nobody"}) {
    EXPECT_EQ(eve.run_request(make_report(callee)).value().ByteSizeLong(), 0) << callee;
  }
  EXPECT_TRUE(count_calls(add_session("ann")).empty());
  EXPECT_TRUE(count_calls(eve).empty());
  ASSERT_FALSE(add_device().run_command({CommandKind::create_account, "nobody", password}).error);
  EXPECT_TRUE(count_calls(add_session("nobody")).empty());
}

TEST_F(InboxServiceTest, ReplacedSessionCanNeitherReportNorReadNorClear) {
  WireSession& old_ann = add_session("ann");
  WireSession& old_bob = add_session("bob");
  report_calls(old_bob, 1);
  WireSession& ann = add_session("ann");
  add_session("bob");
  EXPECT_EQ(get_error_code(old_bob.run_request(make_report("ann"))), ErrorCode::superseded);
  proto::SessionRequest request;
  request.mutable_read_inbox()->set_after_number(1);
  EXPECT_EQ(get_error_code(old_ann.run_request(request)), ErrorCode::superseded);
  request.mutable_clear_missed_calls();
  request.set_sequence(1);
  EXPECT_EQ(get_error_code(old_ann.run_request(request)), ErrorCode::superseded);
  EXPECT_EQ(count_calls(ann)["bob"], 1);
}

TEST_F(InboxServiceTest, MalformedAndOversizedRequestsGetNoAnswer) {
  WireSession& bob = add_session("bob");
  std::vector<proto::SessionRequest> requests{make_report("bob"), make_report("ann"), {}, {}, {}};
  requests[1].mutable_report_missed_calls()->mutable_reports(0)->set_reason(proto::CONTACT_REQUEST);
  for (int index = 0; index <= directory::reports_per_request_max; ++index) {
    requests[2].MergeFrom(make_report("ann"));
  }
  requests[3].mutable_get_display_names()->mutable_users()->Resize(
      directory::display_names_per_query_max + 1, 1);
  requests[4].mutable_change_lists()->add_changes()->set_user_name(
      std::string(directory::strangers_name));
  requests[4].set_sequence(1);
  for (const proto::SessionRequest& request : requests) {
    EXPECT_EQ(get_error_code(bob.run_request(request)), ErrorCode::unavailable);
  }
  EXPECT_TRUE(count_calls(add_session("ann")).empty());
}

TEST_F(InboxServiceTest, ReportsPastTheRateLimitAreRefusedWithoutEffectOnOtherRequests) {
  WireSession& bob = add_session("bob");
  for (int index = 0; index < 210; ++index) {
    bob.send_request(make_report("ann"));
  }
  EXPECT_EQ(get_error_code(bob.run_request(make_report("ann"))), ErrorCode::rate_limited);
  EXPECT_TRUE(count_calls(bob).empty());
}

TEST_F(InboxServiceTest, DelayedReplicaRefusesAReportAndGrantsAPermit) {
  SessionDevice& device = add_signed_in_device("bob");
  use_only_replica(0);
  cluster.replicas[0].directory->set_queue_delay(300ms);
  const auto send_report = [&] {
    std::optional<Result<proto::Response>> answer;
    device.get_session().get_channel().send_request(
        network.now, make_report("ann"), network.now + command_timeout,
        [&](TimePoint, const Result<proto::Response>& result) { answer = result; });
    network.run_for(reply_deadline);
    return answer.value();
  };
  EXPECT_EQ(get_error_code(send_report()), ErrorCode::overloaded);
  EXPECT_TRUE(can_ring(device));
  cluster.replicas[0].directory->set_queue_delay({});
  network.run_for(10s);
  EXPECT_TRUE(send_report());
}

}  // namespace
}  // namespace cedarline::test
