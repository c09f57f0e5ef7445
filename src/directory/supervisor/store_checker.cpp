#include "directory/supervisor/store_checker.hpp"

#include <fmt/core.h>

#include "directory/recovery/checkpoint_sources.hpp"
#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

/// A comparison costs one log entry more than there are replicas.
constexpr Duration digest_interval_max = 5s;
/// While clients wait. A round trip is added to it.
constexpr Duration urgent_digest_interval = 250ms;

bool is_known_to_lack_store(const recovery::ReplicaStatus& status) {
  const recovery::StoreStatus& store = status.store();
  return store.is_inspected() && !store.has_open_failed() && !store.has_position() &&
         !store.has_closed_position();
}

}  // namespace

void append_digest_request(const ReplicaState& state) {
  const std::uint32_t replica_count = recovery::count_certifying_replicas(state.get_view());
  state.append_entry(
      encode_digest_entry({.replica_count = static_cast<std::uint8_t>(replica_count)}));
}

void StoreChecker::scrub_periodically(const std::stop_token& stop_token) {
  if (!state_.store_status.load().is_verified() && store_.verify_checksums(stop_token)) {
    state_.store_status.modify([](auto& status) { status.set_is_verified(true); });
    log_event("store_verified");
  }
  while (state_.sleep_unless_stopped(stop_token, state_.options.scrub_interval) &&
         store_.verify_checksums(stop_token, state_.options.scrub_bytes_per_second)) {
    ++state_.integrity_counters.store_scrub_count;
  }
}

void StoreChecker::request_digests_periodically(const std::stop_token& stop_token) {
  while (state_.sleep_unless_stopped(
      stop_token, std::min(digest_interval_max, state_.options.scrub_interval))) {
    if (state_.member_status.load().is_leader()) {
      append_digest_request(state_);
    }
  }
}

void StoreChecker::poll_comparison(TimePoint now, const recovery::ClusterView& view) {
  const recovery::ReplicaStatus& own = view.get_own_status();
  std::unique_lock lock(mutex_);
  const std::uint32_t ended_differences =
      view.select_replicas(is_known_to_lack_store).to_ulong() & ~live_differences_;
  certification_.set_differing_replicas(certification_.differing_replicas() & ~ended_differences);
  if (!own.store().is_caught_up() || !own.member().has_leader()) {
    return;
  }
  const bool is_due = is_comparison_pending() && now >= next_request_time_;
  if (!recovery::has_voting_majority(view)) {
    is_first_comparison_waived_ = true;
  }
  lock.unlock();
  if (is_due) {
    next_request_time_ = now + urgent_digest_interval + view.rtt_max;
    append_digest_request(state_);
  }
}

void StoreChecker::describe_comparison(recovery::StoreStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.set_is_comparison_pending(is_comparison_pending());
  status.set_lacks_confirmation(!has_new_certificate());
  status.set_is_unconfirmed_copy(certification_.has_copied_revision());
  status.set_certified_revision(certification_.certified_revision());
  status.set_differing_replicas(certification_.differing_replicas());
}

bool StoreChecker::is_comparison_pending() const {
  return certification_.differing_replicas() != 0 ||
         !(has_new_certificate() || is_first_comparison_waived_);
}

bool StoreChecker::apply_digest_entry(const etcd::Entry& entry) {
  const auto digest_entry = decode_digest_entry(as_byte_view(entry.data));
  if (!digest_entry && !entry.get_loss_time()) {
    return false;
  }
  const recovery::ClusterView view = state_.get_view();
  std::optional<DigestEntry> own_report;
  {
    const std::scoped_lock lock(mutex_);
    if (!digest_entry) {
      // An operator's `recover` or `restore` has chosen the stores that count.
      certification_.clear_differing_replicas();
      certification_.clear_rounds();
    } else if (digest_entry->is_request()) {
      own_report = apply_request(entry.revision, *digest_entry, view);
    } else {
      apply_report(*digest_entry, view.get_own_status().store().is_caught_up());
    }
    store_.set_certification(certification_);
  }
  if (digest_entry) {
    store_.commit_revision(Revision{entry.revision});
  }
  if (own_report) {
    state_.append_entry(encode_digest_entry(*own_report));
  }
  return digest_entry.has_value();
}

std::optional<DigestEntry> StoreChecker::apply_request(std::uint64_t revision,
                                                       const DigestEntry& request,
                                                       const recovery::ClusterView& view) {
  open_round(certification_, revision, store_.get_digest(),
             request.replica_count != 0 ? request.replica_count
                                        : recovery::count_certifying_replicas(view));
  const recovery::ReplicaStatus& own = view.get_own_status();
  if (!own.store().is_caught_up()) {
    return std::nullopt;
  }
  const std::uint64_t trimmed_revision =
      std::max(own.member().trimmed_revision(), own.member().generation().revision_base());
  return DigestEntry{.request_revision = revision,
                     .digest = store_.get_digest(),
                     .replica_index = view.own_index,
                     .is_abstention = !may_vote(certification_, trimmed_revision)};
}

void StoreChecker::apply_report(const DigestEntry& report, bool is_caught_up) {
  const std::uint32_t previous_differences = certification_.differing_replicas();
  switch (add_report(certification_, report)) {
    case DigestVerdict::undecided:
      break;
    case DigestVerdict::certified:
      ++state_.integrity_counters.digest_confirmation_count;
      break;
    case DigestVerdict::different:
      ++state_.integrity_counters.digest_mismatch_count;
      log_event("digest_mismatch",
                {{"revision", report.request_revision}, {"other_replica", report.replica_index}});
      break;
    case DigestVerdict::outvoted:
      // The report is not committed, so each later open replays it.
      throw UncertifiedStoreError(fmt::format(
          "the state digest at revision {} differs from the one that a majority certified",
          report.request_revision));
  }
  const std::uint32_t differences = certification_.differing_replicas();
  live_differences_ &= differences;
  live_differences_ |= is_caught_up ? differences & ~previous_differences : 0;
}

}  // namespace cedarline::directory
