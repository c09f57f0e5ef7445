#include "peer/attachment/cold_standby.hpp"

#include "base/backoff.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// An offer costs a longer keepalive, and its use a handshake. The keepalives supply the jitter.
constexpr Backoff offer_backoff{2s, 10min};
/// After a start or a mass failure, the attachments need the uplinks first.
constexpr Duration first_offer_delay = 5s;

}  // namespace

bool ColdStandby::try_request_offer(TimePoint now) {
  if (!context_.config.policy.cold_standby || address_ != Address{} || now < request_time_) {
    return false;
  }
  request_time_ = now + offer_backoff.get_limit(offer_request_count_);
  offer_request_count_ += offer_request_count_ < UINT8_MAX ? 1 : 0;
  awaits_offer_ = true;
  return true;
}

void ColdStandby::handle_offer(TimePoint now, const Address& candidate) {
  if (std::exchange(awaits_offer_, false)) {
    address_ = candidate;
    send_registration(now);
  }
}

TimePoint ColdStandby::renew_registration(TimePoint now, TimePoint next_renewal_time) {
  if (!is_registered_ || !context_.config.policy.cold_standby) {
    return no_deadline;
  }
  if (now >= request_time_) {
    send_registration(now);
  }
  if (now >= request_time_ || request_time_ == no_deadline) {
    request_time_ = next_renewal_time;
  }
  return request_time_;
}

void ColdStandby::send_registration(TimePoint now) {
  attachment::ServerMessage message;
  message.mutable_cold_registration();
  port_.send_request(now, port_.connect(now, address_), link::Channel::attachment_server,
                     wire::serialize_message(message), attachment::request_timeout,
                     [this, address = address_](TimePoint, std::optional<ByteView> payload) {
                       handle_result(address, payload);
                     });
}

void ColdStandby::handle_result(const Address& address, std::optional<ByteView> payload) {
  if (address != address_) {
    return;
  }
  const auto response =
      payload ? wire::parse_message<attachment::ColdRegistrationResponse>(*payload) : std::nullopt;
  if (!response || !response->is_accepted()) {
    cache_.erase_candidate(address);
    address_ = {};
    request_time_ = std::exchange(is_registered_, false) ? TimePoint::min() : request_time_;
  } else if (!std::exchange(is_registered_, true)) {
    offer_request_count_ = 0;
    request_time_ = no_deadline;
  }
}

void ColdStandby::clear_registration(TimePoint now) {
  address_ = {};
  is_registered_ = awaits_offer_ = false;
  offer_request_count_ = 0;
  request_time_ = now + first_offer_delay;
}

}  // namespace cedarline::peer
