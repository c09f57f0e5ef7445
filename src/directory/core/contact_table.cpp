#include "directory/core/contact_table.hpp"

#include <cstring>
#include <mutex>
#include <span>

namespace cedarline::directory {
namespace {

using Word = std::uint32_t;

constexpr Word no_row = UINT32_MAX;
/// A row, and a slot of the index at its mean load.
constexpr std::size_t row_size = 16 + 26;
/// The mean excess of the allocator's size classes.
constexpr std::size_t allocation_overhead_percent = 10;
/// Three standard deviations of a user's position in the longest list.
constexpr std::size_t search_margin_max = 106;

struct [[gnu::packed]] RecordHeader {
  std::uint64_t presence_salt;
  std::uint32_t version_offset;
  std::uint32_t list_version;
  std::uint32_t presence_key_version;
  std::uint16_t contact_count;
  std::uint16_t blocked_count;
  std::uint32_t grant_key_version;
  std::uint32_t checked_deletion_count;
  std::uint8_t purge_count;
  std::uint8_t grant_key_step;
  std::uint8_t name_size;
  std::uint8_t display_name_size;

  std::size_t get_list_offset() const {
    return (sizeof(RecordHeader) + name_size + display_name_size + sizeof(Word) - 1) / sizeof(Word);
  }
  std::size_t count_words() const { return get_list_offset() + blocked_count + contact_count; }
};

/// `list` is in the order of user ids, which are hashes, so the search starts near the position
/// that `user` predicts.
bool contains_row(std::span<const Word> list, UserId user, Word row_index) {
  const std::size_t expected = (to_underlying(user) >> 32) * list.size() >> 32;
  const auto start =
      list.begin() + static_cast<std::ptrdiff_t>(
                         expected - std::min({expected, 4 + list.size() / 16, search_margin_max}));
  return std::find(start, list.end(), row_index) != list.end() ||
         std::find(list.begin(), start, row_index) != start;
}

class RecordView {
 public:
  explicit RecordView(const Word* words) : words_(words) {
    std::memcpy(&header_, words, sizeof(header_));
  }

  std::span<const Word> get_blocked() const {
    return {words_ + header_.get_list_offset(), header_.blocked_count};
  }
  std::span<const Word> get_contacts() const {
    return {words_ + header_.get_list_offset() + header_.blocked_count, header_.contact_count};
  }
  std::size_t get_allocated_size() const {
    return header_.count_words() * sizeof(Word) * (100 + allocation_overhead_percent) / 100;
  }

  AccountSummary summarize_for(UserId reader, Word reader_index) const {
    return {.name = {reinterpret_cast<const char*>(words_) + sizeof(header_), header_.name_size},
            .list_version = header_.list_version,
            .presence_key_version = header_.presence_key_version,
            .grants_access = contains_row(get_contacts(), reader, reader_index) &&
                             !contains_row(get_blocked(), reader, reader_index),
            .presence_salt = header_.presence_salt,
            .version_offset = header_.version_offset,
            .grant_key_version = header_.grant_key_version,
            .grant_key_step = header_.grant_key_step,
            .checked_deletion_count = header_.checked_deletion_count,
            .purge_count = header_.purge_count};
  }
  std::string get_display_name() const {
    return {reinterpret_cast<const char*>(words_) + sizeof(header_) + header_.name_size,
            header_.display_name_size};
  }
  std::uint32_t get_checked_deletion_count() const { return header_.checked_deletion_count; }

