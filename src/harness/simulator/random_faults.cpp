#include "harness/simulator/random_faults.hpp"

#include <sstream>

#include <fmt/core.h>
#include <toml++/toml.h>

#include "base/ids.hpp"
#include "base/random.hpp"
#include "harness/scenario/parser.hpp"
#include "harness/simulator/random_settings.hpp"

namespace cedarline::harness {
namespace {

/// A faulty disk counts as faulty until its replica has caught up.
constexpr Duration disk_recovery_margin = 10s;
/// A roster tolerates this many faulty members.
constexpr std::int64_t rolled_back_witnesses_max = 2;

class ScheduleGenerator {
 public:
  ScheduleGenerator(const Scenario& base, std::uint64_t seed) : base_(base), random_(seed) {}

  toml::array draw_events() {
    using Self = ScheduleGenerator;
    for (const auto add_event :
         {&Self::add_restart, &Self::add_suspend, &Self::add_partition, &Self::add_degrade,
          &Self::add_rebind, &Self::add_clock_jump, &Self::add_call_surge, &Self::add_cross_traffic,
          &Self::add_directory_fault, &Self::add_directory_fault}) {
      do {
        (this->*add_event)();
      } while (random_.draw_bernoulli(0.3));
    }
    return std::move(events_);
  }

  toml::array draw_storm_events() {
    add_storm();
    while (random_.draw_bernoulli(0.5)) {
      add_minority_fault();
    }
    if (random_.draw_bernoulli(0.5)) {
      add_cross_traffic();
    }
    if (random_.draw_bernoulli(0.3)) {
      add_call_surge();
    }
    if (random_.draw_bernoulli(0.5)) {
      add_quorum_loss(draw_storm_outage_period());
    }
    return std::move(events_);
  }

  toml::array draw_outage_events() {
    using Self = ScheduleGenerator;
    do {
      (this->*(random_.draw_bernoulli(0.6) ? &Self::add_region_split : &Self::add_outage))();
    } while (random_.draw_bernoulli(0.35));
    for (const auto add_event :
         {&Self::add_restart, &Self::add_suspend, &Self::add_partition, &Self::add_degrade,
          &Self::add_rebind, &Self::add_cross_traffic, &Self::add_directory_fault}) {
      while (random_.draw_bernoulli(0.3)) {
        (this->*add_event)();
      }
    }
    return std::move(events_);
  }

 private:
  /// Most begin after some takeovers, and outlast a witness's wait.
  DurationRange draw_outage_period() {
    const Duration start = random_.draw_duration(base_.duration / 10, base_.duration * 2 / 3);
    return {start, start + draw_length(base_.duration / 8, base_.duration / 2)};
  }

  toml::table& add_period_event(std::string_view kind, const DurationRange& period) {
    time_ = period.min;
    return events_.emplace_back<toml::table>(
        toml::table{{"kind", kind},
                    {"at", format_milliseconds(period.min)},
                    {"duration", format_milliseconds(period.max - period.min)}});
  }

  /// The side without the directory has the witnesses of one region, or of all the others.
  void add_region_split() {
    const DurationRange period = draw_outage_period();
    const auto region = static_cast<std::int64_t>(random_.draw_below(base_.population.regions));
    toml::table& event = add_period_event("region_split", period);
    event.insert("region", region);
    event.insert("replica_count",
                 random_.draw_bernoulli(0.4)
                     ? 0
                     : static_cast<std::int64_t>(random_.draw_below(base_.directory.replicas + 1)));
    add_outage_companions(period, region);
  }

  /// It may begin before the storm.
  DurationRange draw_storm_outage_period() {
    const Duration start = random_.draw_duration({}, base_.duration / 2);
    return {start, start + draw_length(base_.duration / 20, base_.duration / 2)};
  }

