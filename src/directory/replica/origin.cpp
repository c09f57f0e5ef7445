#include "directory/replica/origin.hpp"

#include "directory/store/rocks_store.hpp"

namespace cedarline::directory {

void install_origin(const DataDirectory& data_directory, const std::filesystem::path& store_path,
                    std::uint64_t generation_number) {
  recovery::Generation generation;
  generation.set_number(generation_number);
  generation.set_is_origin(true);
  generation.set_revision_base(RocksStore(store_path).get_position().revision());
  install_directory(store_path, data_directory.get_store_path());
  write_generation(data_directory.get_log_path(), generation);
}

}  // namespace cedarline::directory
