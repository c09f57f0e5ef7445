#include "supernode/index/replication_stream.hpp"

namespace cedarline::presence {
namespace {

/// A version takes at least two bytes.
constexpr std::size_t offer_size_max = batch_size_max / (sizeof(UserId) + 2);
constexpr Duration offer_interval = 500ms;
/// Above the diameter of the gossip mesh in the largest group.
constexpr int gossip_hops_max = 6;
static_assert(gossip_hops_max * (offer_interval + 300ms) < gossip_delay_max);

}  // namespace

TimePoint ReplicationStream::get_ready_time() const {
  if (updates_.can_send()) {
    return TimePoint::min();
  }
  // An offer waits for the requested records, so that its answer is fresh when it is acted on.
  if (unoffered_users_.empty() || !offered_users_.empty() || !updates_.is_empty()) {
    return no_deadline;
  }
  return unoffered_users_.size() >= full_offer_size && !is_mostly_deferred_ ? TimePoint::min()
                                                                            : offer_time_;
}

std::optional<pb::Request> ReplicationStream::take_request(TimePoint now,
                                                           const RecordTable& source) {
  pb::Request request;
  if (updates_.can_send()) {
    const Bytes batch = updates_.take_batch(source);
    request.set_gossip(batch.data(), batch.size());
    return batch.empty() ? std::nullopt : std::optional(std::move(request));
  }
  const std::vector<Version> versions = source.list_versions(
      std::span(unoffered_users_).first(std::min(unoffered_users_.size(), offer_size_max)));
  VersionListWriter offer(*request.mutable_offer());
  offered_users_.reserve(versions.size());
  auto user = unoffered_users_.begin();
  for (auto version = versions.begin(); version != versions.end() && offer.has_room();
       ++version, ++user) {
    if (*version != Version{}) {
      offer.append_version(*user, *version);
      offered_users_.push_back(*user);
    }
  }
  unoffered_users_.erase(unoffered_users_.begin(), user);
  if (unoffered_users_.empty() && unoffered_users_.capacity() > 2 * offer_size_max) {
    unoffered_users_.shrink_to_fit();
  }
  offer_time_ = now + offer_interval;
  return offered_users_.empty() ? std::nullopt : std::optional(std::move(request));
}

void ReplicationStream::handle_response(bool is_offer, const pb::Response& response) {
  if (!is_offer) {
    updates_.acknowledge_batch();
    return;
  }
  const int request_count = std::min(
      {response.requested_size(), response.held_epochs_size(), response.held_revisions_size()});
  for (int entry = 0; entry < request_count; ++entry) {
    if (const std::uint32_t index = response.requested(entry); index < offered_users_.size()) {
      updates_.erase_user(offered_users_[index]);
      updates_.mark_changed(offered_users_[index],
                            {Epoch{response.held_epochs(entry)}, response.held_revisions(entry)});
    }
  }
  for (std::uint32_t index = 0; index < offered_users_.size(); ++index) {
    if (std::ranges::count(response.deferred(), index) > 0) {
      queue_offer(offered_users_[index]);
    }
  }
  is_mostly_deferred_ = std::cmp_greater(2 * response.deferred_size(), offered_users_.size());
  offered_users_.clear();
}

}  // namespace cedarline::presence
