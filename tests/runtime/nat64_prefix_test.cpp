#include "runtime/nat64_prefix.hpp"

#include <arpa/inet.h>

#include <gtest/gtest.h>

namespace cedarline::runtime {
namespace {

Bytes parse_ipv6(const char* text) {
  Bytes bytes(sizeof(in6_addr));
  EXPECT_EQ(inet_pton(AF_INET6, text, bytes.data()), 1) << text;
  return bytes;
}

// All but the last are the examples of RFC 6052, section 2.4.
TEST(Nat64Prefix, EmbedsAndExtractsAtEveryPrefixLength) {
  const Address address = parse_address("192.0.2.33:7400").value();
  for (const auto& [discovered, expected] : std::vector<std::pair<const char*, const char*>>{
           {"2001:db8:c000:aa::", "2001:db8:c000:221::"},
           {"2001:db8:1c0:0:ab::", "2001:db8:1c0:2:21::"},
           {"2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"},
           {"2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"},
           {"2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"},
           {"2001:db8:122:344::192.0.0.170", "2001:db8:122:344::192.0.2.33"},
           {"2001:db8:c000:aa::192.0.0.170", "2001:db8:c000:aa::192.0.2.33"}}) {
    const auto prefix = Nat64Prefix::find_prefix(std::vector<Bytes>{parse_ipv6(discovered)});
    ASSERT_TRUE(prefix) << discovered;
    sockaddr_in6 embedded = prefix->embed_address(address);
    EXPECT_EQ(to_bytes(embedded.sin6_addr.s6_addr), parse_ipv6(expected)) << expected;
    EXPECT_EQ(prefix->extract_address(embedded), address);
    embedded.sin6_addr.s6_addr[3] ^= 1;
    EXPECT_FALSE(prefix->extract_address(embedded));
  }
}

TEST(Nat64Prefix, IsNotFoundInAnUnrelatedAddress) {
  EXPECT_FALSE(Nat64Prefix::find_prefix(std::vector<Bytes>{parse_ipv6("2001:db8::1")}));
}

}  // namespace
}  // namespace cedarline::runtime
