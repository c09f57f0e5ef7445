#include "supernode/pool/auditor.hpp"

#include "supernode/pool/timeout.hpp"

namespace cedarline::supernode {
namespace {

using directory::AuditOutcome;

/// Each return is itself retransmitted.
constexpr int probe_count = 2;
constexpr int return_timeout_count = 3;
constexpr Duration return_timeout_min = 900ms;
/// Longer than the gap in its role reports after which the directory discards the votes on a
/// supernode, so that a restart is never taken for unreachability.
constexpr Duration silence_timeout = 9s;

}  // namespace

void Auditor::start_audit(TimePoint now, const directory::AuditOrder& order) {
  if (!audit_ && !result_) {
    audit_ = {.order = order, .nonce = context_.random(), .start_time = now};
    send_probe(now);
  }
}

void Auditor::send_probe(TimePoint now) {
  audit_->deadline = no_deadline;
  attachment::ServerMessage message;
  message.mutable_probe()->set_nonce(audit_->nonce);
  message.mutable_probe()->set_is_audit(true);
  port_.send_request(
      now, port_.connect(now, audit_->order.target), link::Channel::attachment_server,
      wire::serialize_message(message), silence_timeout,
      [this, nonce = audit_->nonce](TimePoint now, std::optional<ByteView> response) {
        if (audit_ && audit_->nonce == nonce) {
          handle_response(now, response);
        }
      });
}

void Auditor::handle_response(TimePoint now, std::optional<ByteView> response) {
  if (!response) {
    const bool is_silent =
        port_.get_receive_time(port_.connect(now, audit_->order.target)) <= audit_->start_time;
    finish_audit(is_silent ? std::optional(AuditOutcome::silent) : std::nullopt);
  } else if (!response->empty()) {
    finish_audit(std::nullopt);  // It is a refusal: the target no longer serves.
  } else {
    ++audit_->acknowledged_count;
    audit_->deadline = now + compute_timeout(context_, return_timeout_count, return_timeout_min);
  }
}

bool Auditor::handle_message(TimePoint now, const link::Message& message,
                             const attachment::ServerMessage& body) {
  if (!body.has_audit_nonce() || !message.request) {
    return false;
  }
  port_.send_response(now, *message.request, {});
  if (audit_ && audit_->nonce == body.audit_nonce()) {
    finish_audit(AuditOutcome::forwards);
  }
  return true;
}

void Auditor::handle_tick(TimePoint now) {
  if (!audit_ || now < audit_->deadline) {
    return;
  }
  if (audit_->acknowledged_count < probe_count) {
    send_probe(now);
  } else {
    finish_audit(AuditOutcome::drops);
  }
}

void Auditor::finish_audit(std::optional<AuditOutcome> outcome) {
  if (outcome) {
    result_ = {audit_->order, *outcome};
  }
  audit_.reset();
}

}  // namespace cedarline::supernode
