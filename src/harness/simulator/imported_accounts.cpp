#include "harness/simulator/imported_accounts.hpp"

#include <cmath>
#include <memory>

#include <absl/container/flat_hash_set.h>

#include "base/prefetch.hpp"
#include "crypto/user_name.hpp"
#include "directory/core/account.hpp"
#include "directory/core/account_import.hpp"
#include "harness/engine/model_suite.hpp"
#include "harness/engine/round_scheduler.hpp"
#include "harness/workload/observed_uptimes.hpp"

namespace cedarline::harness {
namespace {

constexpr UserIndex users_per_chunk = 4096;

/// Returns an index that `id` rarely precedes in a sorted list, since ids are uniform.
std::size_t estimate_lowest_index(std::size_t list_size, UserId id) {
  const auto size = static_cast<double>(list_size);
  const double mean = size * static_cast<double>(to_underlying(id)) * 0x1p-64;
  return static_cast<std::size_t>(std::max(mean - std::sqrt(size), 0.0));
}

/// Stores the contact lists of users with a device, which are slow to generate, and builds the rest
/// of an account on each read.
class ImportedAccounts final : public directory::SummaryIndex {
 public:
  ImportedAccounts(const Workload& workload, std::size_t thread_count)
      : population_(workload.population),
        ids_(workload.scenario.population.accounts),
        chunks_((ids_.size() + users_per_chunk - 1) / users_per_chunk),
        users_(0, IdHash{{ids_}}, IdEquality{{ids_}}) {
    for (const auto step :
         {&ImportedAccounts::derive_ids, &ImportedAccounts::store_lists,
          &ImportedAccounts::mark_mutual_contacts, &ImportedAccounts::erase_lists_without_device}) {
      run_tasks(thread_count, chunks_.size(), [&](std::size_t chunk_index) {
        const std::size_t first = chunk_index * users_per_chunk;
        (this->*step)(first, std::min(first + users_per_chunk, ids_.size()));
      });
    }
    users_.reserve(ids_.size());
    for (UserIndex user = 0; user < ids_.size(); ++user) {
      users_.insert(user);
    }
  }

  std::optional<Bytes> get_value(ByteView key) const {
    const std::optional<UserId> id = directory::parse_account_key(key);
    const auto user = id ? users_.find(*id) : users_.end();
    if (user == users_.end()) {
      return std::nullopt;
    }
    directory::Account account{.name = format_user_name(*user),
                               .display_name = display_name_,
                               .contacts = list_contact_ids(*user)};
    if (population_.has_device(*user)) {
      account.password_verifier = directory::derive_password_verifier(
          get_model_suite(), account.name, format_password(*user), cheap_password_cost);
    }
    return directory::encode_account(account);
  }

  void fill_summaries(UserId reader_id, std::span<directory::ListPage::Entry> entries) override {
    const auto reader = users_.find(reader_id);
    if (reader == users_.end()) {
      return;
    }
    const Chunk& chunk = chunks_[*reader / users_per_chunk];
    const std::span list = get_list(*reader);
    for (auto& [id, summary] : entries) {
      // The caller has just read the reader's account, so these ids are in the cache.
      const auto contact =
          std::ranges::lower_bound(list, id, {}, [&](UserIndex user) { return ids_[user]; });
      if (contact != list.end() && ids_[*contact] == id) {
        summary = summarize_account(*contact, chunk.is_mutual[&*contact - chunk.contacts.data()]);
      } else if (const auto user = users_.find(id); user != users_.end()) {
        summary = summarize_account(*user,
                                    std::ranges::binary_search(list_contact_ids(*user), reader_id));
      }
    }
  }

 private:
  struct Chunk {
    void append_list(std::span<const UserIndex> list) {
      contacts.insert(contacts.end(), list.begin(), list.end());
      offsets.push_back(contacts.size());
    }
    void release_capacity() {
      offsets.shrink_to_fit();
      contacts.shrink_to_fit();
      is_mutual.shrink_to_fit();
    }

    /// In `contacts`: where each user's list starts, and the last one ends.
    std::vector<std::uint32_t> offsets{0};
    /// Each list is in order of id.
    std::vector<UserIndex> contacts;
    /// For each of `contacts` in the list of a user with a device: whether it lists that user.
    std::vector<bool> is_mutual;
  };

  /// Lets a set of user indices be searched by id.
  struct IdProjection {
    using is_transparent = void;
    UserId get_id(UserIndex user) const { return ids[user]; }
    static UserId get_id(UserId id) { return id; }

