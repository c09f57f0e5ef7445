#include "directory/core/session_table.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {
namespace {

/// Above 1, so that erasure outpaces the creation of deltas.
constexpr std::uint64_t erasures_per_delta_max = 8;
constexpr std::size_t prefetch_distance = 16;

}  // namespace

SessionTable::SessionTable(KeyValueStore& store) : store_(store) {
  load_rows();
  for (auto& shard : index_) {
    shard.reserve(row_count_ / index_shard_count);
  }
  for (std::size_t row_index = 0; row_index < row_count_; ++row_index) {
    const UserId user = get_row(row_index).user;
    index_[to_underlying(user) % index_shard_count].emplace(user, row_index);
  }
}

// A page may be newer than a delta that is replayed over it. The stored deltas are a suffix of all
// deltas, so the last one to mention a row has its newest value.
void SessionTable::load_rows() {
  const ByteArray<1> page_prefix{to_underlying(KeyPrefix::session_page)};
  store_.scan_prefix(page_prefix, [this](ByteView key, ByteView value) {
    wire::Reader reader = open_versioned_value(value, "a session page");
    check_stored_value(get_key_number(key) <= pages_.size(), "the number of a session page");
    for (std::size_t row_index = get_key_number(key) * rows_per_page;
         reader.get_remaining_size() > 0; ++row_index) {
      get_row(row_index) = reader.read<SessionRow>();
    }
    check_stored_value(reader.is_valid(), "a session page");
  });
  const ByteArray<1> delta_prefix{to_underlying(KeyPrefix::session_delta)};
  store_.scan_prefix(delta_prefix, [this](ByteView /*key*/, ByteView value) {
    wire::Reader reader = open_versioned_value(value, "a session delta");
    cycle_ = reader.read<Cycle>();
    while (reader.get_remaining_size() > 0) {
      const auto row_index = reader.read<std::uint32_t>();
      check_stored_value(row_index / rows_per_page <= pages_.size(),
                         "a row index of a session delta");
      get_row(row_index) = reader.read<SessionRow>();
    }
    check_stored_value(reader.is_valid(), "a session delta");
  });
}

SessionRow& SessionTable::get_row(std::size_t row_index) {
  while (row_index / rows_per_page >= pages_.size()) {
    pages_.push_back(std::make_unique<Page>());
  }
  row_count_ = std::max(row_count_, row_index + 1);
  return (*pages_[row_index / rows_per_page])[row_index % rows_per_page];
}

const SessionRow* SessionTable::find_row(UserId user) const {
  const auto& shard = index_[to_underlying(user) % index_shard_count];
  const auto match = shard.find(user);
  if (match == shard.end()) {
    return nullptr;
  }
  return &(*pages_[match->second / rows_per_page])[match->second % rows_per_page];
}

void SessionTable::prefetch_rows(std::span<const UserId> users) const {
  for (std::size_t index = 0; index < users.size() + prefetch_distance; ++index) {
    if (index < users.size()) {
      index_[to_underlying(users[index]) % index_shard_count].prefetch(users[index]);
    }
    if (index >= prefetch_distance) {
      __builtin_prefetch(find_row(users[index - prefetch_distance]));
    }
  }
}

void SessionTable::put_row(const SessionRow& row) {
  auto& shard = index_[to_underlying(row.user) % index_shard_count];
  const std::uint32_t row_index = shard.try_emplace(row.user, row_count_).first->second;
  get_row(row_index) = row;
  changed_rows_.push_back(row_index);
}

void SessionTable::persist_changes() {
  if (changed_rows_.empty()) {
    return;
  }
  cycle_.unmatched_row_count += changed_rows_.size();
  for (; cycle_.unmatched_row_count >= rows_per_page; cycle_.unmatched_row_count -= rows_per_page) {
    rewrite_next_page();
  }
  const std::uint64_t erasure_end =
      std::min(cycle_.first_needed_delta, cycle_.first_stored_delta + erasures_per_delta_max);
  for (; cycle_.first_stored_delta < erasure_end; ++cycle_.first_stored_delta) {
    store_.erase_value(encode_store_key(KeyPrefix::session_delta, cycle_.first_stored_delta));
  }

  const StoreKey key = encode_store_key(KeyPrefix::session_delta, cycle_.next_delta++);
  Bytes delta;
  delta.reserve(1 + sizeof(Cycle) +
                changed_rows_.size() * (sizeof(std::uint32_t) + sizeof(SessionRow)));
  append_values(delta, format_version, cycle_);
  for (const std::uint32_t row_index : changed_rows_) {
    append_values(delta, row_index, get_row(row_index));
  }
  store_.put_value(key, delta);
  changed_rows_.clear();
}

void SessionTable::rewrite_next_page() {
  const std::size_t page_index = cycle_.next_page++;
  const std::size_t row_count = std::min(rows_per_page, row_count_ - page_index * rows_per_page);
  Bytes value{format_version};
  append_elements(value, std::span(*pages_[page_index]).first(row_count));
  store_.put_value(encode_store_key(KeyPrefix::session_page, page_index), value);
  if (cycle_.next_page == pages_.size()) {
    cycle_.next_page = 0;
    cycle_.first_needed_delta = std::exchange(cycle_.first_delta_of_cycle, cycle_.next_delta);
  }
}

}  // namespace cedarline::directory
