#include "directory/replica/history_keeper.hpp"

#include "directory/disk/data_directory.hpp"
#include "directory/recovery/history.hpp"
#include "protocol/network/signed_history.hpp"

namespace cedarline::directory {
namespace {

constexpr const char* file_name = "signed-history";

}  // namespace

Bytes read_signed_history(const std::filesystem::path& runtime_directory) {
  recovery::ReplicaStatus stored;
  return read_record_file(runtime_directory / file_name, stored)
             ? to_bytes(as_byte_view(stored.signed_history()))
             : Bytes();
}

void write_signed_history(const std::filesystem::path& runtime_directory, ByteView signed_form) {
  recovery::ReplicaStatus stored;
  stored.set_signed_history(signed_form.data(), signed_form.size());
  write_record_file(runtime_directory / file_name, stored);
}

void update_history_fence(const recovery::ClusterView& view, const SuspensionState& suspension,
                          HistoryFence& fence) {
  for (const std::uint32_t index : recovery::list_indexes(view.get_reachable_replicas())) {
    fence.add_history(as_byte_view(view.statuses[index]->signed_history()));
  }
  for (const auto& [index, status] : view.unlisted_statuses) {
    fence.add_history(as_byte_view(status.signed_history()));
  }
  const recovery::ReplicaStatus& own = view.get_own_status();
  const recovery::Generation& generation = own.member().generation();
  const ByteView signed_form = as_byte_view(generation.signed_history());
  if (own.member().has_leader()) {
    fence.add_history(signed_form);
  }
  // No client is served in a new history before it can be given the signed form.
  const bool is_unpublished =
      !own.member().has_leader() &&
      network::parse_history(signed_form).value_or(overlay::History()).get_version() >
          fence.get_signed_history().get_version();
  fence.set_log_history(recovery::get_log_history(generation),
                        !generation.has_configuration() || is_unpublished ||
                            awaits_resizing_restore(own, suspension));
}

bool awaits_resizing_restore(const recovery::ReplicaStatus& own,
                             const SuspensionState& suspension) {
  // The second case includes a data_dir that was rolled back to before the growth.
  return suspension.is_suspended ||
         (own.member().generation().configuration().replica_count() == 1 &&
          own.target_replica_count() != 1);
}

}  // namespace cedarline::directory
