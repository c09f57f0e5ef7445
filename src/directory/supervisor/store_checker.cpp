#include "directory/supervisor/store_checker.hpp"

#include <fmt/core.h>

#include "directory/supervisor/event_log.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

/// A comparison costs one log entry more than there are replicas.
constexpr Duration digest_interval_max = 5s;
/// Two commits, of at most two round trips each, are added to it.
constexpr Duration first_comparison_timeout = 1s;
constexpr int first_comparison_request_count = 4;
/// An empty file among those of the store, which no checkpoint includes.
constexpr const char* copy_mark_name = "unconfirmed-copy";

/// Whether that replica is known to have no store that reports a digest.
bool has_no_vote(const recovery::ClusterView& view, std::uint32_t index) {
  const auto& status = view.statuses[index];
  return status && status->store().is_inspected() && !status->store().has_open_failed() &&
         (status->store().is_unconfirmed_copy() ||
          !(status->store().has_position() || status->store().has_closed_position()));
}

}  // namespace

void mark_unconfirmed_copy(const std::filesystem::path& store_path) {
  runtime::write_file_atomically(store_path / copy_mark_name, "");
}

StoreChecker::StoreChecker(ReplicaState& state, RocksStore& store)
    : state_(state),
      store_(store),
      is_unconfirmed_copy_(
          std::filesystem::exists(state.data_directory.get_store_path() / copy_mark_name)) {}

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
      state_.append_entry(encode_digest_entry({}));
    }
  }
}

void StoreChecker::poll_first_comparison(TimePoint now, const recovery::ClusterView& view) {
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (has_no_vote(view, index)) {
      clear_replayed_mismatch(index);
    }
  }
  const recovery::ReplicaStatus& own = view.get_own_status();
  if (!own.store().is_caught_up() || !own.member().has_leader()) {
    comparison_deadline_ = no_deadline;
  } else if (now >= comparison_deadline_ && !has_mismatch()) {
    has_timed_out_ = true;
  } else if (is_comparison_pending() && now >= next_request_time_) {
    const Duration timeout = first_comparison_timeout + 4 * view.rtt_max;
    comparison_deadline_ = std::min(comparison_deadline_, now + timeout);
    next_request_time_ = now + timeout / first_comparison_request_count;
    state_.append_entry(encode_digest_entry({}));
  }
}

void StoreChecker::describe_comparison(recovery::StoreStatus& status) const {
  status.set_is_comparison_pending(is_comparison_pending());
  status.set_is_confirmed(is_confirmed_);
  status.set_is_unconfirmed_copy(is_unconfirmed_copy_);
  status.mutable_agreed_revisions()->Clear();
  for (const std::uint64_t revision : agreed_revisions_) {
    status.add_agreed_revisions(revision);
  }
  status.set_differing_replicas(differing_replicas_);
  status.set_lacks_confirmation(!status.is_confirmed() || status.differing_replicas() != 0);
}

bool StoreChecker::is_comparison_pending() const {
  return !is_confirmed_ && (!has_timed_out_ || has_mismatch());
}

void StoreChecker::record_mismatch(const DigestEntry& report) {
  if (state_.store_status.load().is_caught_up() || report.replica_index >= peer_address_count_max) {
    has_live_mismatch_ = true;
  } else {
    replayed_mismatches_ |= 1U << report.replica_index;
  }
}

void StoreChecker::clear_replayed_mismatch(std::uint64_t replica_index) {
  if (replica_index < peer_address_count_max) {
    replayed_mismatches_ &= ~(1U << replica_index);
  }
}

bool StoreChecker::is_undisputed(const recovery::ClusterView& view) const {
  for (std::uint32_t index = 0; index < view.get_replica_count(); ++index) {
    if (index != view.own_index && !comparison_.has_agreed(index) && !has_no_vote(view, index)) {
      return false;
    }
  }
  return !has_mismatch();
}

void StoreChecker::remove_copy_mark() {
  if (is_unconfirmed_copy_.exchange(false)) {
    // A mark that remains is removed again after the next open.
    std::error_code ignored;
    std::filesystem::remove(state_.data_directory.get_store_path() / copy_mark_name, ignored);
  }
}

void StoreChecker::track_agreement(const DigestEntry& report, DigestVerdict verdict,
                                   std::uint32_t majority_size) {
  const std::uint32_t agreeing_count =
      std::min(comparison_.count_agreeing_reports(report.request_revision), peer_address_count_max);
  for (std::uint32_t index = 0; index < agreeing_count; ++index) {
    agreed_revisions_[index] = std::max(agreed_revisions_[index].load(), report.request_revision);
  }
  if (verdict == DigestVerdict::confirmed) {
    differing_replicas_ = 0;
  } else if (verdict == DigestVerdict::different && agreeing_count < majority_size &&
             report.replica_index < peer_address_count_max) {
    differing_replicas_ |= 1U << report.replica_index;
  }
}

bool StoreChecker::apply_digest_entry(const etcd::Entry& entry) {
  const auto digest_entry = decode_digest_entry(as_byte_view(entry.data));
  if (!digest_entry) {
    return false;
  }
  store_.commit_revision(Revision{entry.revision});
  if (digest_entry->is_request()) {
    comparison_.record_own_digest(entry.revision, store_.get_digest());
    if (is_unconfirmed_copy_ && is_undisputed(state_.get_view())) {
      remove_copy_mark();
    }
    if (state_.store_status.load().is_caught_up() && !is_unconfirmed_copy_) {
      state_.append_entry(
          encode_digest_entry({entry.revision, store_.get_digest(), state_.options.replica_index}));
    }
    return true;
  }
  const recovery::ClusterView view = state_.get_view();
  const std::uint32_t majority_size = view.get_majority_size();
  const std::uint32_t previous_agreeing_count =
      comparison_.count_agreeing_reports(digest_entry->request_revision);
  const DigestVerdict verdict = comparison_.add_report(
      *digest_entry, majority_size,
      view.get_own_status().member().generation().configuration().replica_count());
  if (comparison_.count_agreeing_reports(digest_entry->request_revision) >
      previous_agreeing_count) {
    clear_replayed_mismatch(digest_entry->replica_index);
  }
  track_agreement(*digest_entry, verdict, majority_size);
  switch (verdict) {
    case DigestVerdict::undecided:
      break;
    case DigestVerdict::confirmed:
      ++state_.integrity_counters.digest_confirmation_count;
      is_confirmed_ = true;
      remove_copy_mark();
      break;
    case DigestVerdict::different:
      ++state_.integrity_counters.digest_mismatch_count;
      record_mismatch(*digest_entry);
      log_event("digest_mismatch", {{"revision", digest_entry->request_revision},
                                    {"other_replica", digest_entry->replica_index}});
      break;
    case DigestVerdict::outvoted:
      throw OutvotedStoreError(
          fmt::format("the state digest at revision {} differs from that of a majority",
                      digest_entry->request_revision));
  }
  return true;
}

}  // namespace cedarline::directory
