// etcd finds a revision by a linear search from the newest, so reading a backlog through its API
// takes quadratic time (journal/bugs/quadratic-catch-up.md).
#pragma once

#include "directory/disk/data_directory.hpp"
#include "directory/etcd/member_client.hpp"

namespace cedarline::directory {

/// A LogFollower::BacklogReader that reads a scratch copy of the member's database. It delivers
/// nothing if the API is faster or the disk has no room, and stops at a failure: only the API's
/// answer counts as damage of the log.
void read_backlog_from_copy(const DataDirectory& data_directory, etcd::MemberClient& client,
                            std::uint64_t after_revision, std::uint64_t revision_count,
                            const std::stop_token& stop_token,
                            const std::function<void(etcd::EntryBatch)>& deliver_batch);

}  // namespace cedarline::directory
