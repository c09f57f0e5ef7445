#include "peer/takeover/session_validator.hpp"

#include "base/backoff.hpp"
#include "protocol/attachment/protocol.hpp"
#include "protocol/directory/takeover_notice.hpp"

namespace cedarline::peer {
namespace {

/// 8M sessions send 3,000 requests a second.
constexpr Duration idle_validation_interval_max = 60min;
/// After a shorter silence, the supernodes still hold this client and repeat their notices.
constexpr Duration silence_min = attachment::primary_client_timeout;
static_assert(silence_min < directory::notice_lifetime);
/// A client replaces its supernodes sooner, and the new ones have no notice for its call.
constexpr Duration call_silence_min = 3s;
/// Liveness pings end a silence sooner, unless the peer is suspended or disconnected.
constexpr Duration pinged_silence_min = 3s;
/// The first delay spreads the devices of a site that reconnects.
constexpr Backoff silence_backoff{2s, 60s};
constexpr Duration poll_interval_min = 3s;
/// If every client polls, they send 1,000 requests a second.
constexpr Duration poll_interval_per_client =
    poll_interval_min / attachment::polled_client_count_max;
/// Under a tenth of the clients are in a call.
constexpr int call_poll_rate_factor = 10;
/// Bounds the directory requests that a lying peer can cause.
constexpr Duration claim_interval = 30s;
constexpr Rate claim_rate{.units_per_second = 1 / to_seconds(claim_interval), .burst_units = 3};

std::uint64_t estimate_client_count(const overlay::NoticeRoute& route) {
  // The bound keeps a false count from overflowing an interval.
  return attachment::estimate_client_count(std::min(route.supernode_count, 1'000'000U),
                                           route.primary_client_count);
}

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
    has_unvalidated_silence_ = has_open_claim_ = false;
    failure_count_.reset();
    poll_time_ = no_deadline;
  } else if (session_.get_session() == nullptr) {
    validation_time_ = poll_time_ = no_deadline;
  }
}

void SessionValidator::set_call_party(TimePoint now, std::optional<UserId> user) {
  call_party_ = user;
  if (validation_time_ != no_deadline && !failure_count_) {
    validation_time_ = now + draw_interval();
  } else if (validation_time_ != no_deadline && user) {
    // A validation that is in progress has scheduled the next one by the idle interval.
    validation_time_ = std::min(validation_time_, now + draw_interval());
  }
  schedule_first_poll(now);
}

void SessionValidator::set_notice_route(TimePoint now, const overlay::NoticeRoute& route) {
  using enum overlay::NoticeRoute::State;
  if (const overlay::NoticeRoute previous = std::exchange(route_, route);
      previous.state == directory_silent && route.state == intact) {
    if (estimate_client_count(previous) <= attachment::polled_client_count_max) {
      poll_time_ = poll_time_ == no_deadline ? no_deadline : now;
    } else if (failure_count_) {
      restart_backoff(now);
    }
  }
  validate_silence_if_attached(now);
  schedule_first_poll(now);
}

// A detached client has no presence, and its search for supernodes validates its session too.
// That search backs off, so it is too slow for one that supernodes refuse as replaced.
std::optional<Duration> SessionValidator::get_poll_interval() const {
  using enum overlay::NoticeRoute::State;
  if (validation_time_ == no_deadline || route_.supernode_count == 0 || route_.state == intact ||
      (route_.state == detached && !call_party_ && !has_open_claim_)) {
    return std::nullopt;
  }
  const Duration interval =
      static_cast<Duration::rep>(estimate_client_count(route_)) * poll_interval_per_client;
  return std::max(poll_interval_min, interval / (call_party_ ? call_poll_rate_factor : 1));
}

// The clients of a large pool may all lose their routes at once.
void SessionValidator::schedule_first_poll(TimePoint now) {
  if (const auto interval = get_poll_interval();
      interval && (poll_time_ == no_deadline || poll_time_ > now + *interval)) {
    poll_time_ = now + random_.draw_duration({}, *interval - poll_interval_min);
  }
}

