#include "harness/scenario/event_parser.hpp"

#include <fmt/format.h>

#include "base/variant.hpp"
#include "config/policy_table.hpp"
#include "harness/scenario/limits.hpp"

namespace cedarline::harness {
namespace {

/// Reads the keys of each kind of event.
class ActionReader {
 public:
  ActionReader(const config::Table& table, const Scenario& scenario)
      : table_(table), scenario_(scenario) {}

  void operator()(RestartEvent& event) const {
    event.victims = read_victims();
    table_.read_duration("window", event.window, 0s, limits::duration_max);
    event.downtime = read_duration("downtime");
    table_.read_range("repeat", event.repeat, 1, limits::repeat_max);
    table_.read_bool("graceful", event.graceful);
    bool loses_state = false;
    table_.read_bool("lose_state", loses_state);
    event.lose_state_fraction = loses_state ? 1 : 0;
    table_.read_number("lose_state_fraction", event.lose_state_fraction, 0, 1);
    if (loses_state && event.lose_state_fraction != 1) {
      table_.get_value("lose_state_fraction")
          .throw_error("contradicts lose_state = true, which means a fraction of 1");
    }
    table_.read_number("new_address_fraction", event.new_address_fraction, 0, 1);
    table_.read_range("network_delay", event.network_delay, 0s, limits::duration_max);
    table_.read_range("busy_period", event.busy_period, 0s, limits::duration_max);
    table_.read_range("busy_delay", event.busy_delay, 0s, limits::link_delay_max);
  }

  void operator()(CrossTrafficEvent& event) const {
    event.victims = read_victims();
    event.duration = read_duration("duration");
    event.share = table_.get_value("share").to_range<double>(0, 1);
  }

  void operator()(SuspendEvent& event) const {
    event.victims = read_victims();
    event.duration = read_duration("duration");
  }

  void operator()(PartitionEvent& event) const {
    event.victims = read_victims();
    event.duration = read_duration("duration");
    table_.read_bool("one_way", event.one_way);
    if (const auto scope = table_.find_value("from")) {
      event.from = scope->to_enum<PartitionScope>();
    }
  }

  void operator()(DegradeEvent& event) const {
    event.victims = read_victims();
    event.duration = read_duration("duration");
    table_.read_range("loss", event.loss, 0, 1);
    table_.read_range("extra_delay", event.extra_delay, 0s, limits::link_delay_max);
  }

  void operator()(RebindEvent& event) const { event.victims = read_victims(); }

  void operator()(ClockJumpEvent& event) const {
    event.victims = read_victims();
    event.offset = table_.get_value("offset").to_range<Duration>(-limits::clock_offset_max,
                                                                 limits::clock_offset_max);
  }

  void operator()(CallSurgeEvent& event) const {
    event.multiplier = table_.get_value("multiplier").to_number(0, limits::surge_multiplier_max);
    event.duration = table_.get_value("duration").to_duration(0s, limits::duration_max);
    event.region = read_region();
  }

  void operator()(DirectoryFaultEvent& event) const {
    event.fault = table_.get_value("fault").to_enum<DirectoryFault>();
    const config::Value target = table_.get_value("target");
    event.target = target.to_enum<DirectoryTarget>();
    event.duration = table_.get_value("duration").to_duration(0s, limits::duration_max);
    if (scenario_.directory.replicas < 3 &&
        (event.target == DirectoryTarget::follower || event.target == DirectoryTarget::minority)) {
      target.throw_error(fmt::format("\"{}\" needs directory.replicas of at least 3, not {}",
                                     get_enum_name(event.target), scenario_.directory.replicas));
    }
    table_.read_integer("lost_count", event.lost_count, 0,
                        count_fault_targets(event.target, scenario_.directory.replicas));
  }

  void operator()(RegionSplitEvent& event) const {
    event.region = to_region(table_.get_value("region"));
    event.duration = table_.get_value("duration").to_duration(0s, limits::duration_max);
    table_.read_integer("replica_count", event.replica_count, 0, scenario_.directory.replicas);
  }

  void operator()(WitnessRollbackEvent& event) const {
    event.count = table_.get_value("count").to_integer(1, limits::online_max);
    event.region = read_region();
    event.downtime = read_duration("downtime");
  }

  void operator()(PolicyChangeEvent& event) const {
    event.policy = config::read_policy(table_, scenario_.policy);
  }

 private:
  DurationRange read_duration(std::string_view key) const {
    return table_.get_value(key).to_range<Duration>(0s, limits::duration_max);
  }

  std::uint32_t to_region(const config::Value& value) const {
    return static_cast<std::uint32_t>(value.to_integer(0, scenario_.population.regions - 1));
  }

  std::optional<std::uint32_t> read_region() const {
    const auto region = table_.find_value("region");
    return region ? std::optional(to_region(*region)) : std::nullopt;
  }

  Victims read_victims() const {
    Victims victims{.fraction = table_.get_value("fraction").to_number(0, 1),
                    .region = read_region()};
    if (const auto fraction = table_.find_value("supernode_fraction")) {
      victims.supernode_fraction = fraction->to_number(0, 1);
    }
    return victims;
  }

  const config::Table& table_;
  const Scenario& scenario_;
};

}  // namespace

ScenarioEvent read_event(const config::Table& table, const Scenario& scenario) {
  ScenarioEvent event{
      table.get_value("at").to_duration(0s, limits::duration_max),
      make_variant<ScenarioEvent::Action>(table.get_value("kind").to_choice(event_kind_names))};
  std::visit(ActionReader(table, scenario), event.action);
  return event;
}

}  // namespace cedarline::harness
