#include "harness/swarm/layout.hpp"

#include <map>
#include <set>

#include <gtest/gtest.h>

#include "base/result.hpp"
#include "harness/workload/test_workload.hpp"

namespace cedarline::harness {
namespace {

Workload make_large_workload() {
  return make_test_workload("", {"population.accounts=300000", "population.online=300000"});
}

TEST(LayoutTest, LoopbackHostsHaveOwnAddressesInTheNetworksOfTheirRegion) {
  const Workload workload = make_large_workload();
  const Deployment deployment{.base_port = 24'000};
  const Layout layout(deployment, {.shard_count = 300}, workload.scenario, workload.population);
  std::map<std::uint32_t, std::uint16_t> regions_by_network;
  for (DeviceIndex host = 0; host < workload.population.get_host_count(); ++host) {
    const Address address = layout.get_host_address(host);
    const std::uint16_t region = workload.population.get_profile(host).region;
    ASSERT_EQ(address.ip >> 24, 127);
    ASSERT_EQ(layout.find_host(address), host);
    ASSERT_EQ(regions_by_network.try_emplace(address.ip >> 16, region).first->second, region);
  }
  EXPECT_EQ(layout.find_host(deployment.get_replica_address(0)), no_device);
}

TEST(LayoutTest, NewAddressesAreUniqueAndLeadToTheirHost) {
  const Workload workload = make_test_workload(
      "[[event]]\nat = '1s'\nkind = 'restart'\nfraction = 0.3\ndowntime = '1s'\n"
      "new_address_fraction = 0.5\n");
  for (const Deployment& deployment :
       {Deployment{.base_port = 24'000},
        Deployment{.machine_ips = {0x7f00'0001, 0x7f00'0002, 0x7f00'0003}, .base_port = 7000}}) {
    const Layout layout(deployment, {}, workload.scenario, workload.population);
    std::set<Address> addresses;
    for (DeviceIndex host = 0; host < workload.population.get_host_count(); ++host) {
      for (std::uint32_t change_count = 0; change_count < 4; ++change_count) {
        const Address address = layout.get_host_address(host, change_count);
        ASSERT_TRUE(addresses.insert(address).second);
        ASSERT_EQ(layout.find_host(address), host);
      }
    }
  }
}

TEST(LayoutTest, EveryHostIsInExactlyOneProcessOfOneMachine) {
  const Workload workload = make_test_workload();
  const Deployment deployment{.machine_ips = {0x7f00'0001, 0x7f00'0002, 0x7f00'0003, 0x7f00'0004},
                              .base_port = 7000,
                              .first_client_machine = 1};
  const Layout layout(deployment, {.shard_count = 2}, workload.scenario, workload.population);
  std::set<DeviceIndex> hosts;
  std::set<Address> message_addresses;
  const auto check_process = [&](std::uint32_t machine, const std::vector<DeviceIndex>& members) {
    for (const DeviceIndex host : members) {
      ASSERT_TRUE(hosts.insert(host).second);
      ASSERT_EQ(layout.get_host_address(host).ip, deployment.machine_ips[machine]);
      ASSERT_EQ(layout.find_host(layout.get_host_address(host)), host);
      ASSERT_EQ(message_addresses.insert(layout.get_message_address(host)).second,
                host == members.front());
    }
  };
  for (std::uint32_t machine = 0; machine < 4; ++machine) {
    check_process(machine, layout.list_shard_hosts(machine, 0));
    check_process(machine, layout.list_shard_hosts(machine, 1));
    for (const DeviceIndex host : layout.list_standalone_hosts(machine)) {
      check_process(machine, {host});
    }
    EXPECT_EQ(hosts.empty(), machine == 0);
  }
  EXPECT_EQ(hosts.size(), 2000);
}

TEST(LayoutTest, ShardsGrowInNumberThenInSizeThenInNumberAgain) {
  EXPECT_EQ(choose_shard_count(1), 1);
  EXPECT_EQ(choose_shard_count(20'001), 21);
  EXPECT_EQ(choose_shard_count(330'000), preferred_shards_max);
  EXPECT_EQ(choose_shard_count(1'000'000), 250);
}

TEST(LayoutTest, RefusesHostsThatDoNotFit) {
  const Workload workload = make_large_workload();
  const Deployment loopback{.base_port = 24'000};
  EXPECT_THROW(Layout(loopback, {.shard_count = 74}, workload.scenario, workload.population),
               InputError);
  const Deployment one_address{.machine_ips = {0x7f00'0001}, .base_port = 7000};
  EXPECT_THROW(Layout(one_address, {.shard_count = 300}, workload.scenario, workload.population),
               InputError);
}

}  // namespace
}  // namespace cedarline::harness
