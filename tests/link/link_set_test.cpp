#include "link/link_set.hpp"

#include <map>

#include <gtest/gtest.h>

namespace cedarline::link {
namespace {

/// Link n has the id, IP address and connection id n. It is initiated if n is even, and idle if n
/// is a multiple of 4.
struct LinkSetTest : testing::Test {
  void add_link(std::uint32_t number) {
    Link& link = links.add_link({.remote = {{number, 1}},
                                 .is_initiator = number % 2 == 0,
                                 .connection_id = ConnectionId{number}});
    if (link.is_initiator) {
      links.start_handshake(link, ConnectionId{number});
    }
    if (number % 4 == 0) {
      links.reset_link(link);
    }
    expected_links[number] = &link;
  }

  void check_lookups() const {
    for (const auto& [number, link] : expected_links) {
      const std::array found{links.find_link(LinkId{number}),
                             links.find_initiated_link(Address{number, 1}),
                             links.find_initiated_link(ConnectionId{number}),
                             links.find_accepted_link(ConnectionId{number})};
      const std::array expected{link, number % 2 == 0 ? link : nullptr,
                                number % 4 == 2 ? link : nullptr, number % 2 == 1 ? link : nullptr};
      ASSERT_EQ(found, expected) << "link " << number;
    }
  }

  LinkSet links;
  /// Null for an erased link.
  std::map<std::uint32_t, Link*> expected_links;
};

TEST_F(LinkSetTest, FindsTheSameLinksWhileItsIndexesAppearShrinkAndVanish) {
  for (std::uint32_t number = 1; number <= 200; ++number) {
    add_link(number);
    check_lookups();
  }
  for (auto& [number, link] : expected_links) {
    const Link* erased_link = std::exchange(link, nullptr);
    links.erase_links([&](const Link& candidate) { return &candidate == erased_link; });
    check_lookups();
  }
}

TEST_F(LinkSetTest, ResetsInitiatedLinksWithAndWithoutIndexes) {
  for (std::uint32_t number = 1; number <= 30; ++number) {
    add_link(number);
    Link& link = *expected_links[number];
    link.state = Link::State::established;
    links.reset_initiated_links([](const Link& /*link*/) { return true; });
    EXPECT_EQ(link.state == Link::State::idle, link.is_initiator) << "link " << number;
  }
}

}  // namespace
}  // namespace cedarline::link
