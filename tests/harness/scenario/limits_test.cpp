// Each limit of docs/scenarios.md, at its value and just past it.
#include <absl/strings/str_join.h>
#include <gmock/gmock.h>

#include "base/result.hpp"
#include "harness/scenario/parser.hpp"

namespace cedarline::harness {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

constexpr std::string_view scenario_text = R"(
population = {accounts = 200_000_000, contacts_max = 5000}
event = [{at = '1s', kind = 'restart', fraction = 1, downtime = '1s'},
         {at = '1s', kind = 'degrade', fraction = 1, duration = '1s'},
         {at = '1s', kind = 'clock_jump', fraction = 1, offset = '1s'},
         {at = '1s', kind = 'call_surge', multiplier = 2, duration = '1s'},
         {at = '1s', kind = 'directory_fault', fault = 'kill', target = 'all', duration = '1s'}])";

struct Limit {
  const char* key;
  const char* accepted_value;
  const char* refused_value;
};

constexpr auto documented_limits = std::to_array<Limit>({
    {"seed", "0", "-1"},
    {"seed", "9223372036854775807", "9223372036854775808"},
    {"duration", "1s", "999ms"},
    {"duration", "24h", "24h1ms"},
    {"population.accounts", "200000000", "200000001"},
    {"population.online", "2", "1"},
    {"population.online", "16000000", "16000001"},
    {"population.eligible_fraction", "0.12", "0.121"},
    {"population.contacts_mean", "5000", "5000.1"},
    {"population.contacts_max", "5000", "5001"},
    {"population.popularity_zipf", "3", "3.01"},
    {"population.mean_session", "8760h", "8760h1s"},
    {"population.flaky_eligible_fraction", "1", "1.01"},
    {"population.silent_drop_fraction", "1", "1.01"},
    {"population.regions", "64", "65"},
    {"nat.mapping_timeout", "1s", "999ms"},
    {"nat.mapping_timeout", "24h", "24h1ms"},
    {"link.rtt", "60s", "60.001s"},
    {"link.jitter", "60s", "60.001s"},
    {"link.loss", "1", "1.01"},
    {"link.loss", "0", "nan"},
    {"link.loss_burst_mean", "1000", "1001"},
    {"supernode.capacity", "1", "0"},
    {"supernode.capacity", "100000", "100001"},
    {"supernode.uplink_kbps", "10000000", "10000001"},
    {"directory.replicas", "9", "10"},
    {"directory.threads", "64", "65"},
    {"directory.sign_in_capacity", "10000000", "10000001"},
    {"traffic.calls_per_user_hour", "3600", "3601"},
    {"traffic.presence_changes_per_user_hour", "3600", "3601"},
    {"traffic.contact_changes_per_user_hour", "3600", "3601"},
    {"traffic.account_changes_per_user_hour", "3600", "3601"},
    {"traffic.second_device_logins_per_user_hour", "3600", "3601"},
    {"traffic.call_duration_mean", "24h", "24h1ms"},
    {"traffic.activity_zipf", "3", "3.01"},
    {"traffic.redial_count", "100", "101"},
    {"event.0.at", "26m59s", "27m"},
    {"event.0.fraction", "1", "1.01"},
    {"event.0.supernode_fraction", "1", "1.01"},
    {"event.0.lose_state_fraction", "1", "1.01"},
    {"event.0.new_address_fraction", "1", "1.01"},
    {"event.0.region", "3", "4"},
    {"event.0.window", "24h", "24h1ms"},
    {"event.0.downtime", "24h", "24h1ms"},
    {"event.0.repeat", "100", "101"},
    {"event.1.loss", "1", "1.01"},
    {"event.1.extra_delay", "60s", "60.001s"},
    {"event.2.offset", "-175200h", "-175200h1s"},
    {"event.3.multiplier", "1000", "1001"},
    {"event.4.duration", "24h", "24h1ms"},
    {"expect.call_failure_rate", "1", "1.01"},
});

void check_limit(const std::string& key, const std::string& accepted_value,
                 const std::string& refused_value) {
  const auto parse_value = [&](const std::string& value) {
    parse_scenario(scenario_text, "test.toml", {key + "=" + value});
  };
  EXPECT_NO_THROW(parse_value(accepted_value)) << key;
  EXPECT_THAT([&] { parse_value(refused_value); }, ThrowsMessage<InputError>(HasSubstr(key)));
}

TEST(ScenarioLimits, BoundEachValue) {
  for (const auto& [key, accepted_value, refused_value] : documented_limits) {
    check_limit(key, accepted_value, refused_value);
  }
}

TEST(ScenarioLimits, BoundTheNameAndTheEventCount) {
  check_limit("name", std::string(200, 'n'), std::string(201, 'n'));
  const auto format_events = [](std::size_t count) {
    const std::vector<std::string> events(count, "{at = '1s', kind = 'rebind', fraction = 1}");
    return "[" + absl::StrJoin(events, ",") + "]";
  };
  check_limit("event", format_events(1000), format_events(1001));
}

}  // namespace
}  // namespace cedarline::harness
