// The state machine of the fake etcd.
#pragma once

#include <set>

#include "directory/etcd/member_client.hpp"

namespace cedarline::directory::simulation {

struct RaftEntry {
  enum class Type : std::uint8_t {
    empty,
    publish,
    put,
    configure,
    compact,
    add,
    add_voter,
    promote,
    remove
  };

  bool changes_membership() const { return type >= Type::add; }

  Type type = Type::empty;
  std::uint64_t member_id = 0;
  /// The revision that a configuration expects, or that a compaction keeps.
  std::uint64_t revision = 0;
  std::uint64_t value = 0;
  recovery::MemberAddress address;
  std::shared_ptr<const recovery::Configuration> configuration;
  std::uint64_t request_id = 0;
  std::uint64_t term = 0;
};

struct FakeDatabase {
  /// Returns false if etcd rejects `entry`.
  bool apply_entry(const RaftEntry& entry);

  std::uint64_t get_revision() const { return values.size() - 1; }
  bool is_voter(std::uint64_t member_id) const;
  /// Whether `predicate` holds for a majority of the voters.
  bool has_quorum(const std::function<bool(const recovery::Member&)>& predicate) const;

  /// By revision. 0 stands for a revision without an entry.
  std::vector<std::uint64_t> values = std::vector<std::uint64_t>(etcd::empty_revision + 1);
  std::uint64_t trimmed_revision = 0;
  etcd::ConfigurationRecord configuration_record;
  std::vector<recovery::Member> members;
  std::set<std::uint64_t> published_ids;
  std::set<std::uint64_t> removed_ids;
};

}  // namespace cedarline::directory::simulation
