#pragma once

#include "overlay/witness_service.hpp"
#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Shows the witnesses the ticket of a resumed or restored session. They then refuse the device's
/// earlier processes, and their answer confirms a session whose resume is overdue. After a block
/// they learn the list's version, and so of an `invisible` that the directory has missed. A
/// rolled-back state directory can then forget neither. Unless the directory is known to be silent,
/// it is asked for that confirmation first. If a restored session has ended for a newer one, they
/// say whether that is another device's.
class TicketConfirmer final : public overlay::Component {
 public:
  TicketConfirmer(Random& random, Session& session, overlay::WitnessService& witnesses,
                  overlay::PrivacyState& privacy)
      : random_(random), session_(session), witnesses_(witnesses), privacy_(privacy) {}

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_notice_route_changed(TimePoint /*now*/, const overlay::NoticeRoute& route) override {
    is_directory_silent_ = route.state == overlay::NoticeRoute::State::directory_silent;
  }
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override { return request_time_; }

 private:
  void schedule_background_request(TimePoint now);
  void ask_witnesses(TimePoint now);
  void handle_validation(TimePoint now, const overlay::DeviceState& current);
  void handle_result(TimePoint now, const Result<>& result);

  Random& random_;
  Session& session_;
  overlay::WitnessService& witnesses_;
  overlay::PrivacyState& privacy_;
  TimePoint request_time_ = no_deadline;
  /// By when a background request that has been deferred is repeated.
  TimePoint window_end_time_;
  /// Of the resume.
  TimePoint overdue_time_;
  /// Of the last `invisible` that the directory may lack.
  std::optional<directory::InvisibilityVersion> unstored_version_;
  /// Advances with each session, which voids the answer that is due to the previous one.
  std::uint32_t session_count_ = 0;
  std::uint16_t failure_count_ = 0;
  bool is_attached_ = false;
  bool is_directory_silent_ = false;
  /// Of the request at `request_time_`.
  bool is_deferrable_ = false;
  bool has_asked_directory_ = false;
  /// If so, the next request goes to the witnesses.
  bool is_validation_overdue_ = false;
  /// The WitnessService has this session's ticket, and repeats it by itself.
  bool is_shown_ = false;
};

}  // namespace cedarline::peer
