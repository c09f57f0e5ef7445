#include "peer/call/https_relay_finder.hpp"

#include <absl/algorithm/container.h>

namespace cedarline::peer {
namespace {

/// Each request is a write to the directory's log.
constexpr Rate request_rate{.units_per_second = 0.2, .burst_units = 12};
constexpr std::size_t supernodes_max = 8;

}  // namespace

void HttpsRelayFinder::request_sample(TimePoint now) {
  // The request replaces the location hint, which must go on naming an attachment.
  const overlay::AddressList& attachments = context_.attachments.get_attachments();
  if (is_request_open_ || attachments.empty() || !limiter_.try_consume(now, request_rate)) {
    return;
  }
  is_request_open_ = true;
  context_.directory.fetch_supernodes(
      now, attachments, false,
      callbacks_.wrap_callback(std::bind_front(&HttpsRelayFinder::handle_sample, this)));
}

void HttpsRelayFinder::handle_sample(TimePoint /*now*/, const Result<overlay::PoolSample>& sample) {
  is_request_open_ = false;
  if (!sample) {
    return;
  }
  for (const Address& address : sample->supernodes) {
    if (address.port == https_port && !absl::c_linear_search(supernodes_, address)) {
      if (supernodes_.size() == supernodes_max) {
        supernodes_.erase(supernodes_.begin());
      }
      supernodes_.push_back(address);
    }
  }
}

}  // namespace cedarline::peer
