#pragma once

#include <memory>
#include <string>
#include <vector>

#include <absl/container/btree_map.h>

#include "base/lazy.hpp"
#include "peer/presence/contact_table.hpp"
#include "peer/presence/unknown_contacts.hpp"
#include "protocol/directory/inbox.hpp"
#include "protocol/presence/record_pool.hpp"
#include "protocol/presence/update.hpp"

namespace cedarline::presence {

/// The signed-in user's contact list, and the presence shown for each contact.
class ContactBook {
 public:
  /// A read of the access to a contact, for the record that was held when it began.
  struct AccessRead {
    std::uint32_t id = 0;
    VerifiedRecord record;
  };
  struct DueContacts {
    /// Those whose access must be read, the longest waiting first.
    std::vector<UserId> to_read;
    /// Those that must be asked for their key, because the directory has not supplied it.
    std::vector<UserId> to_ask;
  };

  explicit ContactBook(overlay::Context& context) : context_(context) {}

  /// Shows every contact as offline and forgets the list.
  void reset_contacts(TimePoint now, UserId owner);

  void replace_list(TimePoint now, overlay::ContactList list);
  /// Advances the list version by one if the change alters the lists that are held. So that version
  /// equals the directory's only if no change is missing. `is_order_known` says that none can
  /// be, so that the change can be tagged with its version.
  void apply_change(TimePoint now, CommandKind kind, const std::string& user_name,
                    const overlay::ListChangeResult& result, bool is_order_known);
  /// For a command that has failed with outcome_unknown. Requires has_list. replace_list ends it.
  void add_unconfirmed_change(CommandKind kind, UserId user);
  /// Returns whether that changes the table.
  bool set_owner_invisible(bool is_invisible);
  /// Does nothing if a list is held, or if the cache is missing, damaged or another user's.
  void load_cache();
  /// Returns the lists of `owner` from memory, or else from the cache, or else null.
  std::shared_ptr<const ContactTable> load_table(UserId owner) const;

  /// Returns the version of the contact's record to subscribe with; nothing for another user.
  std::optional<Version> get_held_version(UserId user) const;
  /// Of the contacts and of their held versions.
  Digest compute_subscription_digest() const;
  /// Returns false if the subscription of `update.user` must be sent again.
  bool handle_update(TimePoint now, const Update& update);
  /// Shows the contacts that `uncertainty` covers as unknown, each until its presence changes.
  void apply_uncertainty(TimePoint now, const Uncertainty& uncertainty);

  DueContacts handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return timeout_; }

  void postpone_access_read(UserId user, TimePoint read_time);
  /// The next read is due at `retry_time`, unless this one is applied.
  AccessRead start_access_read(UserId user, TimePoint retry_time);
  /// Ignores a read that a change, a list or a decrypted record has overtaken.
  void apply_access(TimePoint now, const AccessRead& read, const overlay::ContactAccess& access);
  overlay::KeyQuery build_key_query(UserId user) const;
  /// Ignores a key that does not decrypt the contact's record.
  void apply_contact_key(TimePoint now, UserId user, const overlay::OwnerKey& key);

  UserId get_owner() const { return owner_; }
  bool has_list() const { return contacts_ != nullptr; }
  /// Returns null without a list.
  const std::shared_ptr<const ContactTable>& get_table() const { return contacts_; }
  const ContactTable::Header& get_header() const { return get_contacts().get_header(); }
  bool has_block_list() const { return get_contacts().get_blocked_users().has_value(); }
  /// Requires has_block_list.
  bool is_blocked(UserId user) const {
    return std::ranges::binary_search(*get_contacts().get_blocked_users(), user);
  }
  /// Returns whether the block list is held, and the call policy is `contacts`.
  bool blocks_strangers() const {
    return has_block_list() && is_blocked(directory::get_strangers_id());
  }
  bool has_unconfirmed_changes() const { return !get_contacts().get_unconfirmed_changes().empty(); }
  bool has_unconfirmed_change(CommandKind kind, UserId user) const {
    return std::ranges::count(get_contacts().get_unconfirmed_changes(),
                              ContactTable::UnconfirmedChange{user, kind}) > 0;
  }
  /// Whether the directory may have blocked `user`, or removed it as a contact.
  bool has_unconfirmed_revocation(UserId user) const {
    return has_unconfirmed_change(CommandKind::block_user, user) ||
           has_unconfirmed_change(CommandKind::remove_contact, user);
  }
  /// Whether `user` has access if the unconfirmed additions and unblocks hold. Requires
  /// has_block_list.
  bool may_have_access(UserId user) const;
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
    /// The directory has answered a read that began with this record.
    bool is_access_read : 1 = false;
    /// The first bits of the user, so that a search reads only about one record.
    std::uint16_t prefix : prefix_bit_count = 0;

    UserId get_user() const { return record->user; }
    Version get_version() const {
      return is_detached ? record->version.to_detached() : record->version;
    }
  };
  static_assert(sizeof(Observation) == 8);

  /// The timers of a contact whose record the held access does not explain.
  struct AccessWait {
    TimePoint read_time = no_deadline;
    TimePoint ask_time = no_deadline;
    /// When the presence that is still shown gives way to `offline`.
    TimePoint hide_time = no_deadline;
    /// Of the open read; otherwise 0.
    std::uint32_t read_id = 0;
    /// Of the requests for the key after an untagged change.
    std::optional<std::uint8_t> untagged_ask_count;
  };

  static std::uint16_t compute_prefix(UserId user) {
    return to_underlying(user) >> (64 - prefix_bit_count);
  }
  AccessWait get_wait(UserId user) const;
  void set_wait(UserId user, const AccessWait& wait);
  /// Discards the reply to an open read. The next evaluation schedules another if it is needed.
  void cancel_access_read(UserId user);
  /// Returns an empty table without a list.
  const ContactTable& get_contacts() const;
  void update_contact(const ContactTable::Header& header, UserId user,
                      const std::optional<overlay::ContactEntry>& contact);
  Presence get_held_presence(UserId user) const;
  const Observation* find_observation(UserId user) const;
  Observation* find_observation(UserId user);
  /// Returns the first observation whose user is not below `user`.
  std::vector<Observation>::const_iterator find_lower_bound(UserId user) const;
  /// The caller must set the record.
  Observation& insert_observation(UserId user);
  /// Returns the header of the list at `list_version`, with unknown tags for the new changes.
  ContactTable::Header advance_header(std::uint32_t list_version,
                                      const overlay::PresenceKey& own_key) const;
  void apply_block_change(const ContactTable::Header& header, UserId user, bool is_blocked);
  /// Tries `key` and each later key of its chain.
  std::optional<Presence> decrypt_record(const VerifiedRecord& record,
                                         const std::optional<overlay::PresenceKey>& key) const;
  /// Verifies `update`, and returns null if it is forged.
  Observation* accept_record(Update update, Observation* held);
  /// Brings the shown presence and the timers into line with the record and the access.
  void evaluate_contact(TimePoint now, overlay::ContactEntry contact, Observation& observation);
  /// For a record that `access` does not decrypt. Returns the longest delay before the access is
  /// read, or nothing if a read cannot help.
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
  Lazy<absl::btree_map<UserId, AccessWait>> waits_;
  UnknownContacts unknown_contacts_;
  TimePoint timeout_ = no_deadline;
  std::uint32_t access_read_count_ = 0;
  bool is_owner_invisible_ = false;
};

}  // namespace cedarline::presence
