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
    {"cold_standby", &Policy::cold_standby},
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

// Release 0.1 wrote every switch, with its default, to each replica.toml.
Policy read_replica_policy(const Table& table) {
  const Policy policy = read_policy(table);
  const auto check_default = [&](std::string_view name, const auto& is_default) {
    if (const auto value = table.find_value(name); value && !is_default(*value)) {
      value->throw_error(
          "this setting is for clients, and a replica does not send it to them; remove it. "
          "A replica reads only booked_retries");
    }
  };
  check_default("preset", [](const Value& value) { return value.to_choice(preset_names) == 0; });
  check_default("standby_count",
                [&](const Value&) { return policy.standby_count == Policy().standby_count; });
  check_default("quota_ramp", [](const Value& value) { return value.to_bool(); });
  for (const auto& entry : switches) {
    check_default(entry.first, [&](const Value& value) {
      return entry.second == &Policy::booked_retries || value.to_bool() == Policy().*entry.second;
    });
  }
  return policy;
}

std::string format_replica_policy(const Policy& policy) {
  return fmt::format("[policy]\nbooked_retries = {}\n", policy.booked_retries);
}

}  // namespace cedarline::config
