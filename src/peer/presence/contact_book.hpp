#pragma once

#include <memory>
#include <string>
#include <vector>

#include "protocol/presence/update.hpp"

namespace cedarline::presence {

/// The signed-in user's contact list, and the presence shown for each contact.
class ContactBook {
 public:
  explicit ContactBook(overlay::Context& context) : context_(context) {}

  /// Shows every contact as offline and forgets the list.
  void reset(TimePoint now, UserId owner);

  /// Ignores a list older than the one held.
  void replace_list(TimePoint now, overlay::ContactList list);
  /// Requires that `result` is the only change since the list held.
  void apply_change(TimePoint now, CommandKind kind, const std::string& user_name,
                    const overlay::ListChangeResult& result);
  /// Does nothing if the cache is missing, damaged or another user's.
  void load_cache(TimePoint now);
  void store_cache() const;

  /// Returns the version of the contact's record to subscribe with; nothing for another user.
  std::optional<Version> get_held_version(UserId user) const;
  /// Returns false if the subscription of `update.user` must be sent again.
  bool handle_update(TimePoint now, const Update& update);

  /// Shows as offline the contacts whose records have been absent for too long, and returns
  /// those whose access must be read from the directory now, the longest waiting first.
  std::vector<UserId> handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return timeout_; }

  /// Postpones the next read of the access of `user`. Returns the list version of its record.
  std::uint32_t postpone_access_read(UserId user, TimePoint read_time);
  void apply_access(TimePoint now, const overlay::ContactAccess& access);

  UserId get_owner() const { return owner_; }
  bool has_list() const { return has_list_; }
  std::uint32_t get_list_version() const { return list_version_; }
  const ChangeTags& get_change_tags() const { return change_tags_; }
  const overlay::PresenceKey& get_own_key() const { return own_key_; }
  std::vector<UserId> list_users() const;
  Presence get_shown_presence(UserId user) const;

 private:
  /// A contact's latest verified record, without its signatures.
  struct Observation {
    Version version;
    RecordBody body;
    crypto::PublicKey signing_key{};
    Presence shown_presence = Presence::offline;
    TimePoint absence_deadline = no_deadline;
    TimePoint access_read_time = no_deadline;
  };

  struct Contact {
    std::string user_name;
    overlay::ContactAccess access;
    std::unique_ptr<Observation> observation;

    UserId get_user() const { return access.user; }
  };

  const Contact* find_contact(UserId user) const;
  Contact* find_contact(UserId user);
  void advance_list_version(std::uint32_t list_version);
  /// Brings the shown presence and the timers into line with the record and the access.
  void evaluate_contact(TimePoint now, Contact& contact);
  /// Returns the longest delay before the access is read, or nothing if it cannot have changed.
  std::optional<Duration> get_access_read_delay(const Contact& contact) const;
  void show_presence(TimePoint now, Contact& contact, Presence presence);

  overlay::Context& context_;
  UserId owner_{};
  bool has_list_ = false;
  std::uint32_t list_version_ = 0;
  ChangeTags change_tags_{};
  overlay::PresenceKey own_key_;
  /// Sorted by user id.
  std::vector<Contact> contacts_;
  TimePoint timeout_ = no_deadline;
};

}  // namespace cedarline::presence
