#pragma once

#include "peer/presence/contact_book.hpp"

namespace cedarline::presence {

inline bool is_revocation(CommandKind kind) {
  return kind == CommandKind::block_user || kind == CommandKind::remove_contact;
}

/// Writes the contact book to the state directory. The stored copy holds every change that has been
/// acknowledged to the user, or is erased; on a disk that allows neither, it may lack a change
/// other than a revocation. It holds a revocation (a block or a removal) from before that is sent,
/// because a restarted device may have to ring and publish without the directory.
class ContactCache {
 public:
  struct Acknowledgement {
    CommandId id{};
    bool is_request_limited = false;
    bool is_revocation = false;
  };

  ContactCache(overlay::Context& context, const ContactBook& book)
      : context_(context), book_(book) {}

  /// For a change that can be read again from the directory.
  void schedule_store(TimePoint now);
  /// The changes of one input share a write.
  void schedule_immediate_store(TimePoint now) { store_time_ = now; }
  /// Acknowledges a command, whose change the book holds, once the book is durable. If the
  /// stored copy can be neither replaced nor erased in time, a revocation gets outcome_unknown.
  void reply_once_stored(TimePoint now, Acknowledgement acknowledgement,
                         TimePoint command_deadline);
  /// Call before a list change is sent.
  void open_change(CommandKind kind, UserId user) {
    open_changes_.get_mutable().push_back({user, kind});
    open_revocation_count_ += is_revocation(kind) ? 1 : 0;
  }
  /// Call once for each open_change, when its outcome is known or its command has failed.
  void close_change(TimePoint now, CommandKind kind, UserId user);
  /// Returns whether the witnesses may hear of a list version that the open changes raise. A
  /// restarted device states its stored version plus its unconfirmed changes, and is refused if
  /// that is lower.
  bool are_open_changes_witnessed() const;
  /// Stores the open changes as unconfirmed, and then calls `release`: within a second, even if
  /// the disk fails. The last `release` of one write stands for the earlier ones.
  void store_open_changes(TimePoint now, std::function<void(TimePoint now)> release);
  bool is_block_open(UserId user) const { return is_open({user, CommandKind::block_user}); }
  bool is_removal_open(UserId user) const { return is_open({user, CommandKind::remove_contact}); }
  /// While the directory has shown the lists to be outdated, they are stored without the blocks.
  void set_blocks_outdated(TimePoint now, bool is_outdated);
  /// Before its grant a session sends no revocation, so none is stored. After a restart it would
  /// count as possibly applied, and pass for one that a rolled-back state directory has lost.
  void set_awaiting_grant(TimePoint now, bool is_awaiting_grant);
  /// Stores the book at once. `callback` is called when it is durable, when the write fails, or at
  /// `deadline`; without lists, at once.
  void commit_lists(TimePoint now, TimePoint deadline, std::function<void(TimePoint now)> callback);
  /// Starts the write that is scheduled, if there is one.
  void flush_changes(TimePoint now);

  TimePoint poll_timeout() const { return store_time_; }

 private:
  struct WaitingCommands {
    std::vector<Acknowledgement> acknowledgements;
    TimePoint deadline = no_deadline;
    std::function<void(TimePoint now)> release;
    /// Of commit_lists.
    std::function<void(TimePoint now)> callback;
  };

  bool is_open(const ContactTable::UnconfirmedChange& change) const {
    return std::ranges::count(*open_changes_, change) > 0;
  }
  std::shared_ptr<const ContactTable> build_stored_table() const;

  void handle_failure(TimePoint now, const WaitingCommands& commands);
  /// `result` is that of the write, or of the erasure that has followed its failure.
  void send_replies(const std::vector<Acknowledgement>& acknowledgements, const Result<>& result);

  overlay::Context& context_;
  const ContactBook& book_;
  Lazy<WaitingCommands> waiting_;
  Lazy<std::vector<ContactTable::UnconfirmedChange>> open_changes_;
  TimePoint store_time_ = no_deadline;
  std::uint32_t open_revocation_count_ = 0;
  bool are_blocks_outdated_ = false;
  bool is_awaiting_grant_ = false;
};

}  // namespace cedarline::presence