  toml::table& add_quorum_loss(const DurationRange& period) {
    toml::table& event = add_period_event("directory_fault", period);
    event.insert(
        "fault",
        enum_names<DirectoryFault>[random_.draw_below(to_underlying(DirectoryFault::wipe_disk))]);
    event.insert("target", random_.draw_bernoulli(0.5) ? "majority" : "all");
    return event;
  }

  void add_outage() {
    const DurationRange period = draw_outage_period();
    toml::table& event = add_quorum_loss(period);
    event.insert("lost_count", random_.draw_bernoulli(0.2) ? 1 : 0);
    add_outage_companions(period, std::nullopt);
  }

  void add_outage_companions(const DurationRange& outage, std::optional<std::int64_t> region) {
    const auto confine_to_region = [&](toml::table& event) {
      if (region && random_.draw_bernoulli(0.7)) {
        event.insert("region", *region);
      }
    };
    if (random_.draw_bernoulli(0.7)) {
      confine_to_region(add_absence(outage.min));
    }
    if (rollback_count_ < rolled_back_witnesses_max && random_.draw_bernoulli(0.6)) {
      const std::int64_t count =
          random_.draw_bernoulli(0.8) ? rolled_back_witnesses_max - rollback_count_ : 1;
      rollback_count_ += count;
      confine_to_region(events_.emplace_back<toml::table>(toml::table{
          {"kind", "witness_rollback"},
          {"at", format_milliseconds(outage.min + draw_length(100ms, base_.duration / 6))},
          {"count", count},
          {"downtime", draw_length_text(100ms, 3s)}}));
    }
  }

  /// Some devices miss the takeovers before `outage_start`, and return only after it.
  toml::table& add_absence(Duration outage_start) {
    const DurationRange period{random_.draw_duration({}, outage_start / 2),
                               outage_start + draw_length(100ms, 10s)};
    const auto kinds = std::to_array<std::string_view>({"restart", "suspend", "partition"});
    const std::string_view kind = kinds[random_.draw_below(kinds.size())];
    toml::table& event = add_period_event(kind, period);
    time_ = outage_start;
    event.insert("fraction", draw_log_uniform(0.1, 0.35));
    if (kind == "restart") {
      event.insert("downtime", format_milliseconds(period.max - period.min));
      event.erase("duration");
    }
    return event;
  }

  double draw_log_uniform(double low, double high) {
    return harness::draw_log_uniform(random_, low, high);
  }
  Duration draw_length(Duration low, Duration high) {
    return from_seconds(draw_log_uniform(to_seconds(low), to_seconds(high)));
  }
  std::string draw_length_text(Duration low, Duration high) {
    return format_milliseconds(draw_length(low, high));
  }

  /// A third of the events follow the previous one closely, since faults that overlap find more.
  toml::table& add_event(std::string_view kind) {
    const Duration latest_time = base_.duration * 3 / 4;
    time_ = random_.draw_bernoulli(1.0 / 3) ? std::min(time_ + draw_length(10ms, 5s), latest_time)
                                            : random_.draw_duration({}, latest_time);
    return events_.emplace_back<toml::table>(
        toml::table{{"kind", kind}, {"at", format_milliseconds(time_)}});
  }

  toml::table& add_peer_event(std::string_view kind, double fraction_max) {
    toml::table& event = add_event(kind);
    event.insert("fraction", draw_log_uniform(0.02, fraction_max));
    if (random_.draw_bernoulli(0.2)) {
      event.insert("region",
                   static_cast<std::int64_t>(random_.draw_below(base_.population.regions)));
    }
    return event;
  }

  void draw_supernode_fraction(toml::table& event) {
    if (random_.draw_bernoulli(0.5)) {
      event.insert("supernode_fraction", random_.draw_fraction());
    }
  }

