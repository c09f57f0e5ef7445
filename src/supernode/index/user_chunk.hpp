#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "protocol/presence/record.hpp"

namespace cedarline::presence {

/// Few entries of a chunk then share a sort key.
inline constexpr int sort_key_bit_count = 10;

/// An entry that does not store its user, because its `record` does. Its chunk sets `sort_key` to
/// a monotonic function of the user, so that a search reads only about one record.
template <typename Entry>
concept HasSortKey = requires(Entry entry) { entry.sort_key; };

/// An almost full array of entries, sorted by their member `user` or by the user of their record.
template <typename Entry>
class UserChunk {
 public:
  /// The entries of one user may exceed it.
  static constexpr std::size_t size_max = 896 / sizeof(Entry);

  static constexpr auto get_user = [](const Entry& entry) -> UserId {
    if constexpr (HasSortKey<Entry>) {
      return entry.record->get_user();
    } else {
      return entry.user;
    }
  };

  std::size_t size() const { return entries_.size(); }
  std::span<const Entry> get_entries() const { return entries_; }

  /// Returns a short range that includes the result of find_entries, and reads no record.
  std::span<const Entry> find_candidates(UserId user) const {
    if constexpr (HasSortKey<Entry>) {
      return std::ranges::equal_range(
          entries_, compute_sort_key(user), {},
          [](const Entry& entry) -> std::uint16_t { return entry.sort_key; });
    } else {
      return std::ranges::equal_range(entries_, user, {}, get_user);
    }
  }
  /// An empty result is positioned where `user` would be inserted.
  std::span<const Entry> find_entries(UserId user) const {
    const std::span<const Entry> candidates = find_candidates(user);
    return HasSortKey<Entry> ? std::span(std::ranges::equal_range(candidates, user, {}, get_user))
                             : candidates;
  }
  std::size_t count_entries_below(UserId user) const {
    return find_entries(user).data() - entries_.data();
  }
  std::size_t count_entries_through(UserId user) const {
    const std::span<const Entry> entries = find_entries(user);
    return entries.data() - entries_.data() + entries.size();
  }

  /// Inserts `entry` after those of the same user.
  void insert_entry(Entry entry) {
    const std::size_t index = count_entries_through(get_user(entry));
    if (size() == entries_.capacity()) {
      const std::size_t step_count = ((size() + 1) * sizeof(Entry) - 1) / growth_size + 1;
      entries_.reserve(step_count * growth_size / sizeof(Entry));
    }
    if constexpr (HasSortKey<Entry>) {
      entry.sort_key = compute_sort_key(get_user(entry));
    }
    entries_.insert(entries_.begin() + index, std::move(entry));
  }
  void erase_entry(const Entry& entry) {
    entries_.erase(entries_.begin() + (&entry - entries_.data()));
  }
  /// Returns the number of erased entries, and releases spare capacity.
  std::size_t erase_entries_if(const auto& predicate) {
    const std::size_t erased_count = std::erase_if(entries_, predicate);
    if ((entries_.capacity() - size()) * sizeof(Entry) > growth_size) {
      entries_.shrink_to_fit();
    }
    return erased_count;
  }

  /// Removes and returns about the upper half; nothing if all entries have one user.
  std::optional<UserChunk> take_upper_half() {
    const auto middle =
        std::ranges::equal_range(entries_, get_user(entries_[size() / 2]), {}, get_user);
    const auto boundary = middle.begin() != entries_.begin() ? middle.begin() : middle.end();
    if (boundary == entries_.end()) {
      return std::nullopt;
    }
    UserChunk upper_chunk;
    upper_chunk.entries_.assign(std::make_move_iterator(boundary),
                                std::make_move_iterator(entries_.end()));
    entries_.erase(boundary, entries_.end());
    entries_.shrink_to_fit();
    update_sort_keys();
    upper_chunk.update_sort_keys();
    return upper_chunk;
  }

 private:
  /// In bytes. Half of it is unused on average.
  static constexpr std::size_t growth_size = 64;

  /// Maps the users of the chunk linearly to sort keys; those beyond either end saturate.
  struct KeyScale {
    std::uint64_t origin = 0;
    int shift = 64 - sort_key_bit_count;
  };
  struct NoKeyScale {};

  std::uint16_t compute_sort_key(UserId user) const {
    const std::uint64_t offset = std::max(to_underlying(user), scale_.origin) - scale_.origin;
    return std::min<std::uint64_t>(offset >> scale_.shift, (1U << sort_key_bit_count) - 1);
  }

  void update_sort_keys() {
    if constexpr (HasSortKey<Entry>) {
      if (entries_.empty()) {
        return;
      }
      scale_.origin = to_underlying(get_user(entries_.front()));
      const std::uint64_t range = to_underlying(get_user(entries_.back())) - scale_.origin;
      scale_.shift = static_cast<int>(std::bit_width(range >> sort_key_bit_count));
      for (Entry& entry : entries_) {
        entry.sort_key = compute_sort_key(get_user(entry));
      }
    }
  }

  std::vector<Entry> entries_;
  [[no_unique_address]] std::conditional_t<HasSortKey<Entry>, KeyScale, NoKeyScale> scale_;
};

}  // namespace cedarline::presence
