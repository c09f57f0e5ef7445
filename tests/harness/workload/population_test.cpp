#include <map>
#include <set>

#include <gtest/gtest.h>

#include "base/result.hpp"
#include "harness/workload/test_workload.hpp"

namespace cedarline::harness {
namespace {

TEST(PopulationTest, InitialHostsHaveTheStatedShares) {
  const Workload workload = make_test_workload(
      "", {"population.flaky_eligible_fraction=0.5", "population.silent_drop_fraction=0.1"});
  std::map<NatClass, int> nat_counts;
  int eligible_count = 0;
  int flaky_count = 0;
  int dropper_count = 0;
  for (DeviceIndex host = 0; host < 2000; ++host) {
    const HostProfile profile = workload.population.get_profile(host);
    ++nat_counts[profile.nat];
    eligible_count += profile.is_eligible ? 1 : 0;
    flaky_count += profile.is_flaky ? 1 : 0;
    dropper_count += profile.is_silent_dropper ? 1 : 0;
    ASSERT_TRUE(!profile.is_eligible || profile.nat == NatClass::public_address);
  }
  EXPECT_EQ(nat_counts, (std::map<NatClass, int>{{NatClass::public_address, 240},
                                                 {NatClass::cone, 1440},
                                                 {NatClass::symmetric, 240},
                                                 {NatClass::udp_blocked, 80}}));
  EXPECT_EQ(eligible_count, 60);
  EXPECT_NEAR(flaky_count, 30, 1);
  EXPECT_NEAR(dropper_count, 6, 1);
}

TEST(PopulationTest, EachUserHasAtMostOneFirstDevice) {
  const Workload workload = make_test_workload("", {"population.mean_session=1h"});
  const Population& population = workload.population;
  std::uint32_t device_count = 0;
  for (UserIndex user = 0; user < 10'000; ++user) {
    if (const DeviceIndex host = population.find_first_device(user); host != no_device) {
      ASSERT_EQ(population.get_profile(host).user, user);
      ++device_count;
    }
  }
  EXPECT_EQ(device_count, population.get_first_device_count());
  EXPECT_GT(device_count, 2000);
}

TEST(PopulationTest, SecondDevicesMatchTheLoginRateAndAreKnownToTheFirst) {
  const Workload workload = make_test_workload(
      "", {"traffic.second_device_logins_per_user_hour=3", "traffic.activity_zipf=0.9"});
  const Population& population = workload.population;
  ASSERT_EQ(population.get_host_count(), 3000);
  std::set<UserIndex> users;
  for (DeviceIndex host = 2000; host < 3000; ++host) {
    users.insert(population.get_profile(host).user);
  }
  double weight_sum = 0;
  for (DeviceIndex host = 0; host < 2000; ++host) {
    const UserIndex user = population.get_profile(host).user;
    ASSERT_EQ(population.has_second_device(user), users.contains(user));
    weight_sum += population.get_activity_weight(user);
  }
  EXPECT_NEAR(weight_sum, 2000, 0.01);
}

TEST(PopulationTest, RefusesTooManyHosts) {
  EXPECT_THROW(
      make_test_workload("", {"duration=24h", "traffic.second_device_logins_per_user_hour=3600"}),
      InputError);
}

TEST(PopulationTest, NamesRoundTrip) {
  EXPECT_EQ(parse_user_name(format_user_name(4'000'000'000)), 4'000'000'000);
  EXPECT_EQ(parse_user_name("user12x"), std::nullopt);
  EXPECT_EQ(parse_display_name(format_display_name(17)), 17);
  EXPECT_NE(parse_display_name(""), 0);
}

TEST(ContactGraphTest, IsSkewedAndMostlyMutualWithTheStatedMean) {
  constexpr UserIndex account_count = 50'000;
  const ContactGraph graph(
      {.accounts = account_count, .contacts_mean = 20, .contacts_max = 500, .popularity_zipf = 0.7},
      1);
  std::vector<std::vector<UserIndex>> lists(account_count);
  for (UserIndex user = 0; user < account_count; ++user) {
    lists[user] = graph.list_contacts(user);
  }
  std::size_t entry_count = 0;
  std::size_t mutual_count = 0;
  std::size_t top_user_listing_count = 0;
  for (UserIndex user = 0; user < account_count; ++user) {
    ASSERT_LE(lists[user].size(), 500);
    ASSERT_FALSE(std::ranges::binary_search(lists[user], user));
    entry_count += lists[user].size();
    top_user_listing_count += std::ranges::count(lists[user], 0);
    for (const UserIndex contact : graph.list_mutual_contacts(user)) {
      ASSERT_TRUE(std::ranges::binary_search(lists[contact], user));
      ++mutual_count;
    }
  }
  EXPECT_NEAR(static_cast<double>(entry_count) / account_count, 20, 0.5);
  EXPECT_GT(mutual_count, entry_count * 3 / 4);
  EXPECT_GT(top_user_listing_count, 5000);
}

TEST(ContactGraphTest, MayBeEmpty) {
  EXPECT_TRUE(ContactGraph({.accounts = 10, .contacts_max = 5}, 1).list_contacts(0).empty());
}

}  // namespace
}  // namespace cedarline::harness
