#include "harness/simulator/random_settings.hpp"

#include <algorithm>
#include <cmath>

#include <fmt/core.h>

namespace cedarline::harness {
namespace {

/// The eligible peers have this many times the slots and the uplink that the steady state needs.
constexpr double supply_factor = 5;
constexpr double relayed_call_kbps = 135;
constexpr double client_kbps = 3;
constexpr double uplink_kbps_floor = 500;

class SettingsGenerator {
 public:
  SettingsGenerator(Random& random, bool is_storm) : random_(random), is_storm_(is_storm) {}

  // Later tables depend on the members that earlier ones set.
  void draw_tables(toml::table& scenario) {
    scenario.insert_or_assign("nat", draw_nat());
    scenario.insert_or_assign("population", draw_population());
    scenario.insert_or_assign("link", draw_link());
    scenario.insert_or_assign("traffic", draw_traffic());
    scenario.insert_or_assign("supernode", draw_supernode());
    scenario.insert_or_assign("directory", draw_directory());
  }

 private:
  double draw_uniform(double low, double high) {
    return std::lerp(low, high, random_.draw_fraction());
  }
  double draw_rate(double low, double high) { return draw_log_uniform(random_, low, high); }
  std::int64_t draw_count(double low, double high) {
    return std::llround(draw_rate(low, std::max(low, high)));
  }
  std::string draw_time(Duration low, Duration high) {
    return format_milliseconds(from_seconds(draw_rate(to_seconds(low), to_seconds(high))));
  }
  /// Returns a range that contains `middle`.
  toml::array draw_time_range(Duration low, Duration middle, Duration high) {
    return toml::array{draw_time(low, middle), draw_time(middle, high)};
  }
  /// Returns 0 half of the time.
  double draw_optional_share(double high) {
    return random_.draw_bernoulli(0.5) ? draw_uniform(0, high) : 0;
  }

  toml::table draw_nat() {
    const double public_share = draw_uniform(0.08, 0.3);
    const double symmetric = draw_uniform(0.05, 0.35);
    const double udp_blocked = draw_rate(0.01, 0.15);
    relayed_share_ = 1 - std::pow(1 - symmetric - udp_blocked, 2);
    return toml::table{{"public", public_share},
                       {"cone", 1 - public_share - symmetric - udp_blocked},
                       {"symmetric", symmetric},
                       {"udp_blocked", udp_blocked},
                       {"mapping_timeout", draw_time_range(10s, 30s, 120s)}};
  }

  toml::table draw_population() {
    const std::int64_t online = draw_count(is_storm_ ? 3000 : 1000, 5000);
    eligible_share_ = draw_uniform(0.02, 0.08);
    toml::table population{
        {"online", online},
        {"accounts", 5 * online},
        {"eligible_fraction", eligible_share_},
        {"contacts_mean", draw_count(20, 100)},
        {"popularity_zipf", draw_uniform(0.4, 1)},
        {"mean_session", draw_time(30min, 8h)},
        {"flaky_eligible_fraction", draw_rate(0.02, 0.5)},
        {"silent_drop_fraction", random_.draw_bernoulli(0.4) ? draw_uniform(0.01, 0.1) : 0},
        {"regions", draw_count(2, 8)}};
    if (is_storm_) {
      population.insert("contacts_max", random_.draw_bernoulli(0.5) ? 5000 : 2000);
    }
    return population;
  }

  toml::table draw_link() {
    const Duration rtt_max = from_seconds(draw_rate(0.1, 0.8));
    const Duration rtt_min = from_seconds(draw_rate(0.02, 0.75 * to_seconds(rtt_max)));
    return toml::table{
        {"rtt", toml::array{format_milliseconds(rtt_min), format_milliseconds(rtt_max)}},
        {"jitter", draw_time_range(1ms, 5ms, 30ms)},
        {"loss", toml::array{draw_uniform(0, 0.005), draw_rate(0.005, 0.05)}},
        {"loss_burst_mean", random_.draw_bernoulli(0.4) ? draw_uniform(1, 4) : 1},
        {"duplicate", draw_rate(0.0005, 0.02)},
        {"reorder", draw_rate(0.001, 0.03)},
        {"slow_fraction", draw_optional_share(0.2)},
        {"slow_extra_delay", draw_time_range(20ms, 60ms, 150ms)}};
  }

  toml::table draw_traffic() {
    const double call_rate = draw_rate(2, 12);
    const double call_seconds = draw_rate(15, 240 / call_rate);
    call_count_per_user_ = call_rate * call_seconds / to_seconds(1h);
    return toml::table{
        {"calls_per_user_hour", call_rate},
        {"call_duration_mean", format_milliseconds(from_seconds(call_seconds))},
        {"activity_zipf", draw_uniform(0.1, 0.7)},
        {"presence_changes_per_user_hour", draw_rate(1, 10)},
        {"contact_changes_per_user_hour", draw_rate(0.1, 3)},
        {"account_changes_per_user_hour", is_storm_ ? draw_rate(0.1, 6) : draw_rate(0.01, 1)},
        {"second_device_logins_per_user_hour", draw_rate(0.02, 1)}};
  }

  toml::table draw_supernode() {
    const double client_count = supply_factor / eligible_share_;
    const double slow_fraction = draw_optional_share(0.6);
    const double uplink_kbps_min = std::max(
        uplink_kbps_floor,
        client_count * (client_kbps + call_count_per_user_ * relayed_share_ * relayed_call_kbps) /
            (1 - slow_fraction));
    const std::int64_t uplink_kbps = draw_count(uplink_kbps_min, 8000);
    const std::int64_t slow_uplink_kbps = draw_count(uplink_kbps_floor, 1000);
    return toml::table{
        {"capacity", draw_count(std::max(client_count, 100.0), 600)},
        {"uplink_kbps", toml::array{uplink_kbps, uplink_kbps * draw_count(1, 5)}},
        {"slow_fraction", slow_fraction},
        {"slow_uplink_kbps", toml::array{slow_uplink_kbps, slow_uplink_kbps * draw_count(1, 2)}},
        {"queue_delay_max", draw_time_range(30ms, 200ms, 2s)}};
  }

  toml::table draw_directory() {
    toml::table directory{{"replicas", random_.draw_bernoulli(0.5) ? 3 : 5}};
    if (random_.draw_bernoulli(0.6)) {
      directory.insert("rtt", draw_time_range(5ms, 50ms, 200ms));
    }
    return directory;
  }

  Random& random_;
  bool is_storm_;
  double relayed_share_ = 0;
  double eligible_share_ = 0;
  double call_count_per_user_ = 0;
};

}  // namespace

double draw_log_uniform(Random& random, double low, double high) {
  return low * std::pow(high / low, random.draw_fraction());
}

std::string format_milliseconds(Duration duration) {
  return fmt::format("{}ms", to_milliseconds(duration).count());
}

void draw_settings(Random& random, toml::table& scenario, bool is_storm) {
  SettingsGenerator(random, is_storm).draw_tables(scenario);
}

}  // namespace cedarline::harness
