#include "peer/telemetry/telemetry_reporter.hpp"

#include "base/backoff.hpp"
#include "link/link_table.hpp"
#include "protocol/directory/session_request.hpp"
#include "protocol/directory/telemetry.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;
using directory::telemetry_interval_max;
using directory::telemetry_interval_min;

/// The sample is about as many clients as this many supernodes hold, whatever the network's size.
constexpr double sampled_supernode_count = 250;
/// Keeps a report away from the call setup or sign-in that it describes.
constexpr Duration report_delay_min = 2s;
constexpr Duration report_delay_max = 5s;
constexpr Backoff report_backoff{2 * telemetry_interval_min, 5min};

constexpr std::uint32_t version =
    (CEDARLINE_VERSION_MAJOR * directory::version_radix + CEDARLINE_VERSION_MINOR) *
        directory::version_radix +
    CEDARLINE_VERSION_PATCH;

std::uint32_t count_milliseconds(Duration duration) {
  return std::clamp<std::int64_t>(to_milliseconds(duration).count(), 0, UINT32_MAX);
}

}  // namespace

void TelemetryReporter::handle_change(TimePoint now, overlay::Change change) {
  if (!context_.config.sends_telemetry) {
    return;
  }
  if (change == overlay::Change::started) {
    start_time_ = now;
    // A call may fail before a grant has told the network's size.
    state_ = std::make_unique<State>();
  } else if ((change == overlay::Change::signed_in && session_.has_grant()) ||
             change == overlay::Change::session_resumed) {
    handle_sign_in(now);
  }
  update_reachability(now);
}

void TelemetryReporter::handle_sign_in(TimePoint now) {
  if (!session_.has_grant() || !is_in_sample(session_.get_supernode_count_at_grant())) {
    leave_sample();
    return;
  }
  if (!state_) {
    state_ = std::make_unique<State>();
  }
  state_->period_start = now;
  request_report(now);
}

void TelemetryReporter::update_reachability(TimePoint now) {
  if (!state_ && start_time_ == no_deadline) {
    return;
  }
  if (!source_.is_callable()) {
    if (state_ && state_->unattached_since == no_deadline) {
      state_->unattached_since = now;
      request_report(now);
    }
    return;
  }
  const TimePoint start_time = std::exchange(start_time_, no_deadline);
  if (!state_) {
    return;
  }
  state_->unattached_since = no_deadline;
  if (start_time != no_deadline) {
    state_->time_to_callable = now - start_time;
    request_report(now);
  }
}

void TelemetryReporter::handle_call_outcome(TimePoint now, CallOutcome outcome, Duration duration) {
  if (!state_ || std::ssize(state_->calls) >= directory::calls_per_report_max) {
    return;
  }
  if (get_call_result(outcome) == CallResult::success) {
    outcome = duration > call_setup_duration_max ? CallOutcome::late : outcome;
  } else if (outcome != CallOutcome::caller_signing_in && !source_.is_callable()) {
    outcome = CallOutcome::caller_unattached;
  }
  proto::CallSample& call = state_->calls.emplace_back();
  call.set_outcome(to_underlying(outcome));
  call.set_duration_ms(count_milliseconds(duration));
  request_report(now);
}

// The process's key is random and constant, so the sample of a larger network is a subset.
bool TelemetryReporter::is_in_sample(std::uint32_t supernode_count) const {
  SeededRandom random(wire::Reader(context_.keys.exchange.public_key).read<std::uint64_t>());
  return random.draw_fraction() * supernode_count < sampled_supernode_count;
}

void TelemetryReporter::leave_sample() {
  state_.reset();
  report_time_ = no_deadline;
}

void TelemetryReporter::request_report(TimePoint now) {
  if (session_.has_grant()) {
    const Duration delay = context_.random.draw_duration(report_delay_min, report_delay_max);
    report_time_ = std::min(report_time_, std::max(now + delay, state_->earliest_report_time));
  }
}

