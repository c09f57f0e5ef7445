#include "directory/core/roster_publisher.hpp"

#include <ranges>

#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

// Each step of a rotation raises the network's serial.
witness::SignedRoster sign_roster(const crypto::Suite& suite, const DirectoryKeys& keys,
                                  const proto::LiveRoster& live) {
  witness::Roster roster{.id = {live.history_number(), live.position()},
                         .version = keys.network_serial,
                         .range = get_range(live)};
  std::ranges::transform(
      live.members(), roster.members.begin(), [&](const proto::RosterMember& member) {
        const auto key = *wire::parse_fixed_field<crypto::PublicKey>(member.key());
        return witness::Member{witness::compute_member_id(suite, key),
                               wire::to_address(member.ipv4_address())};
      });
  return witness::sign_roster(suite, keys.generations.front().ticket_keys, roster);
}

}  // namespace

void RosterPublisher::publish_rosters(const RosterTable& table) {
  const auto is_published = [&](const proto::LiveRoster& roster) {
    return table.is_current(roster) && roster.renewal_count() > 0 && !roster.is_retiring();
  };
  auto published = table.get_rosters() | std::views::values | std::views::filter(is_published);
  const std::scoped_lock lock(mutex_);
  const DirectoryKeys& keys = authority_.get_keys();
  const bool has_new_keys = std::exchange(keys_, &keys) != &keys;
  if (!has_new_keys && std::ranges::equal(published, rosters_ | std::views::keys, {},
                                          &proto::LiveRoster::position)) {
    return;
  }
  const auto signed_rosters = std::exchange(rosters_, {});
  map_ = {};
  for (const proto::LiveRoster& roster : published) {
    const auto match = signed_rosters.find(roster.position());
    map_.add_roster(rosters_[roster.position()] = match == signed_rosters.end() || has_new_keys
                                                      ? sign_roster(suite_, keys, roster)
                                                      : match->second);
  }
  digest_ = map_.get_digest();
}

std::optional<wire::Writer> RosterPublisher::answer_query(ByteView datagram) const {
  const std::scoped_lock lock(mutex_);
  return map_.answer_query(datagram);
}

}  // namespace cedarline::directory
