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
/// A source that fails is waited for as long as its files took to download, up to this.
constexpr Duration source_timeout_max = 60s;
constexpr Duration source_poll_interval = 100ms;
/// Each checkpoint has a few small new files, which are no progress.
constexpr std::uint64_t progress_size_min = std::uint64_t{1} << 20;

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
  new_checkpoint_.reset();
  // The damage may have come with the last download. One that is in progress keeps its source.
  if (source_ && source_->download_duration == Duration()) {
    source_.reset();
  }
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
  status.set_is_verified(std::exchange(new_checkpoint_, {}) == DownloadResult::installed);
  *status.mutable_position() = position;
  state_.store_status.store(status);
  log_event("store_opened", {{"revision", status.position().revision()}});
}

void StoreSupervisor::replace_store(const std::stop_token& stop_token) {
  DownloadResult result = DownloadResult::outdated;
  while (result == DownloadResult::outdated) {
    const recovery::ClusterView view = state_.get_view();
    const auto [sources, is_store_abandoned] = recovery::find_checkpoint_sources(view);
    if (sources.empty() || stop_token.stop_requested()) {
      return;
    }
    const std::optional<std::uint32_t> source_index = choose_source(sources, view.own_index);
    if (!source_index) {
      state_.sleep_unless_stopped(stop_token, source_poll_interval);
      continue;
    }
    state_.store_status.modify([](auto& status) {
      status.set_is_downloading(true);
      status.clear_download_revision();
    });
    log_event("transfer_started", {{"source_replica", *source_index}});
    // A store that is too old for the log is intact, and a media error may have been transient.
    const bool may_be_intact = earliest_open_time_ != no_deadline;
    result = download_from_source(
        *source_index,
        is_store_abandoned || is_uncertified_ ||
            (may_be_intact && recovery::may_be_last_sound_store(view, *source_index)),
        stop_token);
  }
  is_uncertified_ = false;
  has_open_failed_ = false;
  closed_position_.reset();
  state_.store_status.modify([](auto& status) { status.clear_closed_position(); });
  new_checkpoint_ = result;
  earliest_open_time_ = TimePoint::min();
  log_event("transfer_finished");
}

std::optional<std::uint32_t> StoreSupervisor::choose_source(
    const std::vector<std::uint32_t>& sources, std::uint32_t own_index) {
  if (source_ && std::ranges::count(sources, source_->index) != 0) {
    return source_->index;
  }
  if (source_ && state_.read_clock() < source_->deadline) {
    return std::nullopt;
  }
  // Replicas that recover together start from different sources, and move on after a failure.
  source_ = Source{.index = sources[(own_index + source_change_count_++) % sources.size()]};
  return source_->index;
}

DownloadResult StoreSupervisor::download_from_source(std::uint32_t source_index,
                                                     bool archives_store,
                                                     const std::stop_token& stop_token) {
  // It is put back unless the download fails.
  Source source = std::exchange(source_, {}).value_or(Source{source_index});
  const auto record_progress = [&, start_time = state_.read_clock(),
                                previous_size = io_.get_downloaded_size()] {
    if (io_.get_downloaded_size() >= previous_size + progress_size_min) {
      const TimePoint now = state_.read_clock();
      source.download_duration += now - start_time;
      source.deadline = now + std::min(source.download_duration, source_timeout_max);
    }
  };
  try {
    const DownloadResult result = io_.download_store(source_index, archives_store, stop_token);
    record_progress();
    source_ = result == DownloadResult::outdated ? source : Source{source_index};
    return result;
  } catch (const rpc::RpcError&) {
    record_progress();
    if (state_.read_clock() < source.deadline) {
      source_ = source;
    }
    throw;
  }
}

void StoreSupervisor::report_no_store() {
  const recovery::StoreStatus previous = state_.store_status.load();
  if (previous.has_position()) {
    closed_position_ = previous.position();
  }
  recovery::StoreStatus status;
  status.set_is_inspected(true);
  status.set_has_open_failed(has_open_failed_);
  if (closed_position_) {
    *status.mutable_closed_position() = *closed_position_;
  }
  // The log must outlast the gap between installing a checkpoint and opening it.
  if (new_checkpoint_) {
    status.set_is_downloading(true);
    status.set_download_revision(previous.download_revision());
  }
  state_.store_status.store(status);
}

}  // namespace cedarline::directory