void SessionValidator::send_poll(TimePoint now) {
  const auto interval = get_poll_interval();
  if (!interval) {
    // No poll follows, so this one is repeated until it is answered.
    poll_time_ = no_deadline;
    require_validation(now);
    return;
  }
  poll_time_ = now + *interval;
  session_.poll_notices(now, call_party_,
                        [this](TimePoint now, const Result<std::vector<std::string>>& notices) {
                          if (!notices && notices.error().code == ErrorCode::overloaded) {
                            poll_time_ = std::max(poll_time_, now + notices.error().retry_after);
                          } else if (notices && handle_notice_) {
                            for (const std::string& notice : *notices) {
                              handle_notice_(now, as_byte_view(notice));
                            }
                          }
                        });
}

void SessionValidator::require_validation(TimePoint deadline) {
  failure_count_ = 0;
  ++requirement_count_;
  validation_time_ = std::min(validation_time_, deadline);
}

void SessionValidator::restart_backoff(TimePoint now) {
  if (validation_time_ != no_deadline) {
    require_validation(now + silence_backoff.draw_delay(random_, 0));
  }
}

void SessionValidator::handle_link_datagram(TimePoint now) {
  const Duration silence = now - std::exchange(last_link_datagram_time_, now);
  if (silence > (call_party_ ? call_silence_min : silence_min)) {
    restart_backoff(now);
  } else if (silence > pinged_silence_min && has_liveness_pings_) {
    // The supernodes that were sent a notice may have lost it, although another has not restarted.
    has_unvalidated_silence_ = true;
    validate_silence_if_attached(now);
  }
}

// A client that a full pool refuses has a silence between any two attempts, and no presence.
void SessionValidator::validate_silence_if_attached(TimePoint now) {
  if (route_.state != overlay::NoticeRoute::State::detached &&
      std::exchange(has_unvalidated_silence_, false)) {
    restart_backoff(now);
  }
}

// A hint update says nothing of the call party's session.
void SessionValidator::handle_notice_holders_lost(TimePoint now, bool is_hint_update_pending) {
  if (call_party_ || !is_hint_update_pending) {
    restart_backoff(now);
  }
}

bool SessionValidator::try_accept_claim(TimePoint now) {
  if (validation_time_ == no_deadline) {
    return false;
  }
  const bool is_accepted = claim_limiter_.try_consume(now, claim_rate);
  require_validation(is_accepted ? now : now + claim_interval);
  has_open_claim_ = true;
  return is_accepted;
}

void SessionValidator::handle_timeout(TimePoint now) {
  if (validation_time_ <= now) {
    validation_time_ = now + draw_interval();
    Session::RequestPaths paths;
    // A silent directory would only use up the supernodes' tunnels, which sign-ins need.
    if (failure_count_ &&
        (*failure_count_ == 0 || route_.state == overlay::NoticeRoute::State::intact)) {
      const overlay::AddressList& supernodes = attachments_.get_attachments();
      paths = {validation_schedule, {supernodes.begin(), supernodes.end()}};
    }
    session_.validate_session(
        now, call_party_, paths,
        std::bind_front(&SessionValidator::handle_result, this, requirement_count_));
  }
  if (poll_time_ <= now) {
    send_poll(now);
  }
}

void SessionValidator::handle_result(std::uint32_t requirement_count, TimePoint now,
                                     const Result<>& result) {
  if ((result && requirement_count == requirement_count_) || validation_time_ == no_deadline) {
    failure_count_.reset();
    has_open_claim_ = false;
  } else if (!result && failure_count_) {
    validation_time_ =
        std::min(validation_time_, now + silence_backoff.draw_delay(random_, ++*failure_count_));
  }
}

}  // namespace cedarline::peer
