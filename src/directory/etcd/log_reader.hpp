// Reads a member's log from its files, without etcd. The database has no checksums of its own, so
// each value in it is either verified against the WAL and the records' checksums, or not used.
#pragma once

#include <filesystem>

#include "directory/etcd/database_file.hpp"
#include "directory/etcd/member_client.hpp"
#include "directory/recovery/log_summary.pb.h"

namespace cedarline::directory::etcd {

struct ReadOptions {
  /// Gets each record in revision order, whether or not the member knew that it was committed.
  RecordVisitor visit_record;
  /// If set, a copy of the database that was made while the member ran, or still runs.
  std::filesystem::path database_copy;
};

/// Returns nothing if no member has run there. Throws DamagedLogError. A log whose WAL has
/// lost only entries that the database had not applied is read as a shorter one.
std::optional<recovery::LogSummary> read_log(const std::filesystem::path& data_directory,
                                             const ReadOptions& options = {});

/// Delivers the entries after `after_revision` from a file of MemberClient::read_database, in one
/// pass over it. Stops at the first revision that is trimmed. Throws DamagedLogError.
void read_copied_entries(const std::filesystem::path& database_copy, std::uint64_t after_revision,
                         const std::function<void(EntryBatch)>& deliver_batch);

/// Verifies each snapshot that the member has received and not installed. Throws DamagedLogError.
void verify_pending_snapshots(const std::filesystem::path& data_directory);

/// Returns the size of the snapshots that the member is receiving, or has not installed.
std::uintmax_t measure_pending_snapshots(const std::filesystem::path& data_directory);

/// Reads only the meta pages, so the member may be running. Throws DamagedLogError.
std::uintmax_t read_database_size(const std::filesystem::path& data_directory);

}  // namespace cedarline::directory::etcd
