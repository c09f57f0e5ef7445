#include "directory/replica/retired_key_filter.hpp"

#include <algorithm>

namespace cedarline::directory {

bool RetiredKeyFilter::update_keys(const std::shared_ptr<const DirectoryKeys>& loaded_keys,
                                   const recovery::ClusterView& view) {
  bool has_changed = std::exchange(loaded_keys_, loaded_keys) != loaded_keys;
  for (const auto& status : view.statuses) {
    if (status && status->store().keys().network_serial() > newest_status_.network_serial()) {
      newest_status_ = status->store().keys();
      has_changed = true;
    }
  }
  if (!has_changed) {
    return false;
  }
  keys_ = *loaded_keys;
  status_.Clear();
  status_.set_network_serial(keys_.network_serial);
  for (const KeyGeneration& generation : keys_.generations) {
    status_.add_generation_ids(generation.id);
  }
  const auto is_retired = [&](const KeyGeneration& generation) {
    return newest_status_.network_serial() > keys_.network_serial &&
           std::ranges::count(newest_status_.generation_ids(), generation.id) == 0;
  };
  status_.set_is_retired(is_retired(keys_.generations.front()));
  if (!status_.is_retired()) {
    std::erase_if(keys_.generations, is_retired);
  }
  return true;
}

}  // namespace cedarline::directory
