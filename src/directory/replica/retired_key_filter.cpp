#include "directory/replica/retired_key_filter.hpp"

#include <algorithm>

#include "directory/recovery/history.hpp"

namespace cedarline::directory {

recovery::KeyStatus describe_keys(const DirectoryKeys& keys) {
  recovery::KeyStatus status;
  status.set_network_id(derive_network_id(crypto::get_sodium_suite(), keys.root_secret));
  status.set_network_serial(keys.network_serial);
  status.set_is_outdated(keys.is_network_file_damaged);
  for (const KeyGeneration& generation : keys.generations) {
    status.add_generation_ids(generation.id);
  }
  return status;
}

bool RetiredKeyFilter::update_keys(const std::shared_ptr<const DirectoryKeys>& loaded_keys,
                                   const recovery::ClusterView& view) {
  reported_keys_.resize(view.get_replica_count());
  for (const std::uint32_t index : recovery::list_indexes(view.get_reachable_replicas())) {
    const recovery::KeyStatus& status = view.statuses[index]->store().keys();
    if (index != view.own_index && !status.generation_ids().empty() &&
        !recovery::is_foreign(status.network_id(), view.network_id)) {
      reported_keys_[index] = status;
    }
  }
  const recovery::KeyStatus& newest =
      *std::ranges::max_element(reported_keys_, {}, &recovery::KeyStatus::network_serial);
  if (loaded_keys == loaded_keys_ && newest.network_serial() == newest_status_.network_serial() &&
      std::ranges::equal(newest.generation_ids(), newest_status_.generation_ids())) {
    return false;
  }
  loaded_keys_ = loaded_keys;
  newest_status_ = newest;
  keys_ = *loaded_keys;
  status_ = describe_keys(keys_);
  if (newest.network_serial() <= keys_.network_serial) {
    return true;
  }
  const auto is_retired = [&](const KeyGeneration& generation) {
    return std::ranges::count(newest.generation_ids(), generation.id) == 0;
  };
  status_.set_is_outdated(true);
  status_.set_is_retired(is_retired(keys_.generations.front()) ||
                         std::ranges::count(status_.generation_ids(), newest.generation_ids(0)) ==
                             0);
  if (!status_.is_retired()) {
    std::erase_if(keys_.generations, is_retired);
  }
  return true;
}

}  // namespace cedarline::directory
