#pragma once

#include <memory>

#include "peer/session/session.hpp"

namespace cedarline::peer {

/// Reports call outcomes and reachability to a replica, if this process is in the sample. It sends
/// its own datagrams, so that a lost or shed report changes neither the preferred replica nor the
/// round-trip estimates that calls depend on.
class TelemetryReporter final : public overlay::Component {
 public:
  class Source {
   public:
    virtual ~Source() = default;
    virtual bool is_callable() const = 0;
    /// Returns 0 unless the peer is a serving supernode.
    virtual std::uint32_t get_serving_uplink_kbps() const = 0;
  };

  TelemetryReporter(overlay::Context& context, const Session& session, const Source& source)
      : context_(context), session_(session), source_(source) {}

  /// Starts a time to callable, as Change::started does.
  void handle_sign_in_command(TimePoint now) { start_time_ = now; }
  /// Call it after every timeout, because no Change announces that an attachment is overdue.
  void update_reachability(TimePoint now);
  /// Returns false unless `datagram` answers the latest report.
  bool try_handle_reply(TimePoint now, ByteView datagram);

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_call_outcome(TimePoint now, CallOutcome outcome, Duration duration) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override { return report_time_; }

 private:
  struct State {
    /// The samples that no replica has acknowledged, oldest first.
    std::vector<directory::proto::CallSample> calls;
    std::optional<Duration> time_to_callable;
    /// The latest transmission, or the sign-in if that is later.
    TimePoint period_start;
    TimePoint unattached_since = no_deadline;
    TimePoint earliest_report_time = TimePoint::min();
    /// Of the latest report, until its reply.
    std::optional<std::uint64_t> nonce;
    std::uint8_t sent_call_count = 0;
    bool is_time_to_callable_sent = false;
    std::uint32_t unanswered_count = 0;
  };

  void handle_sign_in(TimePoint now);
  bool is_in_sample(std::uint32_t supernode_count) const;
  void leave_sample();
  /// Brings the next report forward, as far as the back-off allows.
  void request_report(TimePoint now);
  directory::proto::TelemetryReport build_report(TimePoint now) const;
  void send_report(TimePoint now);
  void handle_acknowledgement(TimePoint now, std::uint32_t supernode_count);

  overlay::Context& context_;
  const Session& session_;
  const Source& source_;
  TimePoint report_time_ = no_deadline;
  /// no_deadline once the peer has been callable.
  TimePoint start_time_ = no_deadline;
  /// Null outside the sample.
  std::unique_ptr<State> state_;
};

}  // namespace cedarline::peer
