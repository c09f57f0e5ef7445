#include "peer/takeover/session_validator.hpp"

#include "base/backoff.hpp"
#include "directory/protocol/takeover_notice.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// 8M sessions send 3,000 requests a second.
constexpr Duration idle_validation_interval_max = 60min;
/// After a shorter silence, the supernodes still hold this client and repeat their notices.
constexpr Duration silence_min = attachment::primary_client_timeout;
static_assert(silence_min < directory::notice_lifetime);
/// A client replaces its supernodes sooner, and the new ones have no notice for its call.
constexpr Duration call_silence_min = 3s;
/// The first delay spreads the devices of a site that reconnects.
constexpr Backoff silence_backoff{2s, 60s};
/// Bounds the directory requests that a lying peer can cause.
constexpr Rate claim_rate{.units_per_second = 1.0 / 30, .burst_units = 3};

}  // namespace

Duration SessionValidator::draw_interval() const {
  const Duration limit =
      call_party_ ? directory::call_validation_interval_max : idle_validation_interval_max;
  return random_.draw_duration(limit / 2, limit);
}

void SessionValidator::handle_change(TimePoint now, overlay::Change change) {
  if (change == overlay::Change::signed_in) {
    validation_time_ = now + draw_interval();
    last_link_datagram_time_ = now;
    failure_count_.reset();
  } else if (session_.get_session() == nullptr) {
    validation_time_ = no_deadline;
  }
}

void SessionValidator::set_call_party(TimePoint now, std::optional<UserId> user) {
  call_party_ = user;
  if (validation_time_ != no_deadline && !failure_count_) {
    validation_time_ = now + draw_interval();
  }
}

void SessionValidator::handle_link_datagram(TimePoint now) {
  if (now - std::exchange(last_link_datagram_time_, now) >
          (call_party_ ? call_silence_min : silence_min) &&
      validation_time_ != no_deadline) {
    failure_count_ = 0;
    validation_time_ = std::min(validation_time_, now + silence_backoff.draw_delay(random_, 0));
  }
}

bool SessionValidator::try_accept_claim(TimePoint now) {
  if (validation_time_ == no_deadline || !claim_limiter_.try_consume(now, claim_rate)) {
    return false;
  }
  failure_count_ = 0;
  validation_time_ = now;
  return true;
}

void SessionValidator::handle_timeout(TimePoint now) {
  if (validation_time_ <= now) {
    validation_time_ = now + draw_interval();
    session_.validate_session(now, call_party_,
                              std::bind_front(&SessionValidator::handle_result, this));
  }
}

void SessionValidator::handle_result(TimePoint now, const Result<>& result) {
  if (result || validation_time_ == no_deadline) {
    failure_count_.reset();
  } else if (failure_count_) {
    validation_time_ =
        std::min(validation_time_, now + silence_backoff.draw_delay(random_, ++*failure_count_));
  }
}

}  // namespace cedarline::peer
