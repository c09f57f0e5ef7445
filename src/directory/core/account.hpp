#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include <absl/container/flat_hash_map.h>

#include "base/ids.hpp"
#include "directory/core/account_attributes.pb.h"
#include "directory/core/storage.hpp"
#include "protocol/directory/password.hpp"

namespace cedarline::directory {

inline constexpr std::uint32_t initial_list_version = 1;

/// What one user, the reader, needs of an account on its lists.
struct AccountSummary {
  std::string name;
  std::uint32_t list_version = 0;
  std::uint32_t presence_key_version = 0;
  /// The account lists the reader as a contact, and has not blocked it.
  bool grants_access = false;
  std::uint64_t presence_salt = 0;
  std::uint32_t version_offset = 0;
  /// See AccountAttributes.
  std::uint32_t grant_key_version = 0;
  std::uint32_t grant_key_step = 0;
  std::uint32_t checked_deletion_count = 0;
  std::uint32_t purge_count = 0;

  bool operator==(const AccountSummary&) const = default;
};

struct ListRange {
  bool is_block_list = false;
  std::size_t offset = 0;
  std::size_t size_max = 0;

  template <typename Element>
  std::span<const Element> select_elements(std::span<const Element> contacts,
                                           std::span<const Element> blocked) const {
    const auto list = is_block_list ? blocked : contacts;
    const auto suffix = list.subspan(std::min(offset, list.size()));
    return suffix.first(std::min(size_max, suffix.size()));
  }
};

/// A range of one of a user's lists, with that user as the reader.
struct ListPage {
  struct Entry {
    UserId user{};
    std::optional<AccountSummary> summary;

    bool operator==(const Entry&) const = default;
  };

  AccountSummary owner;
  std::size_t contact_count = 0;
  std::size_t blocked_count = 0;
  std::vector<Entry> entries;

  bool operator==(const ListPage&) const = default;
};

/// Summarizes a store's accounts without reading their whole values.
class SummaryIndex {
 public:
  virtual ~SummaryIndex() = default;
  /// Sets the summary of each entry whose account it covers.
  virtual void fill_summaries(UserId reader, std::span<ListPage::Entry> entries) = 0;
};

/// One stored value, so that one read gives a contact's name and decides access to its presence.
struct Account {
  std::string name;
  std::string display_name;
  PasswordVerifier password_verifier{};
  /// The network salt with which the verifier was derived.
  std::uint64_t password_salt = 0;
  /// Identifies the request that created the account, so that its retransmissions succeed too.
  std::uint64_t creation_id = 0;
  std::uint32_t list_version = initial_list_version;
  std::uint32_t presence_key_version = 1;
  /// See Authority::derive_presence_salt. 0 until the account's first.
  std::uint64_t presence_salt = 0;
  /// See VersionOffsets.
  std::uint32_t version_offset = 0;
  std::vector<UserId> contacts;  ///< Sorted.
  std::vector<UserId> blocked;   ///< Sorted. It may hold get_strangers_id.
  /// Every further field belongs here.
  proto::AccountAttributes attributes;

  bool has_contact(UserId user) const { return std::ranges::binary_search(contacts, user); }
  bool has_blocked(UserId user) const { return std::ranges::binary_search(blocked, user); }
  bool grants_access(UserId user) const { return has_contact(user) && !has_blocked(user); }
  /// Returns whether the call policy is `contacts`.
  bool blocks_strangers() const;
  std::size_t count_blocked_users() const { return blocked.size() - (blocks_strangers() ? 1 : 0); }
  AccountSummary summarize_for(UserId reader) const {
    return {name,
            list_version,
            presence_key_version,
            grants_access(reader),
            presence_salt,
            version_offset,
            attributes.grant_key_version(),
            attributes.grant_key_step(),
            attributes.checked_deletion_count(),
            attributes.purge_count()};
  }
  /// Replaces the presence key with one from which no earlier key can be derived. `offset` is
  /// what replies add to the key's version.
  void advance_presence_key(std::uint32_t offset);
  /// Keeps the devices that have presented a token from completing their sign-in.
  void void_token_logins();
};

Bytes encode_account(const Account& account);

class ContactTable;

/// The accounts, and the records of deleted ones.
///
/// No index says who lists a user, so a deletion leaves its id in others' lists. Deletions are
/// numbered instead, and each account stores their count when its contacts last all existed. A
/// contact whose name has a later deletion is *void*: it has no access, and the owner's next read
/// or change of the lists removes it. A block is never void, or a deletion would evade it.
class AccountStore {
 public:
  explicit AccountStore(KeyValueStore& store, std::size_t contact_table_size_max = 0);
  ~AccountStore();

  /// Copies stored accounts to the ContactTable, and returns whether it holds all of them. Unlike
  /// the other functions, it may run during writes, if the store's scan_prefix may.
  bool load_contact_table(const std::stop_token& stop_token) const;

  /// Unlike the next three, it also returns the record of a deleted account.
  std::optional<Account> find_record(UserId user) const;
  std::optional<Account> find_account(UserId user) const;
  /// Returns nothing if another name has the same id.
  std::optional<Account> find_account(std::string_view name) const;
  /// Also returns nothing if another name has the same id.
  std::optional<AccountSummary> find_summary(std::string_view name, UserId reader) const;
  /// An entry has no summary if it has no account.
  std::optional<ListPage> find_page(UserId user, const ListRange& range) const;
  bool has_blocked(UserId user, UserId other_user) const;
  /// Returns whether a block or the call policy of `user` excludes `caller`.
  bool refuses_calls(UserId user, UserId caller) const;
  /// Returns whether `user` lists `other_user` as a contact, and has not blocked it.
  bool grants_access(UserId user, UserId other_user) const;
  /// Returns "" if `user` has no record.
  std::string find_name(UserId user) const;
  /// Returns "" if `user` has no account, or has blocked `reader`.
  std::string find_display_name(UserId user, UserId reader) const;
  void put_account(UserId user, const Account& account);

  void record_deletion(UserId user);
  std::uint32_t get_deletion_count() const { return deletion_count_; }
  bool is_deleted(UserId user) const { return was_deleted(user) && !find_account(user); }
  bool was_deleted(UserId user) const { return is_contact_void(user, 0); }
  bool is_contact_void(UserId contact, std::uint32_t checked_deletion_count) const;
  bool has_void_contacts(UserId user) const;
  /// Precedes every change of `account.contacts`. To clients, a removal is a list change that has
  /// rotated the presence key.
  void remove_void_contacts(Account& account) const;

 private:
  KeyValueStore& store_;
  std::unique_ptr<ContactTable> contact_table_;
  /// The number of each name's latest deletion, from 1.
  absl::flat_hash_map<UserId, std::uint32_t> deletion_numbers_;
  std::uint32_t deletion_count_ = 0;
};

}  // namespace cedarline::directory
