#include "migration/directory/copy_mark.hpp"

namespace cedarline::migration {

void convert_copy_mark(const std::filesystem::path& store_path, directory::RocksStore& store) {
  const std::filesystem::path mark_path = store_path / "unconfirmed-copy";
  if (std::filesystem::exists(mark_path)) {
    store.mark_as_copy();
    store.sync_position();
    std::filesystem::remove(mark_path);
  }
}

}  // namespace cedarline::migration