void TelemetryReporter::handle_timeout(TimePoint now) {
  if (!session_.has_grant()) {
    report_time_ = no_deadline;
    return;
  }
  update_reachability(now);
  send_report(now);
  state_->period_start = now;
  state_->sent_call_count = state_->calls.size();
  state_->is_time_to_callable_sent = state_->time_to_callable.has_value();
  report_time_ = state_->earliest_report_time =
      now + report_backoff.draw_delay(context_.random, state_->unanswered_count++, 0.5);
}

// The period is never sent again. So unattached time counts only if the client reaches a replica
// meanwhile, which leaves out a machine that is suspended or has no link.
proto::TelemetryReport TelemetryReporter::build_report(TimePoint now) const {
  proto::TelemetryReport report;
  report.set_version(version);
  report.set_application_version(to_underlying(context_.config.application_version));
  report.mutable_calls()->Add(state_->calls.begin(), state_->calls.end());
  if (const auto& duration = state_->time_to_callable) {
    report.set_time_to_callable_ms(count_milliseconds(*duration));
  }
  report.set_period_ms(count_milliseconds(now - state_->period_start));
  report.set_unattached_ms(count_milliseconds(
      now - std::min(std::max(state_->unattached_since, state_->period_start), now)));
  report.set_uplink_kbps(source_.get_serving_uplink_kbps());
  return report;
}

void TelemetryReporter::send_report(TimePoint now) {
  proto::SessionRequest request;
  *request.mutable_report_telemetry() = build_report(now);
  wire::Writer datagram = directory::encode_request(context_.suite, session_.get_request_key(),
                                                    {state_->nonce.emplace(context_.random())},
                                                    wire::serialize_message(request));
  datagram.pad_to(directory::reply_overhead + directory::get_reply_size_max(request));
  const std::vector<Address>& replicas = context_.config.network.replicas;
  const std::size_t replica_index =
      (session_.get_preferred_replica_index() + state_->unanswered_count) % replicas.size();
  context_.transport.send({replicas[replica_index], context_.links.get_preferred_protocol()},
                          datagram.get_view());
}

bool TelemetryReporter::try_handle_reply(TimePoint now, ByteView datagram) {
  if (!state_ || !state_->nonce || !session_.has_grant()) {
    return false;
  }
  const auto answer = directory::parse_answer(datagram);
  if (!answer || answer->type != directory::DatagramType::reply ||
      answer->request_nonce != state_->nonce) {
    return false;
  }
  directory::PlaintextBuffer buffer;
  const auto plaintext =
      directory::decrypt_reply(context_.suite, session_.get_request_key().key, *answer, buffer);
  if (!plaintext) {
    ++context_.drops.unauthenticated;
    return true;
  }
  wire::Reader reader(*plaintext);
  const auto response = directory::read_reply_status(reader)
                            ? std::nullopt
                            : wire::parse_message<proto::Response>(reader.read_remaining());
  if (response) {
    handle_acknowledgement(now, response->pool().supernode_count());
  }
  return true;
}

void TelemetryReporter::handle_acknowledgement(TimePoint now, std::uint32_t supernode_count) {
  if (!is_in_sample(supernode_count)) {
    leave_sample();
    return;
  }
  State& state = *state_;
  state.nonce.reset();
  state.calls.erase(state.calls.begin(), state.calls.begin() + state.sent_call_count);
  if (state.is_time_to_callable_sent) {
    state.time_to_callable.reset();
  }
  state.unanswered_count = 0;
  state.earliest_report_time = now + report_backoff.draw_delay(context_.random, 0, 0.5);
  report_time_ = state.period_start + context_.random.draw_duration(telemetry_interval_max * 3 / 4,
                                                                    telemetry_interval_max);
  if (!state.calls.empty() || state.time_to_callable || state.unattached_since != no_deadline) {
    request_report(now);
  }
}

}  // namespace cedarline::peer
