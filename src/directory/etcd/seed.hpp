// A seed is an etcd snapshot file: the log, with its revisions, from which a generation starts.
#pragma once

#include "directory/etcd/member_process.hpp"

namespace cedarline::directory::etcd {

struct SeedOptions {
  /// The member whose log the seed holds. Without it, the seed is empty.
  std::optional<std::filesystem::path> data_directory;
  /// If set, a loss marker follows the log.
  std::optional<std::uint32_t> loss_time;
};

/// Writes a new database from the records of read_log, so that no damage to the member's database
/// reaches another disk. Returns the last revision before the loss marker. Throws DamagedLogError.
std::uint64_t build_seed(const std::filesystem::path& seed_file, const SeedOptions& options);

/// Creates the files of an initial voter in slot 0. The cluster's id follows from `generation_id`,
/// and etcd rejects messages from any other cluster. Throws DamagedLogError for a corrupt seed.
void restore_seed(const Host& host, const std::filesystem::path& seed_file,
                  const std::filesystem::path& output_directory, std::uint64_t generation_id,
                  std::span<const recovery::MemberAddress> voters);

}  // namespace cedarline::directory::etcd
