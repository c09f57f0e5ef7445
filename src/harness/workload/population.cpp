#include "harness/workload/population.hpp"

#include <charconv>
#include <cmath>
#include <numbers>

#include "base/result.hpp"

namespace cedarline::harness {
namespace {

constexpr std::string_view user_name_prefix = "user";
constexpr std::string_view display_name_prefix = "Name ";
/// The resolution of the partitions that stand for continuous distributions.
constexpr std::uint64_t continuous_slot_count = std::uint64_t{1} << 40;

std::optional<std::uint32_t> parse_suffix(std::string_view text, std::string_view prefix) {
  if (!text.starts_with(prefix)) {
    return std::nullopt;
  }
  std::uint32_t number = 0;
  const char* const end = text.data() + text.size();
  const auto result = std::from_chars(text.data() + prefix.size(), end, number);
  return result.ec == std::errc{} && result.ptr == end ? std::optional(number) : std::nullopt;
}

/// Churn draws its arrivals from a reserve of about as many users as depart during the run.
std::uint32_t count_first_devices(const Scenario& scenario) {
  const PopulationSettings& settings = scenario.population;
  if (settings.mean_session == Duration{}) {
    return settings.online;
  }
  const double turnover = to_seconds(scenario.duration) / to_seconds(settings.mean_session);
  const auto reserve_count =
      static_cast<std::uint32_t>(std::ceil(settings.online * std::min(turnover, 1.0)));
  return std::min(settings.accounts, settings.online + reserve_count);
}

std::uint32_t count_second_devices(const Scenario& scenario, std::uint32_t first_device_count) {
  const double count =
      std::round(scenario.traffic.second_device_logins_per_user_hour * scenario.population.online *
                 to_seconds(scenario.duration) / to_seconds(1h));
  if (first_device_count + count > Population::host_count_max) {
    throw InputError("population.online and traffic.second_device_logins_per_user_hour need " +
                     std::to_string(std::llround(first_device_count + count)) +
                     " hosts; the limit is " + std::to_string(Population::host_count_max));
  }
  return static_cast<std::uint32_t>(count);
}

/// A Weyl sequence: any run of ranks has close to `fraction` selected.
bool is_selected(std::uint64_t rank, double irrational_step, double fraction) {
  return std::fmod(static_cast<double>(rank + 1) * irrational_step, 1.0) < fraction;
}

}  // namespace

std::string format_user_name(UserIndex user) {
  return std::string(user_name_prefix) + std::to_string(user);
}

std::optional<UserIndex> parse_user_name(std::string_view name) {
  return parse_suffix(name, user_name_prefix);
}

std::string format_password(UserIndex user, ValueToken token) {
  return "password-" + std::to_string(user) + "-" + std::to_string(token);
}

std::string format_display_name(ValueToken token) {
  return std::string(display_name_prefix) + std::to_string(token);
}

ValueToken parse_display_name(std::string_view name) {
  return parse_suffix(name, display_name_prefix).value_or(std::numeric_limits<ValueToken>::max());
}

Population::Population(const Scenario& scenario)
    : settings_(scenario.population),
      nat_shares_(scenario.nat),
      seed_(scenario.seed),
      first_device_count_(count_first_devices(scenario)),
      second_device_count_(count_second_devices(scenario, first_device_count_)),
      contact_graph_(settings_, seed_),
      class_order_(settings_.online, hash_integers(seed_, Stream::host_class)),
      popularity_order_(first_device_count_, hash_integers(seed_, Stream::popularity)),
      activity_order_(first_device_count_, hash_integers(seed_, Stream::activity)),
      popularity_(first_device_count_, continuous_slot_count, settings_.popularity_zipf),
      activity_(first_device_count_, continuous_slot_count, scenario.traffic.activity_zipf),
      second_devices_(first_device_count_, second_device_count_, scenario.traffic.activity_zipf) {}

// The users with a device are spread evenly over the popularity ranks of all accounts.
UserIndex Population::get_user_at_rank(std::uint64_t popularity_rank) const {
  return static_cast<UserIndex>(popularity_rank * settings_.accounts / first_device_count_);
}

std::optional<std::uint64_t> Population::find_popularity_rank(UserIndex user) const {
  const std::uint64_t rank =
      (std::uint64_t{user} * first_device_count_ + settings_.accounts - 1) / settings_.accounts;
  if (rank >= first_device_count_ || get_user_at_rank(rank) != user) {
    return std::nullopt;
  }
  return rank;
}

DeviceIndex Population::find_first_device(UserIndex user) const {
  const auto rank = find_popularity_rank(user);
  return rank ? static_cast<DeviceIndex>(popularity_order_.map_backward(*rank)) : no_device;
}

std::uint32_t Population::get_activity_rank(UserIndex user) const {
  return static_cast<std::uint32_t>(activity_order_.map_forward(find_first_device(user)));
}

bool Population::has_second_device(UserIndex user) const {
  return second_devices_.count_slots(get_activity_rank(user)) > 0;
}

double Population::get_activity_weight(UserIndex user) const {
  return static_cast<double>(activity_.count_slots(get_activity_rank(user))) * first_device_count_ /
         continuous_slot_count;
}

DeviceIndex Population::draw_popular_host(Random& random) const {
  return static_cast<DeviceIndex>(popularity_order_.map_backward(popularity_.draw_rank(random)));
}

NatClass Population::get_nat_at_quantile(double quantile) const {
  if (quantile < nat_shares_.public_address) {
    return NatClass::public_address;
  }
  if (quantile < nat_shares_.public_address + nat_shares_.cone) {
    return NatClass::cone;
  }
  return quantile < 1 - nat_shares_.udp_blocked ? NatClass::symmetric : NatClass::udp_blocked;
}

HostProfile Population::get_profile(DeviceIndex host) const {
  SeededRandom random(hash_integers(seed_, Stream::profile, host));
  const bool is_first_device = host < first_device_count_;
  const std::uint64_t first_device =
      is_first_device
          ? host
          : activity_order_.map_backward(second_devices_.find_rank(host - first_device_count_));
  // The initial population has exactly the stated shares; later hosts are drawn independently.
  const bool is_initial = host < settings_.online;
  const std::uint64_t rank = is_initial ? class_order_.map_forward(host) : host;
  const double quantile =
      is_initial ? (static_cast<double>(rank) + 0.5) / settings_.online : random.draw_fraction();
  const bool is_eligible = quantile < settings_.eligible_fraction;
  return {.user = get_user_at_rank(popularity_order_.map_forward(first_device)),
          .region = static_cast<std::uint16_t>(random.draw_below(settings_.regions)),
          .nat = get_nat_at_quantile(quantile),
          .is_eligible = is_eligible,
          .is_flaky = is_eligible &&
                      is_selected(rank, std::numbers::phi, settings_.flaky_eligible_fraction),
          .is_silent_dropper = is_eligible && is_selected(rank, std::numbers::sqrt2,
                                                          settings_.silent_drop_fraction)};
}

}  // namespace cedarline::harness
