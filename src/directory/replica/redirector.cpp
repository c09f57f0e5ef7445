#include "directory/replica/redirector.hpp"

#include "directory/protocol/envelope.hpp"
#include "directory/recovery/lag_detector.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration refresh_interval = 100ms;

}  // namespace

void Redirector::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  refresh_targets(now);
  // Every request is larger than a redirect, so a forged source gains no amplification.
  if (const auto request = parse_request(datagram); request && !targets_.empty()) {
    wire::Writer redirect;
    write_redirect(redirect, request->header.nonce, targets_[redirect_count_++ % targets_.size()]);
    transport_.send(source, redirect.get_view());
  }
}

void Redirector::refresh_targets(TimePoint now) {
  if (now < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = now + refresh_interval;
  const recovery::ClusterView view = state_.get_view();
  targets_.clear();
  for (const std::uint32_t index : recovery::list_active_voters(view)) {
    if (index != view.own_index && recovery::is_up_to_date(view.statuses[index]->store())) {
      targets_.push_back(static_cast<std::uint8_t>(index));
    }
  }
}

}  // namespace cedarline::directory
