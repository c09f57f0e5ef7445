#pragma once

#include "supernode/index/group.hpp"
#include "supernode/index/user_chunk.hpp"

namespace cedarline::presence {

/// Entries sorted by user, in chunks. A B-tree or a hash table of such small entries takes half as
/// much memory again. Several entries may have the same user. Any insertion or erasure invalidates
/// all pointers and spans.
template <typename Entry>
class UserTable {
 public:
  std::size_t size() const { return size_; }

  /// Loads the entries of `users`, and their records, with overlapping cache misses.
  void prefetch_entries(std::span<const UserId> users) const {
    if (users.size() < 2) {
      return;
    }
    PrefetchBatch batch;
    std::vector<const Chunk*> chunks(users.size());
    for (std::size_t index = 0; index < users.size(); ++index) {
      chunks[index] = &chunks_[find_chunk(users[index])];
      batch.add_object(chunks[index]);
    }
    batch.issue_prefetches();
    for (const Chunk* chunk : chunks) {
      batch.add_elements(chunk->get_entries());
    }
    if constexpr (HasSortKey<Entry>) {
      batch.issue_prefetches();
      for (std::size_t index = 0; index < users.size(); ++index) {
        for (const Entry& entry : chunks[index]->find_candidates(users[index])) {
          batch.add_object(&entry.record->version);
          batch.add_object(&entry.record->ticket.claims.user);
        }
      }
    }
  }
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
    const auto index = static_cast<std::ptrdiff_t>(find_chunk(user));
    Chunk& chunk = chunks_[index];
    for (const Entry& entry : chunk.find_entries(user)) {
      if (predicate(entry)) {
        chunk.erase_entry(entry);
        --size_;
        if (chunk.size() == 0 && index > 0) {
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

  /// Calls `predicate` once for each entry in order; it may modify all but the user and the sort
  /// key. This also releases the memory of earlier erasures.
  template <typename Predicate>
  void erase_entries_if(Predicate predicate) {
    std::size_t kept_count = 0;
    for (std::size_t index = 0; index < chunks_.size(); ++index) {
      Chunk chunk = std::move(chunks_[index]);
      size_ -= chunk.erase_entries_if(predicate);
      if (kept_count > 0 && (chunk.size() == 0 || chunks_[kept_count - 1].size() + chunk.size() <=
                                                      Chunk::size_max / 2)) {
        chunks_[kept_count - 1].append_chunk(std::move(chunk));
        continue;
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
    const auto chunks = std::span(chunks_).subspan(find_chunk(first_user));
    std::size_t skipped_count = chunks.front().count_entries_below(first_user);
    for (const Chunk& chunk : chunks) {
      for (const Entry& entry : chunk.get_entries().subspan(std::exchange(skipped_count, 0))) {
        if (!visitor(entry)) {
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
    for (const Chunk& chunk : std::span(chunks_).subspan(find_chunk(last))) {
      count -= chunk.size();
    }
    return count + chunks_[find_chunk(last)].count_entries_through(last) -
           chunks_[find_chunk(first)].count_entries_below(first);
  }

  /// Returns the distinct users of `group`, in order.
  std::vector<UserId> list_users(Group group) const {
    std::vector<UserId> users;
    visit_entries(UserId{group.get_first()}, [&](const Entry& entry) {
      const UserId user = Chunk::get_user(entry);
      const bool is_in_group = group.contains(get_position(user));
      if (is_in_group && (users.empty() || users.back() != user)) {
        users.push_back(user);
      }
      return is_in_group;
    });
    return users;
  }

 private:
  using Chunk = UserChunk<Entry>;

  std::size_t find_chunk(UserId user) const {
    return std::ranges::upper_bound(first_users_, user) - first_users_.begin() - 1;
  }

  void split_chunk(std::size_t index) {
    std::optional<Chunk> upper_chunk = chunks_[index].take_upper_half();
    if (!upper_chunk) {
      return;
    }
    // Doubling would leave a quarter of the memory unused.
    if (chunks_.size() == chunks_.capacity()) {
      chunks_.reserve(chunks_.size() * 9 / 8 + 1);
      first_users_.reserve(chunks_.capacity());
    }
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
