#include "directory/core/session_table.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// Above 1, so that erasure outpaces the creation of records.
constexpr std::uint64_t erasures_per_record_max = 64;
constexpr std::size_t prefetch_distance = 16;

}  // namespace

SessionTable::SessionTable(KeyValueStore& store) : store_(store) {
  load_records();
  for (auto& shard : index_) {
    shard.reserve(row_count_ / index_shard_count);
  }
  for (std::size_t row_index = 0; row_index < row_count_; ++row_index) {
    const UserId user = get_row(row_index).user;
    index_[get_shard_index(user)].emplace(user, row_index);
  }
}

void SessionTable::load_records() {
  const ByteArray<1> prefix{to_underlying(KeyPrefix::session_record)};
  std::uint64_t record_count = 0;
  store_.scan_prefix(prefix, [&](ByteView key, ByteView value) {
    next_record_ = get_key_number(key);
    load_record(value);
    ++next_record_;
    ++record_count;
  });
  check_stored_value(record_count == next_record_ - progress_.first_stored_record &&
                         (progress_.next_page == 0 || progress_.next_page < pages_.size()) &&
                         std::ranges::none_of(pages_, std::logical_not(), &PageSlot::rows),
                     "the sequence of session records");
}

void SessionTable::load_record(ByteView value) {
  wire::Reader reader = open_versioned_value(value, "a session record");
  progress_ = reader.read<Progress>();
  for (auto count = reader.read<std::uint32_t>(); count > 0 && reader.is_valid(); --count) {
    const auto row_index = reader.read<std::uint32_t>();
    get_row(row_index) = reader.read<SessionRow>();
  }
  while (reader.is_valid() && reader.get_remaining_size() > 0) {
    const std::size_t first_row_index = reader.read<std::uint32_t>();
    const auto row_count = reader.read<std::uint32_t>();
    check_stored_value(row_count > 0 && row_count <= rows_per_page, "a session page");
    for (std::size_t offset = 0; offset < row_count; ++offset) {
      get_row(first_row_index + offset) = reader.read<SessionRow>();
    }
    pages_[first_row_index / rows_per_page].first_needed_record = next_record_;
  }
  check_stored_value(reader.is_valid(), "a session record");
}

SessionRow& SessionTable::get_row(std::size_t row_index) {
  if (row_index >= row_count_) {
    row_count_ = row_index + 1;
    pages_.resize(row_index / rows_per_page + 1);
  }
  PageSlot& page = pages_[row_index / rows_per_page];
  if (!page.rows) {
    page = {std::make_unique<Page>(), next_record_};
  }
  return (*page.rows)[row_index % rows_per_page];
}

const SessionRow* SessionTable::find_row(UserId user) const {
  const auto& shard = index_[get_shard_index(user)];
  const auto match = shard.find(user);
  if (match == shard.end()) {
    return nullptr;
  }
  return &(*pages_[match->second / rows_per_page].rows)[match->second % rows_per_page];
}

std::vector<const SessionRow*> SessionTable::list_rows(UserId first, UserId last,
                                                       std::size_t count_max) const {
  std::vector<std::pair<UserId, std::uint32_t>> entries;
  for (std::size_t shard = get_shard_index(first);
       shard <= get_shard_index(last) && entries.size() < count_max; ++shard) {
    std::ranges::copy_if(index_[shard], std::back_inserter(entries), [&](const auto& entry) {
      return entry.first >= first && entry.first <= last;
    });
  }
  const std::span lowest = std::span(entries).first(std::min(entries.size(), count_max));
  std::ranges::partial_sort(entries, entries.begin() + std::ssize(lowest));
  std::vector<const SessionRow*> rows;
  for (const auto& [user, row_index] : lowest) {
    rows.push_back(&(*pages_[row_index / rows_per_page].rows)[row_index % rows_per_page]);
  }
  return rows;
}

void SessionTable::prefetch_rows(std::span<const UserId> users) const {
  for (std::size_t index = 0; index < users.size() + prefetch_distance; ++index) {
    if (index < users.size()) {
      index_[get_shard_index(users[index])].prefetch(users[index]);
    }
    if (index >= prefetch_distance) {
      __builtin_prefetch(find_row(users[index - prefetch_distance]));
    }
  }
}

void SessionTable::put_row(const SessionRow& row) {
  auto& shard = index_[get_shard_index(row.user)];
  const std::uint32_t row_index = shard.try_emplace(row.user, row_count_).first->second;
  get_row(row_index) = row;
  changed_rows_.push_back(row_index);
}

void SessionTable::persist_changes() {
  if (changed_rows_.empty()) {
    return;
  }
  progress_.unmatched_change_count += changed_rows_.size();
  std::vector<std::uint32_t> page_indexes;
  for (; progress_.unmatched_change_count >= changes_per_page;
       progress_.unmatched_change_count -= changes_per_page) {
    page_indexes.push_back(progress_.next_page);
    pages_[progress_.next_page].first_needed_record = next_record_;
    progress_.next_page = (progress_.next_page + 1) % pages_.size();
  }
  erase_obsolete_records();
  store_.put_value(encode_store_key(KeyPrefix::session_record, next_record_),
                   encode_record(page_indexes));
  ++next_record_;
  changed_rows_.clear();
}

void SessionTable::erase_obsolete_records() {
  // first_needed_record ascends from each of these two pages to the other, or to the table's end.
  const std::uint64_t erasure_end =
      std::min({pages_.front().first_needed_record, pages_[progress_.next_page].first_needed_record,
                progress_.first_stored_record + erasures_per_record_max});
  for (; progress_.first_stored_record < erasure_end; ++progress_.first_stored_record) {
    store_.erase_value(encode_store_key(KeyPrefix::session_record, progress_.first_stored_record));
  }
}

Bytes SessionTable::encode_record(std::span<const std::uint32_t> page_indexes) {
  Bytes record;
  record.reserve(1 + sizeof(Progress) + sizeof(std::uint32_t) +
                 changed_rows_.size() * (sizeof(std::uint32_t) + sizeof(SessionRow)) +
                 page_indexes.size() * (2 * sizeof(std::uint32_t) + sizeof(Page)));
  append_values(record, format_version, progress_,
                static_cast<std::uint32_t>(changed_rows_.size()));
  for (const std::uint32_t row_index : changed_rows_) {
    append_values(record, row_index, get_row(row_index));
  }
  for (const std::uint32_t page_index : page_indexes) {
    const std::uint32_t first_row_index = page_index * rows_per_page;
    const std::uint32_t row_count = std::min(rows_per_page, row_count_ - first_row_index);
    append_values(record, first_row_index, row_count);
    append_elements(record, std::span(*pages_[page_index].rows).first(row_count));
  }
  return record;
}

}  // namespace cedarline::directory
