#include "directory/supervisor/store_checker.hpp"

#include <fmt/core.h>

#include "directory/supervisor/event_log.hpp"

namespace cedarline::directory {
namespace {

/// A comparison costs one log entry more than there are replicas.
constexpr Duration digest_interval_max = 5s;
/// Two commits, of at most two round trips each, are added to it.
constexpr Duration first_comparison_timeout = 1s;
constexpr int first_comparison_request_count = 4;

}  // namespace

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

bool StoreChecker::poll_first_comparison(TimePoint now, const recovery::ClusterView& view) {
  const recovery::ReplicaStatus& own = view.get_own_status();
  if (!own.store().is_caught_up() || !own.member().has_leader()) {
    comparison_deadline_ = no_deadline;
  } else if (now >= comparison_deadline_ && !has_mismatch_) {
    is_comparison_pending_ = false;
  } else if (is_comparison_pending_ && now >= next_request_time_) {
    const Duration timeout = first_comparison_timeout + 4 * view.rtt_max;
    comparison_deadline_ = std::min(comparison_deadline_, now + timeout);
    next_request_time_ = now + timeout / first_comparison_request_count;
    state_.append_entry(encode_digest_entry({}));
  }
  return is_comparison_pending_;
}

bool StoreChecker::apply_digest_entry(const etcd::Entry& entry) {
  const auto digest_entry = decode_digest_entry(as_byte_view(entry.data));
  if (!digest_entry) {
    return false;
  }
  store_.commit_revision(Revision{entry.revision});
  if (digest_entry->is_request()) {
    comparison_.record_own_digest(entry.revision, store_.get_digest());
    if (state_.store_status.load().is_caught_up()) {
      state_.append_entry(
          encode_digest_entry({entry.revision, store_.get_digest(), state_.options.replica_index}));
    }
    return true;
  }
  switch (comparison_.add_report(*digest_entry, state_.get_view().get_majority_size())) {
    case DigestVerdict::undecided:
      break;
    case DigestVerdict::confirmed:
      ++state_.integrity_counters.digest_confirmation_count;
      is_comparison_pending_ = false;
      break;
    case DigestVerdict::different:
      ++state_.integrity_counters.digest_mismatch_count;
      has_mismatch_ = true;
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