  /// Twice the longest `busy_delay` is within the margin of the reply deadline.
  void draw_slow_boot(toml::table& event) {
    if (random_.draw_bernoulli(0.5)) {
      event.insert("network_delay", toml::array{"0s", draw_length_text(1s, 20s)});
    }
    if (random_.draw_bernoulli(0.5)) {
      event.insert("busy_period", toml::array{"1s", draw_length_text(5s, 30s)});
      event.insert("busy_delay", draw_length_text(20ms, 240ms));
    }
  }

  void add_cross_traffic() {
    toml::table& event = add_peer_event("cross_traffic", 0.3);
    if (random_.draw_bernoulli(0.5)) {
      event.insert("supernode_fraction", draw_log_uniform(0.1, 0.5));
    }
    event.insert("duration", toml::array{"2s", draw_length_text(10s, 90s)});
    event.insert("share", toml::array{draw_log_uniform(0.2, 0.6), draw_log_uniform(0.6, 0.95)});
  }

  void add_restart() {
    toml::table& event = add_peer_event("restart", 1);
    draw_supernode_fraction(event);
    event.insert("window", draw_length_text(100ms, 30s));
    const Duration downtime = draw_length(100ms, 15s);
    event.insert("downtime",
                 toml::array{format_milliseconds(downtime), format_milliseconds(2 * downtime)});
    event.insert("repeat", random_.draw_bernoulli(0.2) ? 3 : 1);
    event.insert("graceful", random_.draw_bernoulli(0.2));
    event.insert("lose_state_fraction", draw_log_uniform(0.01, 1));
    draw_slow_boot(event);
  }

  void add_storm() {
    toml::table& event = add_peer_event("restart", 1);
    event.insert_or_assign("at", draw_length_text(1s, 15s));
    event.insert_or_assign("fraction", std::min(0.1 + 0.4 * random_.draw_fraction(), 0.3));
    event.insert("supernode_fraction", draw_log_uniform(0.2, 0.7));
    event.insert("window", draw_length_text(1s, base_.duration / 2));
    const Duration downtime = draw_length(2s, 30s);
    event.insert("downtime",
                 toml::array{format_milliseconds(downtime), format_milliseconds(2 * downtime)});
    event.insert("repeat", random_.draw_bernoulli(0.25) ? 3 : 1);
    event.insert("graceful", random_.draw_bernoulli(0.25));
    event.insert("lose_state_fraction", std::min(draw_log_uniform(0.01, 3), 1.0));
    draw_slow_boot(event);
    event.insert("new_address_fraction", std::min(draw_log_uniform(0.05, 3), 1.0));
  }

  void add_minority_fault() {
    const Duration time = random_.draw_duration({}, base_.duration * 3 / 4);
    const Duration duration = draw_length(1s, 40s);
    if (!try_reserve_disk_fault({time, time + duration + disk_recovery_margin})) {
      return;  // Two minorities at a time may be a majority.
    }
    const auto& faults = enum_names<DirectoryFault>;
    const auto target = random_.draw_below(to_underlying(DirectoryTarget::majority));
    events_.push_back(toml::table{{"kind", "directory_fault"},
                                  {"at", format_milliseconds(time)},
                                  {"fault", faults[random_.draw_below(faults.size())]},
                                  {"target", enum_names<DirectoryTarget>[target]},
                                  {"duration", format_milliseconds(duration)}});
  }

  void add_suspend() {
    toml::table& event = add_peer_event("suspend", 0.5);
    draw_supernode_fraction(event);
    event.insert("duration", draw_length_text(500ms, 40s));
  }

  void add_partition() {
    toml::table& event = add_peer_event("partition", 0.5);
    event.insert("duration", draw_length_text(500ms, 40s));
    event.insert("one_way", random_.draw_bernoulli(0.5));
    event.insert("from", random_.draw_bernoulli(0.5) ? "all" : "directory");
  }

  void add_degrade() {
    toml::table& event = add_peer_event("degrade", 0.5);
    event.insert("duration", draw_length_text(2s, 40s));
    event.insert("loss", draw_log_uniform(0.01, 0.4));
    event.insert("extra_delay", draw_length_text(10ms, 1500ms));
  }

