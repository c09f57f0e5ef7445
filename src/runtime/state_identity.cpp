#include "runtime/state_identity.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "runtime/files.hpp"
#include "wire/codec.hpp"

namespace cedarline::runtime {
namespace {

std::uint64_t hash_text(const std::string& text) {
  const crypto::Digest digest = crypto::get_sodium_suite().compute_hash(as_byte_view(text));
  return wire::Reader(digest).read<std::uint64_t>();
}

}  // namespace

overlay::StateIdentity read_state_identity(const std::filesystem::path& directory) {
  struct statx status{};
  if (statx(AT_FDCWD, directory.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw_system_error("cannot read the inode of " + directory.string());
  }
  // A file system reuses the inode of a deleted directory.
  const statx_timestamp birth_time =
      (status.stx_mask & STATX_BTIME) != 0 ? status.stx_btime : statx_timestamp{};
  const std::uint64_t machine = hash_text(read_file("/etc/machine-id").value_or(""));
  return {
      .location = hash_integers(machine, hash_text(std::filesystem::canonical(directory))),
      .instance = hash_integers(machine, status.stx_ino, birth_time.tv_sec, birth_time.tv_nsec)};
}

}  // namespace cedarline::runtime
