#include "harness/checker/metrics/supernode_pool.hpp"

#include <fmt/format.h>

#include "harness/history/record_schema.hpp"

namespace cedarline::harness::checker {
namespace {

constexpr Duration promotion_trial_period = 5min;
/// A supernode has lost clients to load when its uplink drops packets in a sampling interval, and
/// at least this many and this share of its clients leave. Fewer leave in any interval, by chance.
constexpr std::uint32_t lost_clients_min = 3;
constexpr std::uint32_t lost_client_percent_min = 10;

bool is_healthy(const Device& device) {
  return device.status.is_online && !device.impairment.is_degraded;
}

}  // namespace

void SupernodePool::handle_time() {
  const std::size_t second = state_.get_second(state_.get_time());
  if (!state_.is_observing() || second <= sizes_.size()) {
    return;
  }
  std::uint64_t sum = 0;
  std::uint32_t maximum = 0;
  for (const auto& [index, term] : terms_) {
    if (term.device->status.is_reachable) {
      const std::uint32_t load = state_.get_primary_client_count(*term.device);
      sum += load;
      maximum = std::max(maximum, load);
    }
  }
  if (state_.get_phase() == Phase::measurement) {
    load_sum_ += sum * (second - sizes_.size());
    load_sample_count_ += size_ * (second - sizes_.size());
  }
  sizes_.resize(second, size_);
  mean_loads_.resize(second, compute_ratio(static_cast<double>(sum), size_).value);
  max_loads_.resize(second, maximum);
}

void SupernodePool::handle_run_record(const record::PhaseStarted& started) {
  if (started.phase == Phase::measurement && state_.get_phase() == Phase::warm_up) {
    initial_size_ = size_min_ = size_;
    observed_term_count_ = terms_.size();
  }
}

void SupernodePool::handle_status(const Device& device, DeviceStatus previous) {
  size_ -= previous.is_supernode && previous.is_reachable ? 1 : 0;
  size_ += device.status.is_supernode && device.status.is_reachable ? 1 : 0;
  if (state_.get_phase() == Phase::measurement) {
    size_min_ = std::min(size_min_, size_);
  }
  if (device.status.is_supernode && !previous.is_supernode) {
    const bool is_measured = state_.get_phase() == Phase::measurement;
    terms_[device.index] = {&device, state_.get_time(), is_measured};
    overloaded_devices_.erase(device.index);
    observed_term_count_ += state_.is_observing() ? 1 : 0;
    promotion_count_ += is_measured ? 1 : 0;
  } else if (previous.is_supernode && !device.status.is_supernode) {
    end_term(device, device.is_shutting_down ? std::optional(device.stop_cause) : std::nullopt);
  }
}

void SupernodePool::handle_record(const Device& device, const record::Stopped& stopped) {
  end_term(device, stopped.cause);
}

void SupernodePool::end_term(const Device& device, std::optional<StopCause> stop_cause) {
  const auto entry = terms_.extract(device.index);
  if (!entry || !entry.mapped().is_measured || !state_.is_observing()) {
    return;
  }
  const Duration length = state_.get_time() - entry.mapped().promoted_at;
  const std::uint32_t client_count = state_.get_primary_client_count(device);
  if (length > promotion_trial_period) {
    return;
  }
  if (stop_cause == StopCause::restart || stop_cause == StopCause::host_lost) {
    ++scripted_end_count_;
  } else if (client_count > 0) {
    ++failed_promotion_count_;
    const std::string cause(stop_cause ? get_enum_name(*stop_cause) : "demoted itself");
    exit_causes_.add_case("failed_promotion", cause, device, state_.get_time(), [&] {
      return fmt::format("after {:.1f} s, with {} primary clients", to_seconds(length),
                         client_count);
    });
  }
}

void SupernodePool::handle_record(const Device& device, const record::OverloadExit& /*exit*/) {
  add_overload_exit(device, "reported by the supernode");
}

void SupernodePool::handle_record(const Device& device, const record::PrimaryChanged& change) {
  const auto term = terms_.find(device.primary.supernode);
  if (term != terms_.end() && change.supernode != device.primary.supernode &&
      !device.primary.is_standby && is_healthy(device) && is_healthy(*term->second.device) &&
      term->second.device->role == Role::supernode) {
    ++term->second.lost_client_count;
  }
}

void SupernodePool::handle_record(const Device& device, const record::SupernodeSampled& sample) {
  const auto term = terms_.find(device.index);
  if (term == terms_.end()) {
    return;
  }
  const std::uint32_t lost_count = std::exchange(term->second.lost_client_count, 0);
  const std::uint32_t held_count = lost_count + state_.get_primary_client_count(device);
  if (sample.uplink_drop_count > 0 && !device.start.is_silent_dropper &&
      lost_count >= lost_clients_min && 100 * lost_count >= lost_client_percent_min * held_count) {
    add_overload_exit(device, "clients left a saturated uplink");
  }
}

void SupernodePool::add_overload_exit(const Device& device, const char* cause) {
  if (state_.is_observing() && overloaded_devices_.insert(device.index).second) {
    ++overload_exit_count_;
    exit_causes_.add_case("overload_exit", cause, device, state_.get_time(), [&] {
      return fmt::format("with {} primary clients", state_.get_primary_client_count(device));
    });
  }
}

void SupernodePool::add_findings(Findings& findings) {
  findings.metrics["supernode_count_min"] = {static_cast<double>(size_min_), sizes_.size()};
  findings.metrics["supernode_load_mean"] =
      compute_ratio(static_cast<double>(load_sum_), load_sample_count_);
  findings.metrics["supernode_load_max"] = {max_loads_.empty() ? 0 : std::ranges::max(max_loads_),
                                            load_sample_count_};
  findings.metrics["failed_promotions_rate"] = compute_ratio(
      static_cast<double>(failed_promotion_count_), promotion_count_ - scripted_end_count_);
  findings.metrics["overload_exits"] = {static_cast<double>(overload_exit_count_),
                                        observed_term_count_};
  findings.counters["promotions"] = promotion_count_;
  findings.counters["supernodes_at_start"] = initial_size_;
  findings.causes["supernode_exits"] = exit_causes_.get_groups();
  findings.timeline.push_back({"pool_size", "supernodes", sizes_});
  findings.timeline.push_back({"pool_load", "mean", mean_loads_});
  findings.timeline.push_back({"pool_load", "max", max_loads_});
}

}  // namespace cedarline::harness::checker
