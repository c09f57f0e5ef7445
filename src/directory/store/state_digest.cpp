#include "directory/store/state_digest.hpp"

#include "base/random.hpp"
#include "directory/core/storage.hpp"
#include "directory/disk/checksum.hpp"

namespace cedarline::directory {
namespace {

/// The values of KeyPrefix under which a replica keeps its own soft state.
constexpr std::string_view local_key_prefixes = "cpu";

}  // namespace

bool is_replicated_key(std::string_view key) {
  // These are commit_record_key and queue_bound_key.
  const bool is_internal = key.empty() || (key.size() == 1 && key.front() == queue_key_prefix);
  return !is_internal && local_key_prefixes.find(key.front()) == std::string_view::npos;
}

std::uint64_t hash_stored_pair(std::string_view key, std::string_view value) {
  return hash_integers(compute_crc64(key), compute_crc64(value));
}

}  // namespace cedarline::directory
