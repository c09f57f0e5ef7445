#include "directory/supervisor/store_supervisor.hpp"

#include <absl/cleanup/cleanup.h>

#include "directory/store/rocks_store.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {

void StoreSupervisor::run_store(const std::stop_token& stop_token) {
  const absl::Cleanup withdraw_store = [&] { report_no_store(); };
  if (integrity_ != Integrity::corrupt && io_.has_store()) {
    try {
      io_.serve_from_store(std::bind_front(&StoreSupervisor::report_open_store, this), stop_token);
    } catch (const CorruptStoreError& error) {
      log_failure("store_corrupt", error.what());
      integrity_ = Integrity::corrupt;
    }
  }
  report_no_store();
  if (!stop_token.stop_requested()) {
    replace_store(stop_token);
  }
}

void StoreSupervisor::report_open_store(const recovery::StorePosition& position) {
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  status.set_is_verified(std::exchange(integrity_, Integrity::unknown) == Integrity::verified);
  *status.mutable_position() = position;
  state_.store_status.store(status);
  log_event("store_opened", {{"revision", status.position().revision()}});
}

void StoreSupervisor::replace_store(const std::stop_token& stop_token) {
  const recovery::ClusterView view = state_.get_view();
  const std::vector<std::uint32_t> sources = recovery::list_checkpoint_sources(view);
  if (sources.empty()) {
    return;
  }
  // Replicas that recover together start from different sources, and move on after a failure.
  const std::uint32_t source_index = sources[(view.own_index + download_count_++) % sources.size()];
  state_.store_status.modify([](auto& status) { status.set_is_downloading(true); });
  log_event("transfer_started", {{"source_replica", source_index}});
  io_.download_store(source_index, stop_token);
  integrity_ = Integrity::verified;
  log_event("transfer_finished");
}

void StoreSupervisor::report_no_store() {
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  // The log must outlast the gap between installing a checkpoint and opening it.
  status.set_is_downloading(integrity_ == Integrity::verified);
  state_.store_status.store(status);
}

}  // namespace cedarline::directory
