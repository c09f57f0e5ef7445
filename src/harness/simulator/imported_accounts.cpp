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

namespace cedarline::harness {
namespace {

constexpr UserIndex users_per_chunk = 4096;

/// Returns an index that `id` rarely precedes in a sorted list, since ids are uniform.
std::size_t estimate_lowest_index(std::size_t list_size, UserId id) {
  const auto size = static_cast<double>(list_size);
  const double mean = size * static_cast<double>(to_underlying(id)) * 0x1p-64;
  return static_cast<std::size_t>(std::max(mean - std::sqrt(size), 0.0));
}

/// Stores the contact lists, which are slow to generate, and builds the rest of an account on each
/// read.
class ImportedAccounts final : public directory::SummaryIndex {
 public:
  ImportedAccounts(const Workload& workload, std::size_t thread_count)
      : population_(workload.population),
        ids_(workload.scenario.population.accounts),
        chunks_((ids_.size() + users_per_chunk - 1) / users_per_chunk),
        users_(0, IdHash{{ids_}}, IdEquality{{ids_}}) {
    for (const auto step : {&ImportedAccounts::derive_ids, &ImportedAccounts::generate_lists}) {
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
                               .contacts = convert_to_ids(get_list(*user))};
    if (population_.has_device(*user)) {
      account.password_verifier = directory::derive_password_verifier(
          get_model_suite(), account.name, format_password(*user), cheap_password_cost);
    }
    return directory::encode_account(account);
  }

  // Each loop starts the cache misses of all entries, and the next one uses their results.
  void fill_summaries(UserId reader_id, std::span<directory::ListPage::Entry> entries) override {
    const auto reader = users_.find(reader_id);
    if (reader == users_.end()) {
      return;
    }
    for (const auto& entry : entries) {
      users_.prefetch(entry.user);
    }
    std::vector<std::pair<UserIndex, directory::AccountSummary*>> summaries;
    summaries.reserve(entries.size());
    PrefetchBatch batch;
    for (auto& entry : entries) {
      if (const auto user = users_.find(entry.user); user != users_.end()) {
        batch.add_object(&chunks_[*user / users_per_chunk].offsets[*user % users_per_chunk]);
        summaries.emplace_back(*user, &entry.summary.emplace());
      }
    }
    batch.issue_prefetches();
    for (const auto& [user, summary] : summaries) {
      const std::span list = get_list(user);
      batch.add_bytes(list.data() + estimate_lowest_index(list.size(), reader_id), cache_line_size);
      *summary = directory::Account{.name = format_user_name(user)}.summarize_for(reader_id);
    }
    batch.issue_prefetches();
    for (const auto& [user, summary] : summaries) {
      const std::span list = get_list(user);
      const auto start = list.subspan(estimate_lowest_index(list.size(), reader_id)).begin();
      summary->grants_access = std::find(start, list.end(), *reader) != list.end() ||
                               std::find(list.begin(), start, *reader) != start;
    }
  }

 private:
  struct Chunk {
    /// In `contacts`: where each user's list starts, and the last one ends.
    std::vector<std::uint32_t> offsets{0};
    /// Each list is in order of id.
    std::vector<UserIndex> contacts;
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

  void generate_lists(UserIndex first, UserIndex end) {
    Chunk& chunk = chunks_[first / users_per_chunk];
    for (UserIndex user = first; user < end; ++user) {
      std::vector<UserIndex> list = population_.get_contact_graph().list_contacts(user);
      if (!population_.has_device(user)) {
        std::erase_if(list, [&](UserIndex contact) { return !population_.has_device(contact); });
      }
      for (const UserIndex contact : list) {
        prefetch_object(&ids_[contact]);
      }
      std::ranges::sort(list, {}, [&](UserIndex contact) { return ids_[contact]; });
      chunk.contacts.insert(chunk.contacts.end(), list.begin(), list.end());
      chunk.offsets.push_back(chunk.contacts.size());
    }
    chunk.offsets.shrink_to_fit();
    chunk.contacts.shrink_to_fit();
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
  return SimulatedStore([accounts](ByteView key) { return accounts->get_value(key); }, accounts);
}

}  // namespace cedarline::harness