    std::span<const UserId> ids;
  };
  struct IdHash : IdProjection {
    std::size_t operator()(auto user) const { return to_underlying(get_id(user)); }
  };
  struct IdEquality : IdProjection {
    bool operator()(auto first, auto second) const { return get_id(first) == get_id(second); }
  };

  void derive_ids(UserIndex first, UserIndex end) {
    for (UserIndex user = first; user < end; ++user) {
      ids_[user] = crypto::derive_user_id(format_user_name(user));
    }
  }

  /// No reply can depend on a contact between two users without a device, so it is left out.
  std::vector<UserIndex> generate_list(UserIndex user) const {
    std::vector<UserIndex> list = population_.get_contact_graph().list_contacts(user);
    if (!population_.has_device(user)) {
      std::erase_if(list, [&](UserIndex contact) { return !population_.has_device(contact); });
    }
    for (const UserIndex contact : list) {
      prefetch_object(&ids_[contact]);
    }
    std::ranges::sort(list, {}, [&](UserIndex contact) { return ids_[contact]; });
    return list;
  }

  void store_lists(UserIndex first, UserIndex end) {
    Chunk& chunk = chunks_[first / users_per_chunk];
    for (UserIndex user = first; user < end; ++user) {
      chunk.append_list(generate_list(user));
    }
    chunk.release_capacity();
  }

  void mark_mutual_contacts(UserIndex first, UserIndex end) {
    for (UserIndex user = first; user < end; ++user) {
      if (population_.has_device(user)) {
        mark_list(user);
      }
    }
  }

  // Each loop starts the cache misses of all contacts, and the next one uses their results.
  void mark_list(UserIndex user) {
    PrefetchBatch batch;
    for (const UserIndex contact : get_list(user)) {
      batch.add_object(&chunks_[contact / users_per_chunk].offsets[contact % users_per_chunk]);
    }
    batch.issue_prefetches();
    for (const UserIndex contact : get_list(user)) {
      const std::span list = get_list(contact);
      batch.add_bytes(list.data() + estimate_lowest_index(list.size(), ids_[user]),
                      cache_line_size);
    }
    batch.issue_prefetches();
    for (const UserIndex contact : get_list(user)) {
      const std::span list = get_list(contact);
      const auto start = list.subspan(estimate_lowest_index(list.size(), ids_[user])).begin();
      chunks_[user / users_per_chunk].is_mutual.push_back(
          std::find(start, list.end(), user) != list.end() ||
          std::find(list.begin(), start, user) != start);
    }
  }

  void erase_lists_without_device(UserIndex first, UserIndex end) {
    Chunk& chunk = chunks_[first / users_per_chunk];
    Chunk remainder{.is_mutual = std::move(chunk.is_mutual)};
    for (UserIndex user = first; user < end; ++user) {
      remainder.append_list(population_.has_device(user) ? get_list(user)
                                                         : std::span<const UserIndex>());
    }
    remainder.release_capacity();
    chunk = std::move(remainder);
  }

  static directory::AccountSummary summarize_account(UserIndex user, bool grants_access) {
    auto summary = directory::Account{.name = format_user_name(user)}.summarize_for({});
    summary.grants_access = grants_access;
    return summary;
  }

  std::vector<UserId> list_contact_ids(UserIndex user) const {
    return population_.has_device(user) ? convert_to_ids(get_list(user))
                                        : convert_to_ids(generate_list(user));
  }

  std::vector<UserId> convert_to_ids(std::span<const UserIndex> users) const {
    std::vector<UserId> ids(users.size());
    std::ranges::transform(users, ids.begin(), [&](UserIndex user) { return ids_[user]; });
    return ids;
  }

  std::span<const UserIndex> get_list(UserIndex user) const {
    const Chunk& chunk = chunks_[user / users_per_chunk];
    return {chunk.contacts.begin() + chunk.offsets[user % users_per_chunk],
            chunk.contacts.begin() + chunk.offsets[user % users_per_chunk + 1]};
  }

  const Population& population_;
  std::string display_name_ = format_display_name();
  /// By user index.
  std::vector<UserId> ids_;
  std::vector<Chunk> chunks_;
  absl::flat_hash_set<UserIndex, IdHash, IdEquality> users_;
};

}  // namespace

SimulatedStore import_accounts(const Workload& workload, std::size_t thread_count) {
  const auto accounts = std::make_shared<ImportedAccounts>(workload, thread_count);
  SimulatedStore store([accounts](ByteView key) { return accounts->get_value(key); }, accounts);
  store_observed_uptimes(workload, store);
  store.write_checkpoint();
  return store;
}

}  // namespace cedarline::harness
