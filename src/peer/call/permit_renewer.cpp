#include "peer/call/permit_renewer.hpp"

namespace cedarline::peer {
namespace {

/// The requests that are sent while one permit is held. The ring outlasts the loss of all but one,
/// as during the election of a new directory leader.
constexpr int renewals_per_permit = 4;

}  // namespace

Duration PermitRenewer::get_interval() const {
  const RttEstimator& rtt = rtt_.has_sample() ? rtt_ : context_.get_typical_rtt();
  return std::max((permit_lifetime - rtt.get_rtt()) / renewals_per_permit, hedge_interval_min);
}

TimePoint PermitRenewer::get_expiry() const {
  const Duration step = context_.peer.observer.read_wall_clock_offset() - wall_clock_offset_;
  return has_permit() ? permit_.expiry - std::max(step, Duration{}) : never;
}

TimePoint PermitRenewer::get_ring_start_limit() const {
  return has_permit() ? get_expiry() - permit_lifetime / renewals_per_permit : never;
}

void PermitRenewer::renew_permit(Schedule& schedule, Duration dial_age) {
  if (request_count_ >= first_fresh_number_ && !schedule.is_due(request_time_ + get_interval())) {
    return;
  }
  request_time_ = schedule.now;
  schedule.add_deadline(request_time_ + get_interval());
  auto callback = callbacks_.wrap_callback(
      std::bind_front(&PermitRenewer::handle_permit, this,
                      Request{++request_count_, schedule.now,
                              context_.peer.observer.read_wall_clock_offset(), dial_age}));
  if (request_count_ == first_fresh_number_) {
    context_.directory.request_urgent_permit(schedule.now, caller_, std::move(callback));
  } else {
    context_.directory.request_permit(schedule.now, caller_, std::move(callback));
  }
}

void PermitRenewer::handle_permit(const Request& request, TimePoint now,
                                  const Result<overlay::RingPermit>& permit) {
  granted_number_ = permit ? std::max(granted_number_, request.number) : granted_number_;
  if (permit && permit->expiry > permit_.expiry) {
    rtt_.add_sample(now - request.time);
    permit_ = *permit;
    wall_clock_offset_ = request.wall_clock_offset;
    answer_deadline_ = request.dial_age + (permit->expiry - request.time);
  } else if (!permit && permit.error().code == ErrorCode::blocked) {
    refusal_ = call::EndState::BLOCKED;
  } else if (!permit && permit.error().code == ErrorCode::superseded) {
    refusal_ = call::EndState::SUPERSEDED;
  } else if (!permit && permit.error().code == ErrorCode::cancelled) {
    refusal_ = call::EndState::SIGNED_OUT;
  }
}

}  // namespace cedarline::peer
