#include "directory/recovery/leader_transfer.hpp"

#include <algorithm>
#include <cmath>
#include <utility>

#include "directory/recovery/lag_detector.hpp"

namespace cedarline::directory::recovery {
namespace {

constexpr Duration stall_time_constant = 1s;
constexpr double stall_share_max = 0.25;
/// An election interrupts the log, and gains nothing if all disks are slow.
constexpr double successor_stall_ratio_max = 1.0 / 3;

double get_stall_share(const ReplicaStatus* status) { return status->member().stall_share(); }

double compute_decay(Duration duration) {
  return std::exp(-to_seconds(duration) / to_seconds(stall_time_constant));
}

}  // namespace

double LeaderTransferPolicy::record_status_request(TimePoint start_time, TimePoint now) {
  stall_share_ *= compute_decay(start_time - std::exchange(last_answer_time_, now));
  stall_share_ = 1 - (1 - stall_share_) * compute_decay(now - start_time);
  return stall_share_;
}

std::optional<std::uint64_t> LeaderTransferPolicy::choose_successor(TimePoint now,
                                                                    const ClusterView& view) {
  const ReplicaStatus& own = view.get_own_status();
  const std::vector<const ReplicaStatus*> peers = list_up_to_date_peers(view);
  const auto successor = std::ranges::min_element(peers, {}, get_stall_share);
  const double own_share = own.member().stall_share();
  const bool is_slow = successor != peers.end() &&
                       (own.store().is_lagging() ||
                        (own_share > stall_share_max &&
                         get_stall_share(*successor) < successor_stall_ratio_max * own_share));
  transfer_time_ = is_slow ? std::min(transfer_time_, now + slow_duration_min) : no_deadline;
  if (now < transfer_time_ || !own.member().is_leader()) {
    return std::nullopt;
  }
  transfer_time_ = now + slow_duration_min;
  return (*successor)->member().member_id();
}

}  // namespace cedarline::directory::recovery
