#include "harness/simulator/imported_accounts.hpp"

#include <memory>
#include <thread>

#include <absl/container/flat_hash_map.h>

#include "harness/engine/model_suite.hpp"
#include "harness/workload/imported_account.hpp"

namespace cedarline::harness {

SimulatedStore import_accounts(const Workload& workload, std::size_t thread_count) {
  std::vector<std::pair<UserId, Bytes>> accounts(workload.scenario.population.accounts);
  {
    std::vector<std::jthread> workers;
    workers.reserve(thread_count);
    for (std::size_t thread_index = 0; thread_index < thread_count; ++thread_index) {
      workers.emplace_back([&, thread_index] {
        for (std::size_t user = thread_index; user < accounts.size(); user += thread_count) {
          auto [key, value] = directory::encode_imported_account(
              make_imported_account(workload.population, get_model_suite(), user));
          accounts[user] = {*directory::parse_account_key(key), std::move(value)};
        }
      });
    }
  }
  auto values = std::make_shared<const absl::flat_hash_map<UserId, Bytes>>(
      std::move_iterator(accounts.begin()), std::move_iterator(accounts.end()));
  return SimulatedStore([values](ByteView key) -> std::optional<Bytes> {
    const std::optional<UserId> user = directory::parse_account_key(key);
    const auto entry = user ? values->find(*user) : values->end();
    return entry == values->end() ? std::nullopt : std::optional(entry->second);
  });
}

}  // namespace cedarline::harness
