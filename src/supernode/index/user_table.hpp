#pragma once

#include "supernode/index/group.hpp"
#include "supernode/index/user_chunk.hpp"

namespace cedarline::presence {

/// Grows a full vector by an eighth. Doubling would leave a quarter of the memory unused.
template <typename Element>
void reserve_next_element(std::vector<Element>& elements) {
  if (elements.size() == elements.capacity()) {
    elements.reserve(elements.size() * 9 / 8 + 1);
  }
}

/// Entries sorted by user, in chunks. A B-tree or a hash table of such small entries takes half as
/// much memory again. Several entries may have the same user. Any insertion or erasure invalidates
/// all pointers and spans.
template <typename Entry>
class UserTable {
 public:
  std::size_t size() const { return size_; }

  std::span<const Entry> find_entries(UserId user) const {
    return chunks_[find_chunk(user)].find_entries(user);
  }
  const Entry* find_entry(UserId user) const {
    const std::span<const Entry> entries = find_entries(user);
    return entries.empty() ? nullptr : entries.data();
  }
  /// The caller may modify all but the user and the sort key.
  Entry* find_entry(UserId user) {
    return const_cast<Entry*>(std::as_const(*this).find_entry(user));
  }

  /// Inserts `entry` after those of the same user.
  void insert_entry(Entry entry) {
    const std::size_t index = find_chunk(Chunk::get_user(entry));
    chunks_[index].insert_entry(std::move(entry));
    ++size_;
    if (chunks_[index].size() > Chunk::size_max) {
      split_chunk(index);
    }
  }

  /// Inserts `entry`, or replaces that of its user. Returns the replaced entry, or a default one.
  Entry store_entry(Entry entry)
    requires HasSortKey<Entry>
  {
    if (Entry* held = find_entry(Chunk::get_user(entry))) {
      entry.sort_key = held->sort_key;
      return std::exchange(*held, std::move(entry));
    }
    insert_entry(std::move(entry));
    return {};
  }

  /// Erases the first entry of `user` that satisfies `predicate`. Returns whether there was one.
  template <typename Predicate>
  bool erase_entry(UserId user, Predicate predicate) {
    const std::size_t index = find_chunk(user);
    Chunk& chunk = chunks_[index];
    for (const Entry& entry : chunk.find_entries(user)) {
      if (predicate(entry)) {
        chunk.erase_entry(entry);
        --size_;
        erase_chunk_if_empty(index);
        return true;
      }
    }
    return false;
  }
  bool erase_entry(UserId user) {
    return erase_entry(user, [](const Entry&) { return true; });
  }

  /// Calls `predicate` once for each entry of the chunks that overlap `range`, in order; it may
  /// modify all but the user and the sort key. This also releases the memory of earlier erasures.
  template <typename Predicate>
  void erase_entries_if(Range range, Predicate predicate) {
    for (std::size_t index = find_chunk(UserId{range.first});
         index < chunks_.size() && first_users_[index] <= UserId{range.last};) {
      size_ -= chunks_[index].erase_entries_if(predicate);
      index += erase_chunk_if_empty(index) ? 0 : 1;
    }
  }

  /// Visits the entries of `range` in order, until `visitor` returns false for one. Returns the
  /// last position before that entry, or else of the range.
  template <typename Visitor>
  Position visit_entries(Range range, Visitor visitor) const {
    const auto chunks = std::span(chunks_).subspan(find_chunk(UserId{range.first}));
    std::size_t skipped_count = chunks.front().count_entries_below(UserId{range.first});
    for (const Chunk& chunk : chunks) {
      for (const Entry& entry : chunk.get_entries().subspan(std::exchange(skipped_count, 0))) {
        const Position position = get_position(Chunk::get_user(entry));
        if (position > range.last || !visitor(entry)) {
          return std::min(position - 1, range.last);
        }
      }
    }
    return range.last;
  }

  /// Returns the distinct users of `range`, in order.
  std::vector<UserId> list_users(Range range) const {
    std::vector<UserId> users;
    visit_entries(range, [&](const Entry& entry) {
      if (const UserId user = Chunk::get_user(entry); users.empty() || users.back() != user) {
        users.push_back(user);
      }
      return true;
    });
    return users;
  }

 private:
  using Chunk = UserChunk<Entry>;

  std::size_t find_chunk(UserId user) const {
    return std::ranges::upper_bound(first_users_, user) - first_users_.begin() - 1;
  }

  bool erase_chunk_if_empty(std::size_t index) {
    if (index == 0 || chunks_[index].size() > 0) {
      return false;
    }
    chunks_.erase(chunks_.begin() + static_cast<std::ptrdiff_t>(index));
    first_users_.erase(first_users_.begin() + static_cast<std::ptrdiff_t>(index));
    return true;
  }

  void split_chunk(std::size_t index) {
    std::optional<Chunk> upper_chunk = chunks_[index].take_upper_half();
    if (!upper_chunk) {
      return;
    }
    reserve_next_element(chunks_);
    reserve_next_element(first_users_);
    const auto offset = static_cast<std::ptrdiff_t>(index + 1);
    first_users_.insert(first_users_.begin() + offset,
                        Chunk::get_user(upper_chunk->get_entries().front()));
    chunks_.insert(chunks_.begin() + offset, std::move(*upper_chunk));
  }

  /// Chunk i holds the users from first_users_[i] to just below first_users_[i + 1].
  std::vector<UserId> first_users_ = {UserId{}};
  std::vector<Chunk> chunks_ = std::vector<Chunk>(1);
  std::size_t size_ = 0;
};

}  // namespace cedarline::presence
