#include "harness/checker/model/causes.hpp"

#include <cmath>

#include <fmt/format.h>

namespace cedarline::harness::checker {
namespace {

/// How long after an event a failure is still attributed to it.
constexpr Duration recent_period = 10s;
/// An orphan may need a keepalive timeout to notice its loss.
constexpr Duration recently_orphaned_period = 30s;
/// Bounds the memory for classification; it is 1% of the samples of the largest runs.
constexpr std::size_t classified_samples_max = 200'000;

/// The bit numbers of Conditions. The faults follow the order of DirectoryFault.
enum Condition : std::uint8_t {
  not_signed_in,
  just_started,
  just_resumed,
  orphaned,
  unattached,
  primary_unreachable,
  primary_drops_traffic,
  rebound,
  impaired,
  busy,
  cross_traffic,
  primary_cross_traffic,
  first_directory_fault,
  directory_fault_began = first_directory_fault + enum_names<DirectoryFault>.size(),
  directory_fault_ended,
};

constexpr auto condition_names = std::to_array<std::string_view>(
    {"not signed in", "just started", "just resumed or reconnected", "orphaned", "unattached",
     "primary unreachable", "primary drops traffic", "rebound",
     "degraded or cut off from directory", "busy CPU", "cross traffic", "primary has cross traffic",
     "directory kill", "directory pause", "directory partition", "directory wipe_disk",
     "directory restore_old_disk", "fault just began", "directory fault just ended"});
static_assert(condition_names.size() == directory_fault_ended + 1);
static_assert(condition_names.size() <= std::numeric_limits<Conditions>::digits);

constexpr Conditions make_condition(int bit, bool is_set) { return is_set ? 1U << bit : 0; }

}  // namespace

Conditions get_link_conditions(const RunState& state, const Device& device) {
  const Duration now = state.get_time();
  return make_condition(rebound, now - device.rebound_at < recently_orphaned_period) |
         make_condition(just_resumed, now - device.reachable_since < recent_period &&
                                          device.reachable_since > device.started_at) |
         make_condition(busy, device.impairment.busy_delay_ms.has_value()) |
         make_condition(cross_traffic, device.impairment.cross_traffic_permille.has_value()) |
         make_condition(impaired, device.impairment.is_degraded ||
                                      device.impairment.is_cut_off_from_directory ||
                                      device.status.is_isolated);
}

Conditions get_device_conditions(const RunState& state, const Device& device) {
  const Duration now = state.get_time();
  const Conditions network = get_link_conditions(state, device);
  if (!device.has_signed_in()) {
    return network | make_condition(not_signed_in, true);
  }
  const Device* primary = state.find_device(device.primary.supernode);
  const bool is_orphaned = device.orphaned_at >= device.started_at &&
                           now - device.orphaned_at < recently_orphaned_period;
  return network | make_condition(just_started, now - device.started_at < recent_period) |
         make_condition(orphaned, is_orphaned) |
         make_condition(unattached, primary == nullptr && !is_orphaned) |
         make_condition(primary_unreachable, primary != nullptr && !primary->status.is_reachable) |
         make_condition(
             primary_cross_traffic,
             primary != nullptr && primary->impairment.cross_traffic_permille.has_value()) |
         make_condition(primary_drops_traffic,
                        primary != nullptr && primary->start.is_silent_dropper);
}

Conditions get_directory_conditions(const RunState& state) {
  const auto& faults = state.get_directory_faults();
  Conditions conditions =
      make_condition(faults.empty() ? directory_fault_ended : directory_fault_began,
                     state.get_time() - state.get_directory_fault_change_time() < recent_period);
  for (const auto& [replica, fault] : faults) {
    conditions |= make_condition(first_directory_fault + static_cast<int>(fault), true);
  }
  return conditions;
}

void append_condition_names(std::string& text, std::string_view prefix, Conditions conditions) {
  for (std::size_t bit = 0; bit < condition_names.size(); ++bit) {
    if (((conditions >> bit) & 1) != 0) {
      text.append(text.empty() ? "" : ", ").append(prefix).append(condition_names[bit]);
    }
  }
}

void CauseTable::add_case(std::string outcome, std::string conditions, const Device& device,
                          Duration time, absl::FunctionRef<std::string()> describe_case) {
  CauseGroup& group = groups_[{std::move(outcome), std::move(conditions)}];
  ++group.count;
  ++group.nat_counts.at(static_cast<std::size_t>(device.start.nat));
  if (group.examples.size() < CauseGroup::examples_max) {
    group.examples.push_back({time, device.index, device.user->index, describe_case()});
  }
}

std::vector<CauseGroup> CauseTable::get_groups() const {
  std::vector<CauseGroup> groups;
  for (const auto& [key, group] : groups_) {
    CauseGroup& copy = groups.emplace_back(group);
    std::tie(copy.outcome, copy.conditions) = key;
  }
  std::ranges::stable_sort(groups, std::greater(), &CauseGroup::count);
  return groups;
}

void SlowSamples::add_sample(const Sample& sample) {
  ++sample_count_;
  durations_.add_sample(sample.seconds);
  candidates_.push_back(sample);
  if (candidates_.size() >= 2 * classified_samples_max) {
    trim_candidates(classified_samples_max);
  }
}

void SlowSamples::trim_candidates(std::size_t count) {
  std::ranges::stable_sort(candidates_, std::greater(), &Sample::seconds);
  candidates_.resize(std::min(count, candidates_.size()));
}

std::vector<CauseGroup> SlowSamples::classify_slowest() {
  trim_candidates(std::min((sample_count_ + 99) / 100, classified_samples_max));
  CauseTable table;
  for (const Sample& sample : candidates_) {
    std::string conditions;
    append_condition_names(conditions, "", sample.conditions);
    table.add_case(sample.outcome, conditions, *sample.device, sample.start_time, [&] {
      std::string text =
          std::isinf(sample.seconds) ? "never finished" : fmt::format("{:.3f} s", sample.seconds);
      if (sample.contact) {
        text += fmt::format(", about user {}", *sample.contact);
      }
      if (sample.call) {
        text += fmt::format(", call {}", static_cast<std::uint64_t>(*sample.call));
      }
      return text;
    });
  }
  return table.get_groups();
}

}  // namespace cedarline::harness::checker
