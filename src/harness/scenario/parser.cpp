#include "harness/scenario/parser.hpp"

#include <cmath>
#include <limits>

#include <fmt/format.h>

#include "base/constants.hpp"
#include "config/network_file.hpp"
#include "config/policy_table.hpp"
#include "config/values.hpp"
#include "harness/scenario/event_parser.hpp"
#include "harness/scenario/formatter.hpp"
#include "harness/scenario/limits.hpp"
#include "harness/scenario/metric_catalog.hpp"

namespace cedarline::harness {
namespace {

using config::Table;

constexpr std::string_view default_scenario_text =
#include "embedded/patch-morning.toml.inc"
    ;

/// Allows for the rounding of decimal shares.
constexpr double share_tolerance = 1e-6;

void read_population(const Table& table, PopulationSettings& population) {
  table.read_integer("accounts", population.accounts, 2, limits::accounts_max);
  table.read_integer("online", population.online, 2, limits::online_max);
  table.read_number("eligible_fraction", population.eligible_fraction, 0, 1);
  table.read_number("contacts_mean", population.contacts_mean, 0, contacts_max);
  table.read_integer("contacts_max", population.contacts_max, 0, contacts_max);
  table.read_number("popularity_zipf", population.popularity_zipf, 0, limits::zipf_exponent_max);
  table.read_duration("mean_session", population.mean_session, 0s, limits::mean_duration_max);
  table.read_number("flaky_eligible_fraction", population.flaky_eligible_fraction, 0, 1);
  table.read_number("silent_drop_fraction", population.silent_drop_fraction, 0, 1);
  table.read_integer("regions", population.regions, 1, limits::regions_max);
}

/// Leaves `low` and `spread` unchanged if the key is absent.
template <typename Scalar>
void read_spread(const Table& table, std::string_view key, Scalar& low, Scalar& spread,
                 const std::type_identity_t<Range<Scalar>>& bounds) {
  if (const auto value = table.find_value(key)) {
    const Range<Scalar> range = value->to_range(bounds.min, bounds.max);
    low = range.min;
    spread = range.max - range.min;
  }
}

void read_nat(const Table& table, Scenario& scenario) {
  table.read_number("public", scenario.nat.public_address, 0, 1);
  table.read_number("cone", scenario.nat.cone, 0, 1);
  table.read_number("symmetric", scenario.nat.symmetric, 0, 1);
  table.read_number("udp_blocked", scenario.nat.udp_blocked, 0, 1);
  read_spread(table, "mapping_timeout", scenario.link.mapping_timeout,
              scenario.link.mapping_timeout_spread, {1s, limits::duration_max});
}

void read_link(const Table& table, Scenario& scenario) {
  LinkParameters& link = scenario.link;
  if (const auto rtt = table.find_value("rtt")) {
    const DurationRange range = rtt->to_range<Duration>(0s, limits::link_delay_max);
    link.rtt_min = range.min;
    link.rtt_max = range.max;
  }
  read_spread(table, "jitter", link.jitter, link.jitter_spread, {0s, limits::link_delay_max});
  read_spread(table, "loss", link.loss, link.loss_spread, {0, 1});
  table.read_number("loss_burst_mean", link.loss_burst_mean, 0, limits::loss_burst_mean_max);
  table.read_number("duplicate", link.duplicate, 0, 1);
  table.read_number("reorder", link.reorder, 0, 1);
  table.read_number("slow_fraction", scenario.slow_link.fraction, 0, 1);
  table.read_range("slow_extra_delay", scenario.slow_link.extra_delay, 0s, limits::link_delay_max);
}

void read_supernode(const Table& table, SupernodeSettings& supernode) {
  table.read_range("capacity", supernode.capacity, 1, limits::supernode_capacity_max);
  table.read_range("uplink_kbps", supernode.uplink_kbps, 1, limits::uplink_kbps_max);
  table.read_number("slow_fraction", supernode.slow_fraction, 0, 1);
  table.read_range("slow_uplink_kbps", supernode.slow_uplink_kbps, 1, limits::uplink_kbps_max);
  table.read_range("queue_delay_max", supernode.queue_delay_max, 0s, limits::link_delay_max);
}

void read_traffic(const Table& table, TrafficSettings& traffic) {
  const auto read_rate = [&](std::string_view key, double& rate) {
    table.read_number(key, rate, 0, limits::rate_per_user_hour_max);
  };
  read_rate("calls_per_user_hour", traffic.calls_per_user_hour);
  read_rate("presence_changes_per_user_hour", traffic.presence_changes_per_user_hour);
  read_rate("contact_changes_per_user_hour", traffic.contact_changes_per_user_hour);
  read_rate("account_changes_per_user_hour", traffic.account_changes_per_user_hour);
  read_rate("second_device_logins_per_user_hour", traffic.second_device_logins_per_user_hour);
  table.read_duration("call_duration_mean", traffic.call_duration_mean, 1s, limits::duration_max);
  table.read_number("activity_zipf", traffic.activity_zipf, 0, limits::zipf_exponent_max);
  table.read_integer("redial_count", traffic.redial_count, 0, limits::redial_count_max);
}

/// Reads the settings that take no range. An absent key keeps its value in `scenario`.
void read_exact_settings(const Table& root, Scenario& scenario) {
  root.read_text("name", scenario.name);
  root.read_integer("seed", scenario.seed, 0, std::numeric_limits<std::int64_t>::max());
  root.get_table("directory")
      .read_integer("replicas", scenario.directory.replicas, 1, config::replicas_max);
}

/// Reads everything else that has a default.
void read_settings(const Table& root, Scenario& scenario) {
  root.read_duration("duration", scenario.duration, 1s, limits::duration_max);
  read_population(root.get_table("population"), scenario.population);
  read_nat(root.get_table("nat"), scenario);
  read_link(root.get_table("link"), scenario);
  read_supernode(root.get_table("supernode"), scenario.supernode);
  const Table directory = root.get_table("directory");
  directory.read_integer("threads", scenario.directory.threads, 1, limits::threads_max);
  directory.read_integer("sign_in_capacity", scenario.directory.sign_in_capacity, 0,
                         limits::sign_in_capacity_max);
  directory.read_range("rtt", scenario.directory.rtt, 0s, limits::link_delay_max);
  read_traffic(root.get_table("traffic"), scenario.traffic);
  scenario.policy = config::read_policy(root.get_table("policy"), scenario.policy);
}

/// Checks the relations between keys, any of which may be a default.
void validate_settings(const Table& root, const Scenario& scenario) {
  if (scenario.name.size() > limits::name_size_max) {
    root.get_value("name").throw_error(fmt::format("has {} bytes, and the limit is {}",
                                                   scenario.name.size(), limits::name_size_max));
  }
  if (scenario.supernode.slow_fraction > 0 && scenario.supernode.slow_uplink_kbps.max == 0) {
    root.get_table("supernode")
        .get_value("slow_fraction")
        .throw_error("needs supernode.slow_uplink_kbps");
  }
  const NatShares& nat = scenario.nat;
  const double share_sum = nat.public_address + nat.cone + nat.symmetric + nat.udp_blocked;
  if (std::abs(share_sum - 1) > share_tolerance) {
    root.get_table("nat").throw_error(fmt::format(
        "public ({}), cone ({}), symmetric ({}) and udp_blocked ({}) sum to {:g}, not 1",
        nat.public_address, nat.cone, nat.symmetric, nat.udp_blocked, share_sum));
  }
  const auto require_at_most = [&](std::string_view key, double value, std::string_view bound_key,
                                   double bound) {
    if (value <= bound) {
      return;
    }
    const Table table = root.get_table("population");
    const std::string cause = fmt::format("{} exceeds {} ({})", value, bound_key, bound);
    if (const auto given = table.find_value(key)) {
      given->throw_error(cause);
    }
    table.throw_error(fmt::format("the default {} of {}", key, cause));
  };
  const PopulationSettings& population = scenario.population;
  require_at_most("online", population.online, "population.accounts", population.accounts);
  require_at_most("eligible_fraction", population.eligible_fraction, "nat.public",
                  nat.public_address);
  require_at_most("contacts_mean", population.contacts_mean, "population.contacts_max",
                  population.contacts_max);
}

/// A key is a metric's name, which is an upper bound, or that name with `_max` or `_min`. Any other
/// key stays unread, and so is rejected as unknown.
std::vector<Expectation> read_expectations(const Table& table) {
  std::vector<Expectation> expectations;
  for (const std::string& key : table.list_keys()) {
    const MetricDefinition* metric = find_metric(key);
    const bool has_suffix = metric == nullptr && (key.ends_with("_max") || key.ends_with("_min"));
    if (has_suffix) {
      metric = find_metric(std::string_view(key).substr(0, key.rfind('_')));
    }
    if (metric == nullptr) {
      continue;
    }
    const config::Value value = table.get_value(key);
    const double number_max = metric->unit == MetricUnit::share ? 1 : 1e12;
    const double bound = metric->unit == MetricUnit::seconds
                             ? to_seconds(value.to_duration(0s, limits::duration_max))
                             : value.to_number(0, number_max);
    expectations.push_back(
        {key, std::string(metric->name), bound, has_suffix && key.ends_with("_min")});
  }
  return expectations;
}

/// An event after the end is a mistake in a file, but not when `--set duration` has shortened the
/// run. Then it is left out, and its index is returned.
std::vector<std::size_t> read_events(const Table& root, bool is_shortened, Scenario& scenario) {
  const std::vector<Table> tables = root.get_tables("event", limits::events_max);
  std::vector<std::size_t> omitted_events;
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const ScenarioEvent event = read_event(tables[index], scenario);
    if (event.at < scenario.duration) {
      scenario.events.push_back(event);
    } else if (is_shortened) {
      omitted_events.push_back(index);
    } else {
      tables[index].get_value("at").throw_error(fmt::format(
          "{} is not within the scenario's duration of {}", config::format_duration(event.at),
          config::format_duration(scenario.duration)));
    }
  }
  return omitted_events;
}

Scenario read_scenario(config::Document document, const std::vector<std::string>& overrides) {
  for (const std::string& assignment : overrides) {
    document.apply_override(assignment);
  }
  Scenario scenario;
  const auto defaults = config::Document::parse_text(default_scenario_text, "patch-morning.toml");
  read_exact_settings(defaults.get_root(), scenario);
  read_settings(defaults.get_root(), scenario);

  const Table root = document.get_root();
  read_exact_settings(root, scenario);
  scenario.expectations = read_expectations(root.get_table("expect"));
  document.enable_range_draws(scenario.seed);
  read_settings(root, scenario);
  const bool is_shortened = std::ranges::any_of(
      overrides, [](const std::string& assignment) { return assignment.starts_with("duration"); });
  const std::vector<std::size_t> omitted_events = read_events(root, is_shortened, scenario);
  document.reject_unknown_keys();
  validate_settings(root, scenario);
  scenario.resolved_toml =
      format_resolved_toml(document.format_text(), default_scenario_text, omitted_events);
  return scenario;
}

}  // namespace

Scenario parse_scenario(std::string_view text, const std::string& source_name,
                        const std::vector<std::string>& overrides) {
  return read_scenario(config::Document::parse_text(text, source_name), overrides);
}

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides) {
  const auto document = config::Document::load_file(path);
  // The defaults alone are a run of 300,000 clients, which a failed copy must not start.
  if (overrides.empty() && document.get_root().list_keys().empty()) {
    throw InputError(path.string() + ": the scenario has no key");
  }
  return read_scenario(document, overrides);
}

}  // namespace cedarline::harness
