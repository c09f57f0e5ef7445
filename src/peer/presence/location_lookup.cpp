#include "peer/presence/location_lookup.hpp"

#include "protocol/presence/messages.hpp"

namespace cedarline::presence {

LocationLookup::LocationLookup(TimePoint now, link::Port& port, const RttEstimator& typical_rtt,
                               overlay::AddressList supernodes, UserId user,
                               overlay::Callback<overlay::Location> callback)
    : port_(port),
      member_timeout_(typical_rtt.get_retransmit_timeout()),
      supernodes_(std::move(supernodes)),
      user_(user),
      callback_(std::move(callback)),
      deadline_(now),
      timeout_(now) {
  // Any attachment resolves a lookup, so the nearest is asked first.
  std::ranges::stable_sort(supernodes_, {}, [&](const Address& supernode) {
    return port_.get_rtt(port_.connect(now, supernode));
  });
  if (!supernodes_.empty()) {
    // Each attachment gets its turn, and the last has time to ask a second member.
    deadline_ += std::clamp<Duration>((attachments_max + 1) * compute_hedge_delay(now), 1500ms,
                                      command_timeout);
  }
}

Duration LocationLookup::compute_hedge_delay(TimePoint now) {
  return port_.get_rtt(port_.connect(now, supernodes_.front())) + member_timeout_;
}

void LocationLookup::handle_timeout(TimePoint now) {
  if (now >= deadline_) {
    finish_lookup(now, make_error(ErrorCode::unavailable, "no supernode answered the lookup"));
    return;
  }
  if (supernodes_.empty()) {
    timeout_ = deadline_;
    return;
  }
  timeout_ = std::min(deadline_, now + compute_hedge_delay(now));
  pb::Request request;
  request.set_lookup(to_underlying(user_));
  port_.send_request(now, port_.connect(now, supernodes_.front()), link::Channel::presence_server,
                     wire::serialize_message(request), deadline_ - now,
                     [self = shared_from_this()](TimePoint time, std::optional<ByteView> payload) {
                       self->handle_response(time, payload);
                     });
  supernodes_.erase(supernodes_.begin());
}

void LocationLookup::handle_response(TimePoint now, std::optional<ByteView> payload) {
  if (!callback_) {
    return;
  }
  const auto response = parse_response(payload);
  if (!response || response->is_refused() ||
      std::cmp_greater(response->supernodes_size(), attachments_max)) {
    timeout_ = now;
    return;
  }
  overlay::Location location{Epoch{response->epoch()}};
  location.forwarder = wire::to_address(response->forwarder());
  for (const std::uint64_t address : response->supernodes()) {
    location.supernodes.push_back(wire::to_address(address));
  }
  finish_lookup(now, std::move(location));
}

void LocationLookup::finish_lookup(TimePoint now, Result<overlay::Location> result) {
  timeout_ = no_deadline;
  std::exchange(callback_, nullptr)(now, std::move(result));
}

}  // namespace cedarline::presence
