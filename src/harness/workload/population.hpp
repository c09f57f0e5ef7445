// The accounts and machines of a run, as pure functions of the scenario and its seed.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "crypto/suite.hpp"
#include "harness/workload/contact_graph.hpp"

namespace cedarline::harness {

/// The Argon2id parameters of imported accounts: libsodium's minimum.
inline constexpr crypto::PasswordCost cheap_password_cost{.pass_count = 1, .memory_kib = 8};

std::string format_user_name(UserIndex user);
std::optional<UserIndex> parse_user_name(std::string_view name);
/// Token 0 gives the imported value.
std::string format_password(UserIndex user, ValueToken token = 0);
std::string format_display_name(ValueToken token = 0);
/// Returns a token that no write uses if format_display_name cannot produce `name`.
ValueToken parse_display_name(std::string_view name);

struct HostProfile {
  /// Whether the owner sets `--supernode never`, which is all that keeps a public host from
  /// serving.
  bool is_opted_out() const { return nat == NatClass::public_address && !is_eligible; }

  UserIndex user = 0;
  std::uint16_t region = 0;
  NatClass nat{};
  bool is_eligible = false;
  bool is_flaky = false;
  bool is_silent_dropper = false;
};

/// Hosts are numbered densely: those online at the start, then those that background churn brings
/// online, then one for each second-device login. The first two groups are the first devices.
class Population {
 public:
  /// Throws InputError if the scenario needs more than host_count_max hosts.
  explicit Population(const Scenario& scenario);

  static constexpr std::uint32_t host_count_max = 64'000'000;

  std::uint32_t get_host_count() const { return first_device_count_ + second_device_count_; }
  std::uint32_t get_first_device_count() const { return first_device_count_; }
  HostProfile get_profile(DeviceIndex host) const;
  const ContactGraph& get_contact_graph() const { return contact_graph_; }

  bool has_device(UserIndex user) const { return find_popularity_rank(user).has_value(); }
  /// Returns no_device for an account that is never online.
  DeviceIndex find_first_device(UserIndex user) const;
  bool has_second_device(UserIndex user) const;

  /// Returns the factor on the traffic rates of a user who has a device. Its mean is 1.
  double get_activity_weight(UserIndex user) const;

  /// Draws a first device by its user's popularity.
  DeviceIndex draw_popular_host(Random& random) const;

 private:
  UserIndex get_user_at_rank(std::uint64_t popularity_rank) const;
  /// Among the users with a device.
  std::optional<std::uint64_t> find_popularity_rank(UserIndex user) const;
  std::uint32_t get_activity_rank(UserIndex user) const;
  NatClass get_nat_at_quantile(double quantile) const;

  PopulationSettings settings_;
  NatShares nat_shares_;
  std::uint64_t seed_;
  std::uint32_t first_device_count_;
  std::uint32_t second_device_count_;
  ContactGraph contact_graph_;
  /// Each maps a host to its rank.
  Permutation class_order_;
  Permutation popularity_order_;
  Permutation activity_order_;
  ZipfPartition popularity_;
  ZipfPartition activity_;
  ZipfPartition second_devices_;
};

}  // namespace cedarline::harness
