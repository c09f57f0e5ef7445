#pragma once

#include "peer/presence/contact_book.hpp"

namespace cedarline::presence {

/// Writes the contact book to the state directory. The stored copy holds every change that has been
/// acknowledged to the user, or is erased.
class ContactCache {
 public:
  ContactCache(overlay::Context& context, const ContactBook& book)
      : context_(context), book_(book) {}

  /// For a change that can be read again from the directory.
  void schedule_store(TimePoint now);
  /// The changes of one input share a write.
  void schedule_immediate_store(TimePoint now) { store_time_ = now; }
  /// Acknowledges the command `id`, whose change the book holds, once the book is durable. The
  /// change stands at the directory, so a disk that fails or hangs only delays the reply.
  void reply_once_stored(TimePoint now, CommandId id, TimePoint command_deadline);
  /// Starts the write that is scheduled, if there is one.
  void flush_changes(TimePoint now);

  TimePoint poll_timeout() const { return store_time_; }

 private:
  struct WaitingCommands {
    std::vector<CommandId> ids;
    TimePoint deadline = no_deadline;
  };

  void handle_failure(TimePoint now, const WaitingCommands& commands);
  void send_replies(const std::vector<CommandId>& ids);

  overlay::Context& context_;
  const ContactBook& book_;
  Lazy<WaitingCommands> waiting_;
  TimePoint store_time_ = no_deadline;
};

}  // namespace cedarline::presence
