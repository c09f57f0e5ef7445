#include "protocol/witness/roster_map.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"
#include "link/port.hpp"

namespace cedarline::witness {
namespace {

SignedRoster make_roster(const RosterId& id, std::uint64_t first = 0,
                         std::uint64_t last = UINT64_MAX, std::uint32_t version = 0) {
  return {{.id = id, .version = version, .range = {UserId{first}, UserId{last}}}};
}

/// Returns the number of queries.
int pull_rosters(RosterMap& requester, const RosterMap& responder) {
  int query_count = 0;
  for (std::optional<UserId> user = UserId{}; user; ++query_count) {
    const wire::Writer query = requester.encode_query(7, *user);
    const wire::Writer answer = responder.answer_query(query.get_view()).value();
    EXPECT_LT(query.size(), link::payload_size_max - 3);
    EXPECT_LE(answer.size(), query.size());
    const RosterReply reply = parse_roster_reply(answer.get_view()).value();
    EXPECT_TRUE(!reply.roster || requester.add_roster(*reply.roster));
    user = reply.next_user;
  }
  return query_count;
}

TEST(RosterMapTest, KeepsAParentUntilBothHalvesHaveASuccessor) {
  RosterMap map;
  EXPECT_EQ(map.get_digest(), 0U);
  EXPECT_EQ(map.find_roster(UserId{5}), nullptr);
  map.add_roster(make_roster({0, 1}));
  map.add_roster(make_roster({0, 2}, 0, 99));
  EXPECT_EQ(map.find_roster(UserId{99})->id.position, 2U);
  EXPECT_EQ(map.find_roster(UserId{100})->id.position, 1U);
  map.add_roster(make_roster({0, 3}, 100));
  EXPECT_EQ(map.list_rosters().size(), 2U);
  EXPECT_FALSE(map.add_roster(make_roster({0, 1}, 0, UINT64_MAX, 9)));
}

TEST(RosterMapTest, PrefersALaterHistoryAndALaterVersion) {
  RosterMap map;
  map.add_roster(make_roster({0, 50}));
  EXPECT_TRUE(map.add_roster(make_roster({1000, 1})));
  EXPECT_FALSE(map.add_roster(make_roster({1000, 1})));
  EXPECT_TRUE(map.add_roster(make_roster({1000, 1}, 0, UINT64_MAX, 1)));
  EXPECT_FALSE(map.add_roster(make_roster({0, 60})));
}

TEST(RosterMapTest, OnePullEachWayMakesAnyTwoMapsEqual) {
  SeededRandom random(1);
  for (int round = 0; round < 200; ++round) {
    std::array<RosterMap, 2> maps;
    RosterMap expected;
    for (std::uint64_t position = 1; position <= 150; ++position) {
      const std::uint64_t first = random.draw_below(200);
      const SignedRoster roster = make_roster(
          {0, position}, first, random.draw_bernoulli(0.01) ? UINT64_MAX : first + random() % 6);
      maps.at(random() % 2).add_roster(roster);
      expected.add_roster(roster);
    }
    pull_rosters(maps[0], maps[1]);
    pull_rosters(maps[1], maps[0]);
    ASSERT_EQ(maps[0].get_digest(), expected.get_digest());
    ASSERT_EQ(maps[1].get_digest(), expected.get_digest());
  }
}

TEST(RosterMapTest, OneChangeAmongEightyShardsTakesThreeQueries) {
  RosterMap published;
  for (std::uint64_t index = 0; index < 80; ++index) {
    published.add_roster(make_roster({0, index}, index * 10, index * 10 + 9));
  }
  RosterMap cache = published;
  published.add_roster(make_roster({0, 99}, 200, 209));
  EXPECT_LE(pull_rosters(cache, published), 3);
  EXPECT_EQ(cache.get_digest(), published.get_digest());
}

TEST(RosterMapTest, IgnoresAQueryWithoutItsPadding) {
  RosterMap map;
  const wire::Writer query = map.encode_query(7, {});
  map.add_roster(make_roster({0, 1}));
  EXPECT_FALSE(map.answer_query(query.get_view().first(query.size() - 1)));
}

}  // namespace
}  // namespace cedarline::witness
