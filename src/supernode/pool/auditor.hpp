#pragma once

#include <optional>

#include "overlay/component.hpp"
#include "protocol/attachment/protocol.hpp"
#include "protocol/directory/evidence.hpp"

namespace cedarline::supernode {

/// Tests whether another supernode forwards, on the directory's order, one at a time. A target that
/// answers in any other way than AuditOutcome describes, such as a congested one, gets no result.
class Auditor {
 public:
  /// `port` is bound to Channel::attachment_server; its owner passes on the messages.
  Auditor(overlay::Context& context, link::Port& port) : context_(context), port_(port) {}

  /// Ignores `order` while an audit is open or its result has not been reported.
  void start_audit(TimePoint now, const directory::AuditOrder& order);
  /// Returns whether `message` was the return of a probe.
  bool handle_message(TimePoint now, const link::Message& message,
                      const attachment::ServerMessage& body);
  /// Call about once a second.
  void handle_tick(TimePoint now);

  const std::optional<directory::AuditResult>& get_result() const { return result_; }
  /// Call when a report with the result has been sent. A lost vote is replaced by another's.
  void clear_result() { result_.reset(); }

 private:
  struct Audit {
    directory::AuditOrder order;
    std::uint64_t nonce = 0;
    TimePoint start_time;
    /// For the return of the last probe; no_deadline while it has not been acknowledged.
    TimePoint deadline = no_deadline;
    int acknowledged_count = 0;
  };

  void send_probe(TimePoint now);
  void handle_response(TimePoint now, std::optional<ByteView> response);
  void finish_audit(std::optional<directory::AuditOutcome> outcome);

  overlay::Context& context_;
  link::Port& port_;
  std::optional<Audit> audit_;
  std::optional<directory::AuditResult> result_;
};

}  // namespace cedarline::supernode
