#include "directory/replica/origin.hpp"

#include "directory/recovery/configuration.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/store/rocks_store.hpp"

namespace cedarline::directory {

std::uint64_t load_network_id(const std::filesystem::path& key_directory) {
  return derive_network_id(crypto::get_sodium_suite(), load_key_file(key_directory).root_secret);
}

void install_origin(const DataDirectory& data_directory, const std::filesystem::path& store_path,
                    const OriginOptions& options) {
  recovery::Generation generation;
  generation.set_number(options.generation_number);
  generation.set_history_number(options.history_number);
  generation.set_network_id(options.network_id);
  generation.set_is_origin(true);
  generation.set_is_single_replica_confirmed(options.is_single_replica_confirmed);
  generation.set_may_miss_completion(options.may_miss_completion);
  generation.set_signed_history(std::string(as_string_view(options.signed_history)));
  if (options.replica_count != 0) {
    *generation.mutable_configuration() =
        recovery::make_full_configuration(options.generation_number, options.replica_count);
  }
  if (options.source_configuration) {
    *generation.mutable_source_configuration() = *options.source_configuration;
  }
  generation.set_revision_base(RocksStore(store_path).get_position().revision());
  install_directory(store_path, data_directory.get_store_path());
  write_generation(data_directory.get_log_path(), generation);
}

}  // namespace cedarline::directory
