#include "config/policy_table.hpp"

#include <fmt/format.h>

#include "base/constants.hpp"

namespace cedarline::config {
namespace {

constexpr auto preset_names = std::to_array<std::string_view>({"default", "naive"});
constexpr std::array presets{Policy{}, naive_policy};

constexpr auto switches = std::to_array<std::pair<std::string_view, bool Policy::*>>({
    {"jittered_backoff", &Policy::jittered_backoff},
    {"booked_retries", &Policy::booked_retries},
    {"ticket_reattach", &Policy::ticket_reattach},
    {"refuse_when_full", &Policy::refuse_when_full},
    {"history_election", &Policy::history_election},
    {"draining", &Policy::draining},
    {"forwarding_checks", &Policy::forwarding_checks},
    {"liveness_pings", &Policy::liveness_pings},
    {"location_hints", &Policy::location_hints},
    {"dual_relays", &Policy::dual_relays},
});

constexpr Policy disable_listed_switches() {
  Policy policy{.standby_count = 0};
  for (const auto& entry : switches) {
    policy.*entry.second = false;
  }
  return policy;
}
static_assert(disable_listed_switches() == naive_policy, "a switch of Policy is not listed");

}  // namespace

Policy read_policy(const Table& table, const Policy& base) {
  const auto preset = table.find_value("preset");
  Policy policy = preset ? presets[preset->to_choice(preset_names)] : base;
  for (const auto& [name, member] : switches) {
    table.read_bool(name, policy.*member);
  }
  table.read_integer("standby_count", policy.standby_count, 0, attachments_max - 1);
  // Earlier releases wrote this switch to every replica.toml. It has no effect.
  bool quota_ramp = false;
  table.read_bool("quota_ramp", quota_ramp);
  return policy;
}

std::string format_policy(const Policy& policy) {
  std::string text = fmt::format("[policy]\nstandby_count = {}\n", policy.standby_count);
  for (const auto& [name, member] : switches) {
    text += fmt::format("{} = {}\n", name, policy.*member);
  }
  return text;
}

}  // namespace cedarline::config
