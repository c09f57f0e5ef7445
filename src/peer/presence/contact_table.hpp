#pragma once

#include "protocol/presence/record_pool.hpp"

namespace cedarline::presence {

/// A user's contact and block lists. A row has the list version and the key version plus 1 (0
/// without a key) as varints, the key, and the name. The stored format is a version byte, the
/// header, the count and the ids of the blocked users, the unconfirmed changes, and for each
/// contact in ascending order the first 16 bits of its user id, the size of its row, and the row.
/// Format 3 has no block list, and its header ends at `contact_count`.
class ContactTable final : public overlay::EncodableRecord {
 public:
  struct Header {
    UserId owner{};
    std::uint32_t list_version = 0;
    ChangeTags change_tags{};
    overlay::PresenceKey own_key;
    std::uint32_t contact_count = 0;  ///< Set by the table.
    std::uint32_t epoch_floor = 0;
    /// 1 if so. It outlasts the loss of the record that holds the chosen presence.
    std::uint32_t is_owner_invisible = 0;
    /// No earlier than the last change of the lists; 0 in a record of an older format.
    std::uint32_t log_position = 0;
    std::uint32_t unconfirmed_change_count = 0;  ///< Only in the stored form.
  };
  /// A change whose command has failed with outcome_unknown. The lists do not include it.
  struct UnconfirmedChange {
    UserId user{};
    CommandKind kind{};

    bool operator==(const UnconfirmedChange&) const = default;
  };
  /// In ascending order; nothing if it is not known.
  using BlockList = std::optional<std::vector<UserId>>;

  /// In every function, rows are interned in `pool` unless that is null.
  ContactTable(RecordPool* pool, const Header& header, std::vector<overlay::ContactEntry> contacts,
               BlockList blocked_users = {});
  /// Returns nothing if `record` is damaged or of another format version.
  static std::optional<ContactTable> parse_record(RecordPool* pool, ByteView record);
  Bytes encode_record() const override;

  const Header& get_header() const { return header_; }
  std::optional<overlay::ContactEntry> find_contact(UserId user) const;
  const BlockList& get_blocked_users() const { return blocked_users_; }
  const std::vector<UnconfirmedChange>& get_unconfirmed_changes() const {
    return unconfirmed_changes_;
  }
  Digest get_user_digest() const { return user_digest_; }
  /// In ascending order.
  std::vector<UserId> list_users() const;

  /// Returns a copy with `header`, in which the row of `user` is replaced, added or (if `contact`
  /// is empty) erased.
  ContactTable copy_with_contact(RecordPool* pool, const Header& header, UserId user,
                                 const std::optional<overlay::ContactEntry>& contact) const;
  ContactTable copy_with_blocked_users(const Header& header, BlockList blocked_users) const;
  /// Every copy keeps the change. Only a table that is built from the directory's lists lacks it.
  ContactTable copy_with_unconfirmed_changes(std::span<const UnconfirmedChange> changes) const;

 private:
  struct Entry {
    std::uint16_t prefix = 0;
    Shared<ContactRow> row;
  };

  Header header_;
  Digest user_digest_ = 0;
  /// Sorted by prefix.
  std::vector<Entry> entries_;
  BlockList blocked_users_;
  std::vector<UnconfirmedChange> unconfirmed_changes_;
};

}  // namespace cedarline::presence
