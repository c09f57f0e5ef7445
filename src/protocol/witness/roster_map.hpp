// The latest roster of each user, as replicas publish and peers store them, and the exchange by
// which one map catches up with another.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "protocol/witness/datagram_type.hpp"
#include "protocol/witness/roster.hpp"

namespace cedarline::witness {

/// Enough for 100 million online users.
inline constexpr std::size_t rosters_max = 1024;

/// A roster is dropped once later ones cover its whole range. The map checks no signature.
class RosterMap {
 public:
  using RosterPointer = std::shared_ptr<const SignedRoster>;

  /// Returns whether add_roster would change the map.
  bool is_newer(const Roster& roster) const;
  /// Returns whether the map has changed.
  bool add_roster(const SignedRoster& roster);

  /// Returns null if no roster covers `user`.
  RosterPointer find_roster(UserId user) const;
  /// Returns each once, in order of id.
  std::vector<RosterPointer> list_rosters() const;
  /// Equal in maps with the same rosters, and 0 only in an empty one.
  std::uint64_t get_digest() const { return digest_; }

  /// Returns a datagram that describes this map from `first_user`, as far as it fits. It is padded
  /// to the size of the reply, and fits a link's payload.
  wire::Writer encode_query(std::uint64_t nonce, UserId first_user) const;
  /// Returns the reply, which is no larger, or nothing if `datagram` is not a valid query.
  std::optional<wire::Writer> answer_query(ByteView datagram) const;

 private:
  /// Returns the last user and the roster of the first segment in `range` that matches.
  template <typename Predicate>
  std::optional<std::pair<UserId, RosterPointer>> find_segment(const UserRange& range,
                                                               const Predicate& predicate) const;

  /// By the last user of each segment. The segments partition all users; one may have no roster.
  std::map<UserId, RosterPointer> segments_{{UserRange().last, nullptr}};
  std::uint64_t digest_ = 0;
};

struct RosterReply {
  std::uint64_t nonce = 0;
  /// Where the next query starts. Absent when the responder has nothing more to offer.
  std::optional<UserId> next_user;
  /// The first one that is later than the requester's.
  std::optional<SignedRoster> roster;
};

std::optional<RosterReply> parse_roster_reply(ByteView datagram);

}  // namespace cedarline::witness
