// Connects a replica's HistoryFence to its log, to the other replicas and to its disk.
#pragma once

#include <filesystem>

#include "directory/core/history_fence.hpp"
#include "directory/core/suspension.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory {

/// The file is in the runtime directory, which no rollback of data_dir changes. A missing or
/// damaged one is empty.
Bytes read_signed_history(const std::filesystem::path& runtime_directory);
void write_signed_history(const std::filesystem::path& runtime_directory, ByteView signed_form);

/// A generation's history is published once it has a leader, which needs a majority of restored
/// disks or `recover`. So a `restore` on one replica by mistake stops no other.
void update_history_fence(const recovery::ClusterView& view, const SuspensionState& suspension,
                          HistoryFence& fence);

/// Whether the operator is taking the directory from or to one replica. The replica then redirects
/// its clients, which the log would leave without an answer.
bool awaits_resizing_restore(const recovery::ReplicaStatus& own, const SuspensionState& suspension);

}  // namespace cedarline::directory