 private:
  const Word* words_;
  RecordHeader header_{};
};

}  // namespace

void ContactTable::store_account(UserId user, const Account& account, bool replaces_row) {
  const std::scoped_lock lock(mutex_);
  const Word* old_record = find_record(user);
  if (old_record != nullptr ? !replaces_row : is_full_.load()) {
    return;
  }
  if (old_record != nullptr) {
    size_ -= RecordView(old_record).get_allocated_size();
  }
  Record& record = get_row(assign_row_index(user)).record;
  // Lists that grow in a full table leave it.
  record = size_ < size_max_ ? encode_record(account) : nullptr;
  size_ += record ? RecordView(record.get()).get_allocated_size() : 0;
  if (size_ >= size_max_) {
    is_full_ = true;
  }
}

ContactTable::Record ContactTable::encode_record(const Account& account) {
  const RecordHeader header{
      .presence_salt = account.presence_salt,
      .version_offset = account.version_offset,
      .list_version = account.list_version,
      .presence_key_version = account.presence_key_version,
      .contact_count = static_cast<std::uint16_t>(account.contacts.size()),
      .blocked_count = static_cast<std::uint16_t>(account.blocked.size()),
      .grant_key_version = account.attributes.grant_key_version(),
      .checked_deletion_count = account.attributes.checked_deletion_count(),
      .purge_count = static_cast<std::uint8_t>(account.attributes.purge_count()),
      .grant_key_step = static_cast<std::uint8_t>(account.attributes.grant_key_step()),
      .name_size = static_cast<std::uint8_t>(account.name.size()),
      .display_name_size = static_cast<std::uint8_t>(account.display_name.size())};
  Record record(new Word[header.count_words()]);
  std::memcpy(record.get(), &header, sizeof(header));
  char* names = reinterpret_cast<char*>(record.get()) + sizeof(header);
  std::ranges::copy(account.display_name, std::ranges::copy(account.name, names).out);
  std::size_t offset = header.get_list_offset();
  for (const std::vector<UserId>* list : {&account.blocked, &account.contacts}) {
    for (const UserId user : *list) {
      index_[to_underlying(user) % index_shard_count].prefetch(user);
    }
    for (const UserId user : *list) {
      record[offset++] = assign_row_index(user);
    }
  }
  return record;
}

ContactTable::RowIndex ContactTable::assign_row_index(UserId user) {
  const auto [entry, is_new] =
      index_[to_underlying(user) % index_shard_count].try_emplace(user, row_count_);
  if (is_new) {
    if (row_count_ % rows_per_chunk == 0) {
      chunks_.push_back(std::make_unique<std::array<Row, rows_per_chunk>>());
    }
    get_row(row_count_++).user = user;
    size_ += row_size;
  }
  return entry->second;
}

std::optional<ContactTable::RowIndex> ContactTable::find_row_index(UserId user) const {
  const auto& shard = index_[to_underlying(user) % index_shard_count];
  const auto match = shard.find(user);
  return match != shard.end() ? std::optional(match->second) : std::nullopt;
}

const Word* ContactTable::find_record(UserId user) const {
  const auto index = find_row_index(user);
  return index ? get_row(*index).record.get() : nullptr;
}

std::optional<AccountSummary> ContactTable::find_summary(UserId user, UserId reader) const {
  const std::shared_lock lock(mutex_);
  const Word* record = find_record(user);
  if (record == nullptr) {
    return std::nullopt;
  }
  return RecordView(record).summarize_for(reader, find_row_index(reader).value_or(no_row));
}

std::optional<ListPage> ContactTable::find_page(UserId user, const ListRange& range) const {
  const std::shared_lock lock(mutex_);
  const auto user_index = find_row_index(user);
  if (!user_index || !get_row(*user_index).record) {
    return std::nullopt;
  }
  const RecordView owner(get_row(*user_index).record.get());
  ListPage page{.owner = owner.summarize_for(user, *user_index),
                .contact_count = owner.get_contacts().size(),
                .blocked_count = owner.get_blocked().size()};
  const auto indexes = range.select_elements(owner.get_contacts(), owner.get_blocked());
  for (const RowIndex index : indexes) {
    __builtin_prefetch(get_row(index).record.get());
  }
  page.entries.reserve(indexes.size());
  for (const RowIndex index : indexes) {
    const Row& row = get_row(index);
    ListPage::Entry& entry = page.entries.emplace_back(ListPage::Entry{.user = row.user});
    if (row.record) {
      entry.summary = RecordView(row.record.get()).summarize_for(user, *user_index);
    }
  }
  return page;
}

std::optional<bool> ContactTable::find_is_blocked(UserId user, UserId other_user) const {
  const std::shared_lock lock(mutex_);
  const Word* record = find_record(user);
  if (record == nullptr) {
    return std::nullopt;
  }
  const auto blocked = RecordView(record).get_blocked();
  return !blocked.empty() &&
         contains_row(blocked, other_user, find_row_index(other_user).value_or(no_row));
}

std::optional<std::string> ContactTable::find_display_name(UserId user) const {
  const std::shared_lock lock(mutex_);
  const Word* record = find_record(user);
  return record != nullptr ? std::optional(RecordView(record).get_display_name()) : std::nullopt;
}

std::optional<bool> ContactTable::find_has_contact(
    UserId user, const std::function<bool(UserId, std::uint32_t)>& matches) const {
  const std::shared_lock lock(mutex_);
  const Word* record = find_record(user);
  if (record == nullptr) {
    return std::nullopt;
  }
  const RecordView owner(record);
  return std::ranges::any_of(owner.get_contacts(), [&](RowIndex index) {
    return matches(get_row(index).user, owner.get_checked_deletion_count());
  });
}

}  // namespace cedarline::directory
