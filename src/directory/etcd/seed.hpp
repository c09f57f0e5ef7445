// A seed is an etcd snapshot file: the log, with its revisions, from which a generation starts.
#pragma once

#include <stop_token>

#include "directory/etcd/member_process.hpp"

namespace cedarline::directory::etcd {

struct SeedOptions {
  /// If set, a loss marker follows the revision that build_seed returns.
  std::optional<std::uint32_t> loss_time;
  std::stop_token stop_token;
};

/// Writes a seed with every entry of the member in `work_directory`, which it modifies, or an
/// empty seed if that directory does not exist. Returns the seed's last revision. Throws
/// DamagedLogError if etcd rejects the member's files or an entry is corrupt.
std::uint64_t build_seed(const Host& host, const std::filesystem::path& work_directory,
                         const std::filesystem::path& seed_file, const SeedOptions& options = {});

/// Creates the files of a founder in slot 0. The cluster's id follows from `generation_id`, and
/// etcd rejects messages from any other cluster.
void restore_seed(const Host& host, const std::filesystem::path& seed_file,
                  const std::filesystem::path& output_directory, std::uint64_t generation_id,
                  std::span<const recovery::MemberAddress> voters);

}  // namespace cedarline::directory::etcd
