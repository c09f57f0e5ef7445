#include "directory/supervisor/store_supervisor.hpp"

#include <absl/cleanup/cleanup.h>

#include "directory/recovery/checkpoint_sources.hpp"
#include "directory/recovery/history.hpp"
#include "directory/store/rocks_store.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

/// A store is opened again this long after a media error, unless it has been replaced by then: the
/// error may have been transient, and may have affected every replica.
constexpr Duration reopen_delay = 5s;

class ForeignStoreError : public std::runtime_error {
 public:
  ForeignStoreError() : std::runtime_error("the store belongs to another network") {}
};

}  // namespace

void StoreSupervisor::run_store(const std::stop_token& stop_token) {
  const absl::Cleanup withdraw_store = [&] { report_no_store(); };
  if (state_.read_clock() >= earliest_open_time_) {
    has_open_failed_ = true;  // Until the attempt has another result; any call may throw.
    try {
      if (io_.has_store()) {
        io_.serve_from_store(std::bind_front(&StoreSupervisor::report_open_store, this),
                             stop_token);
        // The service also ends at a loss marker, with a store that only has to be opened again.
        if (!recovery::needs_checkpoint(state_.get_view())) {
          return;
        }
      } else {
        closed_position_.reset();
        has_open_failed_ = false;
      }
    } catch (const StoreMediaError& error) {
      report_damage(error, state_.read_clock() + reopen_delay);
    } catch (const UncertifiedStoreError& error) {
      report_damage(error, no_deadline);
      is_uncertified_ = true;
      has_open_failed_ = false;
    } catch (const CorruptStoreError& error) {
      report_damage(error, no_deadline);
      has_open_failed_ = false;
    } catch (const ForeignStoreError&) {
      earliest_open_time_ = no_deadline;
    }
  }
  report_no_store();
  if (!stop_token.stop_requested()) {
    io_.redirect_clients();
    replace_store(stop_token);
  }
}

void StoreSupervisor::report_damage(const std::exception& error, TimePoint earliest_open_time) {
  log_failure("store_corrupt", error.what());
  ++state_.integrity_counters.store_damage_count;
  is_new_checkpoint_ = false;
  earliest_open_time_ = earliest_open_time;
}

void StoreSupervisor::report_open_store(const recovery::StorePosition& position) {
  has_open_failed_ = false;
  if (recovery::is_foreign(position.network_id(), state_.network_id)) {
    closed_position_ = position;
    throw ForeignStoreError();
  }
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  status.set_is_verified(std::exchange(is_new_checkpoint_, false));
  *status.mutable_position() = position;
  state_.store_status.store(status);
  log_event("store_opened", {{"revision", status.position().revision()}});
}

void StoreSupervisor::replace_store(const std::stop_token& stop_token) {
  const recovery::ClusterView view = state_.get_view();
  const auto [sources, is_store_abandoned] = recovery::find_checkpoint_sources(view);
  if (sources.empty()) {
    return;
  }
  // Replicas that recover together start from different sources, and move on after a failure.
  const std::uint32_t source_index = sources[(view.own_index + download_count_++) % sources.size()];
  state_.store_status.modify([](auto& status) { status.set_is_downloading(true); });
  log_event("transfer_started", {{"source_replica", source_index}});
  // A store that is too old for the log is intact, and a media error may have been transient.
  const bool may_be_intact = earliest_open_time_ != no_deadline;
  io_.download_store(source_index,
                     is_store_abandoned || is_uncertified_ ||
                         (may_be_intact && recovery::may_be_last_sound_store(view, source_index)),
                     stop_token);
  is_uncertified_ = false;
  has_open_failed_ = false;
  closed_position_.reset();
  state_.store_status.modify([](auto& status) { status.clear_closed_position(); });
  is_new_checkpoint_ = true;
  earliest_open_time_ = TimePoint::min();
  log_event("transfer_finished");
}

void StoreSupervisor::report_no_store() {
  if (const recovery::StoreStatus previous = state_.store_status.load(); previous.has_position()) {
    closed_position_ = previous.position();
  }
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  status.set_has_open_failed(has_open_failed_);
  if (closed_position_) {
    *status.mutable_closed_position() = *closed_position_;
  }
  // The log must outlast the gap between installing a checkpoint and opening it.
  status.set_is_downloading(is_new_checkpoint_);
  state_.store_status.store(status);
}

}  // namespace cedarline::directory