  void add_rebind() { add_peer_event("rebind", 1); }

  void add_clock_jump() {
    toml::table& event = add_peer_event("clock_jump", 1);
    const Duration offset = draw_length(1s, 24h);
    event.insert("offset", format_milliseconds(random_.draw_bernoulli(0.5) ? offset : -offset));
  }

  void add_call_surge() {
    toml::table& event = add_event("call_surge");
    event.insert("multiplier", draw_log_uniform(1.5, 5));
    event.insert("duration", draw_length_text(2s, 20s));
  }

  void add_directory_fault() {
    toml::table& event = add_event("directory_fault");
    const Duration duration = draw_length(100ms, 15s);
    auto fault = static_cast<DirectoryFault>(random_.draw_below(enum_names<DirectoryFault>.size()));
    const auto target =
        static_cast<DirectoryTarget>(random_.draw_below(enum_names<DirectoryTarget>.size()));
    const bool is_disk_fault =
        fault == DirectoryFault::wipe_disk || fault == DirectoryFault::restore_old_disk;
    if (is_disk_fault &&
        (target >= DirectoryTarget::majority ||
         !try_reserve_disk_fault({time_, time_ + duration + disk_recovery_margin}))) {
      fault = DirectoryFault::kill;
    }
    event.insert("fault", get_enum_name(fault));
    event.insert("target", get_enum_name(target));
    event.insert("duration", format_milliseconds(duration));
  }

  bool try_reserve_disk_fault(const DurationRange& period) {
    if (std::ranges::any_of(disk_faults_, [&](const DurationRange& other) {
          return period.min < other.max && other.min < period.max;
        })) {
      return false;
    }
    disk_faults_.push_back(period);
    return true;
  }

  const Scenario& base_;
  SeededRandom random_;
  toml::array events_;
  /// Of the latest event.
  Duration time_{};
  std::vector<DurationRange> disk_faults_;
  std::int64_t rollback_count_ = 0;
};

Scenario parse_table(const toml::table& table, std::uint64_t seed,
                     const std::vector<std::string>& overrides) {
  std::ostringstream text;
  text << table;
  return parse_scenario(text.str(), fmt::format("random fault schedule {}", seed), overrides);
}

}  // namespace

Scenario draw_fault_scenario(const Scenario& base, std::uint64_t seed, const DrawOptions& options) {
  toml::table table = toml::parse(base.resolved_toml);
  table.erase("expect");
  table.insert_or_assign("seed", static_cast<std::int64_t>(seed));
  table.erase("event");
  SeededRandom random(mix_bits(seed));
  if (options.draws_settings) {
    draw_settings(random, table, options.is_storm_only);
  }
  if (options.draws_outages) {
    // An island then holds a half, a third or a quarter of the witnesses, or the rest.
    table["population"].as_table()->insert_or_assign(
        "regions", static_cast<std::int64_t>(2 + random.draw_below(3)));
    table["directory"].as_table()->insert_or_assign(
        "replicas", static_cast<std::int64_t>(3 + random.draw_below(4)));
  }
  toml::table& link = *table["link"].as_table();
  link.insert("duplicate", draw_log_uniform(random, 0.002, 0.2));
  link.insert("reorder", draw_log_uniform(random, 0.002, 0.2));
  std::vector<std::string> overrides = options.overrides;
  std::erase_if(overrides, [](const std::string& assignment) {
    return assignment.starts_with("seed") || assignment.starts_with("event");
  });
  const Scenario settings = parse_table(table, seed, overrides);
  ScheduleGenerator generator(settings, seed);
  table.insert_or_assign("event", options.is_storm_only   ? generator.draw_storm_events()
                                  : options.draws_outages ? generator.draw_outage_events()
                                                          : generator.draw_events());
  return parse_table(table, seed, overrides);
}

}  // namespace cedarline::harness
