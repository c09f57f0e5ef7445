#include "directory/etcd/seed.hpp"

#include <sodium.h>

#include <fstream>

#include <fmt/format.h>

#include "directory/etcd/damaged_log_error.hpp"
#include "directory/etcd/log_reader.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t hash_block_size = std::size_t{64} * 1024;

static_assert(first_write_revision == empty_revision + 1);

void append_sha256(std::fstream& file) {
  crypto_hash_sha256_state state;
  crypto_hash_sha256_init(&state);
  std::string block(hash_block_size, '\0');
  for (file.seekg(0); file;) {
    file.read(block.data(), std::ssize(block));
    crypto_hash_sha256_update(&state, as_byte_view(block).data(), file.gcount());
  }
  if (file.eof()) {
    file.clear();
  }
  ByteArray<crypto_hash_sha256_BYTES> hash;
  crypto_hash_sha256_final(&state, hash.data());
  file.seekp(0, std::ios::end) << as_string_view(hash);
}

}  // namespace

std::uint64_t build_seed(const fs::path& seed_file, const SeedOptions& options) {
  std::fstream file(seed_file, std::ios::binary | std::ios::in | std::ios::out | std::ios::trunc);
  const auto check_file = [&] {
    if (!file) {
      runtime::throw_system_error(seed_file.string());
    }
  };
  DatabaseWriter writer(file);
  check_file();
  std::uint64_t last_revision = empty_revision;
  const auto add_record = [&](const LogRecord& record) {
    writer.add_record(record);
    check_file();
    last_revision = record.revision;
  };
  if (options.data_directory) {
    check_log(read_log(*options.data_directory, {.visit_record = add_record}).has_value(),
              "etcd's files are missing");
  }
  if (options.loss_time) {
    writer.add_record(
        {.revision = last_revision + 1, .value = encode_loss_marker(*options.loss_time)});
  }
  writer.finish_file();
  append_sha256(file);
  file.flush();
  check_file();
  return last_revision;
}

void restore_seed(const Host& host, const fs::path& seed_file, const fs::path& output_directory,
                  std::uint64_t generation_id, std::span<const recovery::MemberAddress> voters) {
  std::vector<std::string> command = make_identity_flags({host.get_replica_index(), 0}, voters);
  command.insert(command.begin(), {"etcdctl", "snapshot", "restore", seed_file.string(),
                                   "--data-dir=" + output_directory.string(),
                                   fmt::format("--initial-cluster-token={:x}", generation_id)});
  if (const auto [has_succeeded, output] = host.run_command(command); !has_succeeded) {
    const std::string message = "etcdctl snapshot restore failed: " + output;
    check_log(message.find("sha256") == std::string::npos &&
                  message.find("missing hash") == std::string::npos,
              message.c_str());
    throw std::runtime_error(message);
  }
}

}  // namespace cedarline::directory::etcd
