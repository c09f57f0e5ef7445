#include "protocol/witness/roster_map.hpp"

#include <algorithm>

#include "base/random.hpp"
#include "link/port.hpp"

namespace cedarline::witness {
namespace {

/// Orders the signed forms of rosters. The default, which stands for no roster, is the lowest.
struct Stamp {
  RosterId id;
  /// Roster::version plus 1.
  std::uint32_t version = 0;
  auto operator<=>(const Stamp&) const = default;
};

constexpr std::size_t query_segments_max = 44;
constexpr std::size_t query_prefix_size =
    wire::header_size + sizeof(std::uint64_t) + sizeof(UserId) + 1;
constexpr std::size_t reply_size_max = query_prefix_size + signed_roster_size;
static_assert(query_prefix_size +
                  query_segments_max * (sizeof(UserId) + roster_id_size + sizeof(Stamp::version)) <
              link::payload_size_max);

Stamp get_stamp(const Roster* roster) {
  return roster == nullptr ? Stamp{} : Stamp{roster->id, roster->version + 1};
}

UserId get_next_user(UserId user) { return UserId{to_underlying(user) + 1}; }

wire::Writer encode_reply(std::uint64_t nonce, UserId last_compared_user,
                          const SignedRoster* roster) {
  wire::Writer reply = start_datagram(DatagramType::roster_reply);
  reply.write(nonce, last_compared_user, static_cast<std::uint8_t>(roster != nullptr));
  if (roster != nullptr) {
    write_roster(reply, *roster);
  }
  return reply;
}

}  // namespace

template <typename Predicate>
std::optional<std::pair<UserId, RosterMap::RosterPointer>> RosterMap::find_segment(
    const UserRange& range, const Predicate& predicate) const {
  for (auto segment = segments_.lower_bound(range.first);; ++segment) {
    if (predicate(get_stamp(segment->second.get()))) {
      return *segment;
    }
    if (segment->first >= range.last) {
      return std::nullopt;
    }
  }
}

bool RosterMap::is_newer(const Roster& roster) const {
  return find_segment(roster.range, [&](const Stamp& stamp) { return stamp < get_stamp(&roster); })
      .has_value();
}

bool RosterMap::add_roster(const SignedRoster& roster) {
  if (!is_newer(roster) || segments_.size() > 2 * rosters_max) {
    return false;
  }
  const auto split_after = [this](UserId user) { segments_.emplace(user, find_roster(user)); };
  if (roster.range.first != UserId{}) {
    split_after(UserId{to_underlying(roster.range.first) - 1});
  }
  split_after(roster.range.last);
  const auto added = std::make_shared<const SignedRoster>(roster);
  for (auto& [last_user, current] : segments_) {
    if (roster.range.contains(last_user) && get_stamp(current.get()) < get_stamp(&roster)) {
      current = added;
    }
  }
  digest_ = 0;
  for (auto segment = segments_.begin(); segment != segments_.end();) {
    const auto next = std::next(segment);
    if (next != segments_.end() && next->second == segment->second) {
      segments_.erase(segment);
    } else {
      const Stamp stamp = get_stamp(segment->second.get());
      digest_ = hash_integers(digest_, segment->first, stamp.id.history, stamp.id.position,
                              stamp.version);
    }
    segment = next;
  }
  digest_ |= 1;
  return true;
}

RosterMap::RosterPointer RosterMap::find_roster(UserId user) const {
  return segments_.lower_bound(user)->second;
}

std::vector<RosterMap::RosterPointer> RosterMap::list_rosters() const {
  std::vector<RosterPointer> rosters;
  for (const auto& [last_user, roster] : segments_) {
    if (roster) {
      rosters.push_back(roster);
    }
  }
  std::ranges::sort(rosters, {},
                    [](const RosterPointer& roster) { return get_stamp(roster.get()); });
  rosters.erase(std::unique(rosters.begin(), rosters.end()), rosters.end());
  return rosters;
}

wire::Writer RosterMap::encode_query(std::uint64_t nonce, UserId first_user) const {
  auto segment = segments_.lower_bound(first_user);
  const std::size_t count =
      std::min<std::size_t>(std::distance(segment, segments_.end()), query_segments_max);
  wire::Writer query = start_datagram(DatagramType::roster_query);
  query.write(nonce, first_user, static_cast<std::uint8_t>(count));
  for (std::size_t index = 0; index < count; ++index, ++segment) {
    const Stamp stamp = get_stamp(segment->second.get());
    write_roster_id(query.write(segment->first), stamp.id);
    query.write(stamp.version);
  }
  query.pad_to(reply_size_max);
  return query;
}

std::optional<wire::Writer> RosterMap::answer_query(ByteView datagram) const {
  auto reader = open_datagram(datagram, DatagramType::roster_query);
  if (!reader || datagram.size() < reply_size_max) {
    return std::nullopt;
  }
  const auto nonce = reader->read<std::uint64_t>();
  UserRange range{.first = reader->read<UserId>()};
  for (auto count = reader->read<std::uint8_t>(); count > 0; --count) {
    range.last = reader->read<UserId>();
    const Stamp known{read_roster_id(*reader), reader->read<std::uint32_t>()};
    if (!reader->is_valid() || range.last < range.first) {
      return std::nullopt;
    }
    if (const auto segment =
            find_segment(range, [&](const Stamp& stamp) { return stamp > known; })) {
      return encode_reply(nonce, segment->first, segment->second.get());
    }
    if (range.last == UserRange().last) {
      break;
    }
    range.first = get_next_user(range.last);
  }
  return encode_reply(nonce, range.last, nullptr);
}

std::optional<RosterReply> parse_roster_reply(ByteView datagram) {
  auto reader = open_datagram(datagram, DatagramType::roster_reply);
  if (!reader) {
    return std::nullopt;
  }
  RosterReply reply{.nonce = reader->read<std::uint64_t>()};
  if (const auto last_user = reader->read<UserId>(); last_user != UserRange().last) {
    reply.next_user = get_next_user(last_user);
  }
  if (reader->read<std::uint8_t>() != 0) {
    reply.roster = read_roster(*reader);
    if (!reply.roster) {
      return std::nullopt;
    }
  }
  return reader->is_complete() ? std::optional(reply) : std::nullopt;
}

}  // namespace cedarline::witness
