#include "runtime/file_state_store.hpp"

#include <algorithm>

namespace cedarline::runtime {
namespace {

constexpr auto file_names = std::to_array<std::string_view>(
    {"session", "contacts", "presence", "supernode-cache", "uptime-history"});
static_assert(file_names.size() == overlay::state_key_count);

/// A file is the record, which starts with its own format version, and then the record's digest.
constexpr std::size_t digest_size = std::tuple_size_v<crypto::Digest>;

crypto::Digest compute_digest(ByteView record) {
  return crypto::get_sodium_suite().compute_hash(record);
}

}  // namespace

FileStateStore::FileStateStore(const std::filesystem::path& directory, WarningCallback on_warning)
    : directory_(std::filesystem::absolute(directory)),
      lock_(directory),
      on_warning_(std::move(on_warning)) {}

std::optional<Bytes> FileStateStore::load_record(overlay::StateKey key) {
  const std::filesystem::path path = directory_ / file_names[to_underlying(key)];
  const auto contents = read_file(path);
  if (!contents) {
    return std::nullopt;
  }
  const ByteView bytes = as_byte_view(*contents);
  const ByteView record = bytes.first(bytes.size() - std::min(bytes.size(), digest_size));
  if (!std::ranges::equal(compute_digest(record), bytes.subspan(record.size()))) {
    if (key == overlay::StateKey::session && on_warning_) {
      on_warning_(path.string() + " is corrupt, so the session cannot be resumed; sign in again");
    }
    return std::nullopt;
  }
  return to_bytes(record);
}

bool FileStateStore::store_record(overlay::StateKey key, ByteView record) {
  std::string contents(as_string_view(record));
  contents += as_string_view(compute_digest(record));
  try {
    write_file_atomically(
        directory_ / file_names[to_underlying(key)], contents,
        {.is_durable = key == overlay::StateKey::session || key == overlay::StateKey::presence});
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace cedarline::runtime
