#pragma once

#include "protocol/presence/record.hpp"

namespace cedarline::presence {

/// A contact list in one immutable buffer, which is also its stored format: a header, the first 16
/// bits of each contact's user id in ascending order, the size of each row, and the rows. A row has
/// the list version and the key version plus 1 (0 without a key) as varints, the key, and the name.
class ContactTable {
 public:
  struct Header {
    UserId owner{};
    std::uint32_t list_version = 0;
    ChangeTags change_tags{};
    overlay::PresenceKey own_key;
    std::uint32_t contact_count = 0;  ///< Set by the table.
  };

  /// Has no buffer, a default header and no contacts.
  ContactTable() = default;
  ContactTable(Header header, std::vector<overlay::ContactEntry> contacts);
  /// Returns nothing if `buffer` is null, damaged or of another format version.
  static std::optional<ContactTable> from_buffer(overlay::SharedBytes buffer);

  const overlay::SharedBytes& get_buffer() const { return buffer_; }
  Header get_header() const;
  std::optional<overlay::ContactEntry> find_contact(UserId user) const;
  /// In ascending order.
  std::vector<UserId> list_users() const;

  /// Sets the header, and replaces, adds or (if `contact` is empty) erases the row of `user`.
  void update_contact(Header header, UserId user,
                      const std::optional<overlay::ContactEntry>& contact);

 private:
  overlay::SharedBytes buffer_;
};

}  // namespace cedarline::presence
