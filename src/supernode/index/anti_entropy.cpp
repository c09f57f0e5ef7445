#include "supernode/index/anti_entropy.hpp"

namespace cedarline::presence {
namespace {

/// About 200 complete records for each round trip.
constexpr std::size_t window_size_max = 64;
/// Their unused counts fit beside a full batch.
constexpr std::size_t repair_updates_max = (link::payload_size_max - batch_size_max) / 2;
/// Of the uplink that the index may use, for repairs and for loading members each.
constexpr double repair_share = 0.25;

/// Returns whether a member whose state of the user is `held` needs `entry`. A loading member gets
/// the ended sessions too, because its pollers may not have seen them end.
bool is_needed(const RecordEntry& entry, const Version& held, bool is_loading) {
  return entry.get_state() > held && (entry.get_state().is_live() || held.is_live() || is_loading);
}

}  // namespace

void AntiEntropy::run_maintenance(TimePoint now) {
  maintenance_time_ = now;
  is_paused_ = false;
  if (std::exchange(range_, store_.get_range()) != store_.get_range()) {
    comparison_time_ = now;
    for (Bucket& bucket : buckets_) {
      confirm_bucket(bucket, bucket.confirmation_time);
    }
  }
  if (!membership_.is_holding()) {
    // It gets no broadcasts, so it counts as loading until it is a holder again and has loaded.
    for (Bucket& bucket : buckets_) {
      bucket = {.is_request_in_flight = bucket.is_request_in_flight};
    }
  } else if (now >= comparison_time_) {
    send_comparison(now);
  }
  const TimePoint oldest =
      std::ranges::min(buckets_, {}, &Bucket::confirmation_time).confirmation_time;
  staleness_ = compute_staleness(oldest);
}

Duration AntiEntropy::get_staleness(UserId user) const {
  return range_.contains(get_position(user))
             ? compute_staleness(buckets_[store_.get_bucket_index(user)].confirmation_time)
             : loading_delay;
}

Duration AntiEntropy::compute_staleness(TimePoint confirmation_time) const {
  // Two comparisons and a repair are the normal age of a bucket that has missed a broadcast.
  return confirmation_time == TimePoint::min()
             ? loading_delay
             : std::clamp<Duration>(maintenance_time_ - confirmation_time - 3 * comparison_interval,
                                    {}, loading_delay / 2);
}

void AntiEntropy::send_comparison(TimePoint now) {
  if (std::exchange(comparison_count_, 0) == 1) {
    comparison_count_ = 2;
  } else {
    const Membership::Candidate partner = membership_.select_partner(now);
    // Only a group without a loaded member starts from what its new members hold.
    if (partner.delay >= loading_delay && membership_.is_joining(now)) {
      return;
    }
    has_loaded_source_ |= membership_.is_joining(now);
    partner_ = partner.lease;
  }
  comparison_time_ = now + comparison_interval;
  if (partner_ == Lease{}) {
    for (Bucket& bucket : buckets_) {
      confirm_bucket(bucket, now);
    }
    return;
  }
  pb::Request request;
  request.set_delay_ms(membership_.get_own_delay_ms());
  pb::RangeQuery& query = *request.mutable_comparison();
  query.set_first(range_.first);
  query.set_last(range_.last);
  query.set_salt(static_cast<std::uint16_t>(random_()));
  messenger_.send_to_supernode(
      now, get_address(partner_), request,
      [this, now, partner = partner_, range = range_, salt = query.salt()](
          TimePoint time, const pb::Response* response) {
        if (response == nullptr) {
          membership_.report_failure(time, partner);
        } else if (range == range_ &&
                   response->bucket_digests().size() == bucket_count * sizeof(std::uint16_t)) {
          // After a round trip longer than the interval, the one that has answered is the partner.
          comparison_count_ =
              std::exchange(partner_, partner) == partner ? comparison_count_ + 1 : 2;
          handle_digests(now, salt, as_byte_view(response->bucket_digests()));
        } else {
          comparison_time_ = std::min(comparison_time_, time + maintenance_interval);
        }
      });
}

std::uint16_t AntiEntropy::compute_short_digest(std::size_t index, std::uint32_t salt) const {
  return static_cast<std::uint16_t>(hash_integers(store_.get_bucket_digest(index), salt));
}

pb::Response AntiEntropy::handle_comparison(const pb::RangeQuery& query) const {
  if (Range{query.first(), query.last()} != store_.get_range()) {
    return make_refusal();
  }
  wire::Writer digests;
  for (std::size_t index = 0; index < bucket_count; ++index) {
    digests.write(compute_short_digest(index, query.salt()));
  }
  pb::Response response;
  response.set_bucket_digests(digests.get_view().data(), digests.size());
  return response;
}

void AntiEntropy::handle_digests(TimePoint request_time, std::uint32_t salt, ByteView digests) {
  wire::Reader reader(digests);
  for (std::size_t index = 0; index < bucket_count; ++index) {
    Bucket& bucket = buckets_[index];
    const bool is_equal = reader.read<std::uint16_t>() == compute_short_digest(index, salt);
    if (bucket.confirmation_time == TimePoint::min()) {
      bucket.mismatch_count = 2;  // A digest does not cover the ended sessions.
    } else if (is_equal) {
      confirm_bucket(bucket, request_time);
    } else {
      // A single mismatch is usually a broadcast in transit.
      bucket.mismatch_count = bucket.mismatch_count > 0 ? 2 : 1;
    }
  }
  window_size_ = std::max(window_size_, window_size_max / 8);
  is_paused_ = false;
}

void AntiEntropy::confirm_bucket(Bucket& bucket, TimePoint time) {
  bucket = {.confirmation_time = std::max(bucket.confirmation_time, time),
            .is_request_in_flight = bucket.is_request_in_flight};
}

Lease AntiEntropy::select_source(TimePoint now) {
  if (!is_loading()) {
    return partner_;
  }
  // A load is spread over the whole group. In a storm only the other new members have spare uplink.
  const Lease member = membership_.list_holders(now, membership_.get_own_group()).front();
  return member != membership_.get_own_lease() && random_.draw_below(4) > 0 ? member : partner_;
}

bool AntiEntropy::send_repair(TimePoint now) {
  if (is_paused_ || in_flight_count_ >= window_size_) {
    return false;
  }
  // New members load in different orders, so that they have buckets to give each other.
  const auto get_priority = [this](const Bucket& bucket) {
    const bool is_due = bucket.mismatch_count >= 2 && !bucket.is_request_in_flight;
    return std::pair(is_due ? bucket.confirmation_time : no_deadline,
                     (&bucket - buckets_.data()) ^ get_incarnation(membership_.get_own_lease()));
  };
  Bucket& bucket = *std::ranges::min_element(buckets_, {}, get_priority);
  const Lease source = get_priority(bucket).first != no_deadline ? select_source(now) : Lease{};
  if (source == Lease{}) {
    is_paused_ = true;
    return false;
  }
  const std::size_t index = &bucket - buckets_.data();
  Range range = store_.get_bucket_range(index);
  range.first += bucket.repaired_width;
  pb::Request request;
  request.set_delay_ms(membership_.get_own_delay_ms());
  VersionListWriter versions(*request.mutable_repair()->mutable_versions());
  range.last = store_.get_records().visit_entries(range, [&](const RecordEntry& entry) {
    return versions.try_append_version(entry.record->get_user(), entry.get_state());
  });
  request.mutable_repair()->set_first(range.first);
  request.mutable_repair()->set_last(range.last);
  request.mutable_repair()->set_requires_loaded_bucket(source != partner_);
  bucket.is_request_in_flight = true;
  ++in_flight_count_;
  messenger_.send_to_supernode(
      now, get_address(source), std::move(request),
      [this, index, range, source](TimePoint time, const pb::Response* response) {
        if (response == nullptr) {
          membership_.report_failure(time, source);
        }
        handle_repair_response(time, index, range, response);
      });
  return true;
}

void AntiEntropy::handle_repair_response(TimePoint now, std::size_t index, Range range,
                                         const pb::Response* response) {
  Bucket& bucket = buckets_[index];
  bucket.is_request_in_flight = false;
  --in_flight_count_;
  if (response != nullptr && response->is_incomplete()) {
    return;
  }
  if (response == nullptr || response->is_refused() || !range.contains(response->last())) {
    window_size_ = std::exchange(is_paused_, true) ? window_size_ : (window_size_ + 1) / 2;
    return;
  }
  window_size_ = std::min(window_size_ + 1, window_size_max);
  is_paused_ = false;
  store_.apply_batch(
      now, Sender{}, as_byte_view(response->batch()),
      {response->unused_counts().data(), static_cast<std::size_t>(response->unused_counts_size())});
  const Range bucket_range = store_.get_bucket_range(index);
  if (range.first != bucket_range.first + bucket.repaired_width || range.last > bucket_range.last ||
      bucket.mismatch_count < 2) {
    return;  // The bucket has been confirmed or redefined meanwhile.
  }
  if (response->last() == bucket_range.last) {
    confirm_bucket(bucket, now);
  } else {
    bucket.repaired_width = response->last() + 1 - bucket_range.first;
  }
}

pb::Response AntiEntropy::handle_repair(TimePoint now, const pb::RangeQuery& query,
                                        bool is_sender_loading) {
  if (query.requires_loaded_bucket() && get_staleness(UserId{query.first()}) >= loading_delay) {
    pb::Response response;
    response.set_is_incomplete(true);
    return response;
  }
  const std::vector<UserVersion> held_versions = read_versions(query.versions());
  auto held = held_versions.begin();
  Bytes batch;
  pb::Response response;
  const Position last = store_.get_records().visit_entries(
      {query.first(), query.last()}, [&](const RecordEntry& entry) {
        const UserId user = entry.record->get_user();
        held = std::find_if(held, held_versions.end(),
                            [user](const UserVersion& other) { return other.user >= user; });
        const Version base =
            held != held_versions.end() && held->user == user ? held->version : Version{};
        if (!is_needed(entry, base, is_sender_loading)) {
          return true;
        }
        if (std::cmp_greater_equal(response.unused_counts_size(), repair_updates_max) ||
            !append_update(batch, *entry.record, base)) {
          return false;
        }
        response.add_unused_counts(entry.unused_count);
        return true;
      });
  const double rate = repair_share * messenger_.get_budget().get_rate_max();
  if (!batch.empty() &&
      !repair_limiters_[is_sender_loading ? 1 : 0].try_consume(
          now, {rate, rate / 8 + batch_size_max}, static_cast<double>(batch.size()))) {
    return make_refusal();
  }
  response.set_batch(batch.data(), batch.size());
  response.set_last(last);
  return response;
}

}  // namespace cedarline::presence
