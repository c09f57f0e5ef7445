#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/lazy.hpp"
#include "peer/presence/contact_table.hpp"
#include "protocol/presence/record_pool.hpp"
#include "protocol/presence/update.hpp"

namespace cedarline::presence {

/// The signed-in user's contact list, and the presence shown for each contact.
class ContactBook {
 public:
  explicit ContactBook(overlay::Context& context) : context_(context) {}

  /// Shows every contact as offline and forgets the list.
  void reset_contacts(TimePoint now, UserId owner);

  /// Ignores a list older than the one held.
  void replace_list(TimePoint now, overlay::ContactList list);
  /// Requires that `result` is the only change since the list held.
  void apply_change(TimePoint now, CommandKind kind, const std::string& user_name,
                    const overlay::ListChangeResult& result);
  /// Does nothing if a list is held, or if the cache is missing, damaged or another user's.
  void load_cache();
  void store_cache() const;
  /// Returns the contacts of `owner` from memory, or else from the cache.
  std::optional<std::vector<overlay::ContactEntry>> list_cached_contacts(UserId owner) const;

  /// Returns the version of the contact's record to subscribe with; nothing for another user.
  std::optional<Version> get_held_version(UserId user) const;
  /// Of the contacts and of their held versions.
  Digest compute_subscription_digest() const;
  /// Returns false if the subscription of `update.user` must be sent again.
  bool handle_update(TimePoint now, const Update& update);

  /// Returns the contacts whose access must be read now, the longest waiting first.
  std::vector<UserId> handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return timeout_; }

  /// Postpones the next read of the access of `user`. Returns the list version of its record.
  std::uint32_t postpone_access_read(UserId user, TimePoint read_time);
  void apply_access(TimePoint now, const overlay::ContactAccess& access);

  UserId get_owner() const { return owner_; }
  bool has_list() const { return contacts_ != nullptr; }
  std::uint32_t get_list_version() const { return get_contacts().get_header().list_version; }
  ChangeTags get_change_tags() const { return get_contacts().get_header().change_tags; }
  overlay::PresenceKey get_own_key() const { return get_contacts().get_header().own_key; }
  std::vector<UserId> list_users() const { return get_contacts().list_users(); }
  Presence get_shown_presence(UserId user) const;
  /// Returns the attachments in the contact's held record, which may have changed since.
  overlay::AddressList get_attachments(UserId user) const;

 private:
  static constexpr int prefix_bit_count = 11;

  struct Observation {
    Shared<VerifiedRecord> record;
    Presence shown_presence : 3 = Presence::offline;
    bool is_detached : 1 = false;
    /// The first bits of the user, so that a search reads only about one record.
    std::uint16_t prefix : prefix_bit_count = 0;

    UserId get_user() const { return record->user; }
    Version get_version() const {
      return is_detached ? record->version.to_detached() : record->version;
    }
  };
  static_assert(sizeof(Observation) == 8);

  static std::uint16_t compute_prefix(UserId user) {
    return to_underlying(user) >> (64 - prefix_bit_count);
  }
  /// Returns null if no list of `owner` is held or cached.
  std::shared_ptr<const ContactTable> load_table(UserId owner) const;
  TimePoint get_access_read_time(UserId user) const;
  void set_access_read_time(UserId user, TimePoint time);
  /// Returns an empty table without a list.
  const ContactTable& get_contacts() const;
  void update_contact(const ContactTable::Header& header, UserId user,
                      const std::optional<overlay::ContactEntry>& contact);
  const Observation* find_observation(UserId user) const;
  Observation* find_observation(UserId user);
  /// Returns the first observation whose user is not below `user`.
  std::vector<Observation>::const_iterator find_lower_bound(UserId user) const;
  /// The caller must set the record.
  Observation& insert_observation(UserId user);
  /// Returns the header of the list at `list_version`, with unknown tags for the new changes.
  ContactTable::Header advance_header(std::uint32_t list_version,
                                      const overlay::PresenceKey& own_key) const;
  /// Verifies `update`, and returns null if it is forged.
  Observation* accept_record(Update update, Observation* held);
  /// Brings the shown presence and the timer into line with the record and the access.
  void evaluate_contact(TimePoint now, overlay::ContactEntry contact, Observation& observation);
  /// Returns the longest delay before the access is read, or nothing if it cannot have changed.
  std::optional<Duration> get_access_read_delay(const overlay::ContactAccess& access,
                                                const RecordContent& body) const;
  void show_presence(TimePoint now, const std::string& user_name, Observation& observation,
                     Presence presence);

  overlay::Context& context_;
  UserId owner_{};
  /// Null without a list. A state store in memory shares it.
  std::shared_ptr<const ContactTable> contacts_;
  /// Sorted by user. Only contacts have one, and most offline contacts have none.
  std::vector<Observation> observations_;
  Lazy<absl::btree_map<UserId, TimePoint>> access_read_times_;
  TimePoint timeout_ = no_deadline;
};

}  // namespace cedarline::presence
