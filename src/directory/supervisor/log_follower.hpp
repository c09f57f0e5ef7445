#pragma once

#include "directory/supervisor/supervisor_state.hpp"

namespace cedarline::directory {

/// Reads the log for one open store, from whichever local member is a voter.
class LogFollower {
 public:
  /// Called in log order. Its methods may block.
  class Sink {
   public:
    virtual ~Sink() = default;
    virtual void begin_generation(const recovery::Generation& generation) = 0;
    /// The entries carry log revisions, not etcd's.
    virtual void apply_entries(std::vector<etcd::Entry> entries) = 0;
    /// Every entry that was committed a moment ago has been delivered, or that no longer holds.
    virtual void set_caught_up(bool is_caught_up) = 0;
  };

  /// Delivers a prefix, which may be empty, of the entries after an etcd revision. It is called
  /// with the number of revisions that are known to follow.
  using BacklogReader = std::function<void(
      etcd::MemberClient&, std::uint64_t after_revision, std::uint64_t revision_count,
      const std::stop_token&, const std::function<void(etcd::EntryBatch)>& deliver_batch)>;

  LogFollower(SupervisorState& state, recovery::StorePosition position, Sink& sink,
              BacklogReader read_backlog = {})
      : state_(state),
        position_(std::move(position)),
        sink_(sink),
        read_backlog_(std::move(read_backlog)) {}

  /// Returns when it is stopped, or when the store has to be replaced by a checkpoint.
  void follow_log(const std::stop_token& stop_token);

 private:
  void follow_member(VotingMember& member, const std::stop_token& stop_token);
  void deliver_batch(etcd::EntryBatch batch, std::uint64_t revision_base,
                     const std::stop_token& stop_token);
  bool is_overtaken_by_trim() const;

  SupervisorState& state_;
  recovery::StorePosition position_;
  Sink& sink_;
  const BacklogReader read_backlog_;
};

}  // namespace cedarline::directory
