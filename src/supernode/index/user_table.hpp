#pragma once

#include <algorithm>
#include <vector>

#include "base/prefetch.hpp"
#include "supernode/index/group.hpp"

namespace cedarline::presence {

/// Entries sorted by their member `user`, in arrays that are kept almost full. A B-tree or a hash
/// table of such small entries takes half as much memory again. Several entries may have the same
/// user. Any insertion or erasure invalidates all pointers and spans.
template <typename Entry>
class UserTable {
 public:
  std::size_t size() const { return size_; }

  std::span<const Entry> find_entries(UserId user) const {
    return find_in_chunk(chunks_[find_chunk(user)], user);
  }
  const Entry* find_entry(UserId user) const {
    const std::span<const Entry> entries = find_entries(user);
    return entries.empty() ? nullptr : entries.data();
  }
  Entry* find_entry(UserId user) {
    return const_cast<Entry*>(std::as_const(*this).find_entry(user));
  }

  /// Inserts `entry` after those of the same user.
  void insert_entry(Entry entry) {
    const std::size_t index = find_chunk(entry.user);
    Chunk& chunk = chunks_[index];
    if (chunk.size() == chunk.capacity()) {
      const std::size_t step_count = ((chunk.size() + 1) * sizeof(Entry) - 1) / growth_size + 1;
      chunk.reserve(step_count * growth_size / sizeof(Entry));
    }
    const auto position = std::ranges::upper_bound(chunk, get_user(entry), {}, get_user);
    chunk.insert(position, std::move(entry));
    ++size_;
    if (chunk.size() > chunk_size_max) {
      split_chunk(index);
    }
  }

  /// Erases the first entry of `user` that satisfies `predicate`. Returns whether there was one.
  template <typename Predicate>
  bool erase_entry(UserId user, Predicate predicate) {
    const auto index = static_cast<std::ptrdiff_t>(find_chunk(user));
    Chunk& chunk = chunks_[index];
    for (const Entry& entry : find_in_chunk(chunk, user)) {
      if (predicate(entry)) {
        chunk.erase(chunk.begin() + (&entry - chunk.data()));
        --size_;
        if (chunk.empty() && index > 0) {
          chunks_.erase(chunks_.begin() + index);
          first_users_.erase(first_users_.begin() + index);
        }
        return true;
      }
    }
    return false;
  }
  bool erase_entry(UserId user) {
    return erase_entry(user, [](const Entry&) { return true; });
  }

  /// Calls `predicate` once for each entry in order; it may modify all but the user. This also
  /// releases the memory of earlier erasures.
  template <typename Predicate>
  void erase_entries_if(Predicate predicate) {
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < chunks_.size(); ++index) {
      Chunk chunk = std::move(chunks_[index]);
      size_ -= std::erase_if(chunk, predicate);
      if (kept_count > 0 &&
          (chunk.empty() || chunks_[kept_count - 1].size() + chunk.size() <= chunk_size_max / 2)) {
        std::ranges::move(chunk, std::back_inserter(chunks_[kept_count - 1]));
        continue;
      }
      if ((chunk.capacity() - chunk.size()) * sizeof(Entry) > growth_size) {
        chunk.shrink_to_fit();
      }
      first_users_[kept_count] = first_users_[index];
      chunks_[kept_count++] = std::move(chunk);
    }
    chunks_.resize(kept_count);
    first_users_.resize(kept_count);
  }

  /// Visits the entries from `first_user` in order, until `visitor` returns false.
  template <typename Visitor>
  void visit_entries(UserId first_user, Visitor visitor) const {
    for (std::size_t index = find_chunk(first_user); index < chunks_.size(); ++index) {
      for (const Entry& entry : chunks_[index]) {
        if (get_user(entry) >= first_user && !visitor(entry)) {
          return;
        }
      }
    }
  }

  /// Takes time in proportion to the entries outside `group`.
  std::size_t count_entries(Group group) const {
    const UserId first{group.get_first()};
    const UserId last{group.get_last()};
    std::size_t count = size_;
    for (const Chunk& chunk : std::span(chunks_).first(find_chunk(first))) {
      count -= chunk.size();
    }
    for (const Chunk& chunk : std::span(chunks_).subspan(find_chunk(last) + 1)) {
      count -= chunk.size();
    }
    const Chunk& first_chunk = chunks_[find_chunk(first)];
    const Chunk& last_chunk = chunks_[find_chunk(last)];
    return count -
           (std::ranges::lower_bound(first_chunk, first, {}, get_user) - first_chunk.begin()) -
           (last_chunk.end() - std::ranges::upper_bound(last_chunk, last, {}, get_user));
  }

  /// Returns the distinct users of `group`, in order.
  std::vector<UserId> list_users(Group group) const {
    std::vector<UserId> users;
    visit_entries(UserId{group.get_first()}, [&](const Entry& entry) {
      const UserId user = entry.user;
      const bool is_in_group = group.contains(get_position(user));
      if (is_in_group && (users.empty() || users.back() != user)) {
        users.push_back(user);
      }
      return is_in_group;
    });
    return users;
  }

 private:
  using Chunk = std::vector<Entry>;

  /// Few enough cache lines that all load at once. The entries of one user may exceed it.
  static constexpr std::size_t chunk_size_max = 14 * cache_line_size / sizeof(Entry);
  /// In bytes: the distance between allocators' size classes at the size of a chunk.
  static constexpr std::size_t growth_size = 128;
  static constexpr auto get_user = [](const Entry& entry) -> UserId { return entry.user; };

  static std::span<const Entry> find_in_chunk(const Chunk& chunk, UserId user) {
    for (std::size_t index = 0; index < std::min(chunk.size(), chunk_size_max);
         index += cache_line_size / sizeof(Entry)) {
      __builtin_prefetch(&chunk[index]);
    }
    return std::ranges::equal_range(chunk, user, {}, get_user);
  }

  std::size_t find_chunk(UserId user) const {
    return std::ranges::upper_bound(first_users_, user) - first_users_.begin() - 1;
  }

  void split_chunk(std::size_t index) {
    Chunk& chunk = chunks_[index];
    const auto middle =
        std::ranges::equal_range(chunk, get_user(chunk[chunk.size() / 2]), {}, get_user);
    const auto boundary = middle.begin() != chunk.begin() ? middle.begin() : middle.end();
    if (boundary == chunk.end()) {
      return;
    }
    Chunk upper_chunk(std::make_move_iterator(boundary), std::make_move_iterator(chunk.end()));
    chunk.erase(boundary, chunk.end());
    chunk.shrink_to_fit();
    const auto offset = static_cast<std::ptrdiff_t>(index + 1);
    first_users_.insert(first_users_.begin() + offset, get_user(upper_chunk.front()));
    chunks_.insert(chunks_.begin() + offset, std::move(upper_chunk));
  }

  /// Chunk i holds the users from first_users_[i] to just below first_users_[i + 1].
  std::vector<UserId> first_users_ = {UserId{}};
  std::vector<Chunk> chunks_ = std::vector<Chunk>(1);
  std::size_t size_ = 0;
};

}  // namespace cedarline::presence
