#include "supernode/index/gossip.hpp"

namespace cedarline::presence {
namespace {

constexpr std::size_t neighbors_min = 3;
constexpr std::size_t neighbors_max = 6;
constexpr std::size_t temporary_neighbors_max = 4;
/// One neighbor takes several seconds to send this many records, so more take part.
constexpr std::size_t long_transfer_size_min = 1000;
/// For a neighbor that is further behind, a new pass is cheaper than the queue.
constexpr std::size_t unoffered_users_max = 100'000;

}  // namespace

void Gossip::update_neighbors(TimePoint now) {
  record_count_ = records_.count_entries(membership_.get_own_group());
  // After a merge, the old neighbors are all in one half of the group.
  if (std::exchange(depth_, membership_.get_depth()) > membership_.get_depth()) {
    neighbors_.clear();
  }
  // Some members may already hold records of a group that has emptied, which no pass has offered.
  const std::uint32_t hosted_group_count = membership_.count_hosted_groups(now);
  if (std::exchange(hosted_group_count_, hosted_group_count) < hosted_group_count) {
    restart_passes();
  }
  std::vector<Lease> members = membership_.list_selectable(now, membership_.get_own_group());
  std::ranges::rotate(members, std::ranges::find(members, membership_.get_own_lease()));
  members.erase(members.begin());
  std::erase_if(neighbors_, [&](const Neighbor& neighbor) {
    return std::ranges::find(members, neighbor.lease) == members.end() ||
           (neighbor.is_temporary && !neighbor.pass_offset && neighbor.stream.is_idle()) ||
           neighbor.stream.get_unoffered_count() + neighbor.transferred_users.size() >
               unoffered_users_max;
  });
  if (!members.empty()) {
    add_neighbor(members.front());
  }
  while (count_permanent_neighbors() < std::min(neighbors_min, members.size())) {
    add_neighbor(members[random_.draw_below(members.size())]);
  }
  if (count_permanent_neighbors() > neighbors_max) {
    neighbors_.erase(std::ranges::find(neighbors_, false, &Neighbor::is_temporary));
  }
}

void Gossip::handle_offer_received(TimePoint now, const Address& sender,
                                   std::size_t sender_record_count) {
  const Group group = membership_.get_own_group();
  // One slot stays free for a new successor, which would otherwise displace a neighbor.
  const bool is_full = count_permanent_neighbors() + 1 >= neighbors_max;
  const bool can_transfer =
      record_count_ >= sender_record_count + long_transfer_size_min &&
      neighbors_.size() < count_permanent_neighbors() + temporary_neighbors_max;
  if ((is_full && !can_transfer) || !group.contains(get_position(sender)) || has_neighbor(sender)) {
    return;
  }
  for (const Lease lease : membership_.list_selectable(now, group)) {
    if (get_address(lease) == sender && lease != membership_.get_own_lease()) {
      add_neighbor(lease, is_full);
    }
  }
}

bool Gossip::has_neighbor(const Address& address) const {
  return std::ranges::any_of(
      neighbors_, [&](const Neighbor& neighbor) { return get_address(neighbor.lease) == address; });
}

std::size_t Gossip::count_permanent_neighbors() const {
  return std::ranges::count(neighbors_, false, &Neighbor::is_temporary);
}

void Gossip::add_neighbor(Lease lease, bool is_temporary) {
  // A temporary neighbor has missed changes, so it needs a new pass to become permanent.
  std::erase_if(neighbors_, [lease](const Neighbor& neighbor) {
    return neighbor.lease == lease && neighbor.is_temporary;
  });
  if (has_neighbor(get_address(lease))) {
    return;
  }
  neighbors_.push_back({.id = ++last_neighbor_id_,
                        .lease = lease,
                        .pass_start = random_(),
                        .is_temporary = is_temporary});
}

void Gossip::spread_record(UserId user, const Address& source) {
  for (Neighbor& neighbor : neighbors_) {
    if (!neighbor.is_temporary && get_address(neighbor.lease) != source) {
      neighbor.stream.queue_offer(user);
    }
  }
}

void Gossip::spread_transferred_record(UserId user, const Address& source) {
  for (Neighbor& neighbor : neighbors_) {
    const bool is_ahead_of_pass =
        neighbor.pass_offset && get_position(user) - neighbor.pass_start >= *neighbor.pass_offset;
    if (!neighbor.is_temporary && get_address(neighbor.lease) != source && !is_ahead_of_pass) {
      neighbor.transferred_users.push_back(user);
    }
  }
}

void Gossip::restart_passes() {
  for (Neighbor& neighbor : neighbors_) {
    neighbor.pass_start += std::exchange(neighbor.pass_offset, 0).value_or(0);
  }
}

bool Gossip::continue_passes(TimePoint now) {
  bool has_progressed = false;
  for (Neighbor& neighbor : neighbors_) {
    while (continue_pass(now, neighbor)) {
      has_progressed = true;
    }
  }
  return has_progressed;
}

// The pass only fills up the next offer, so it delays a change by at most that offer.
bool Gossip::continue_pass(TimePoint now, Neighbor& neighbor) {
  const auto has_room = [&] {
    return neighbor.stream.get_unoffered_count() < ReplicationStream::full_offer_size;
  };
  if (!neighbor.transferred_users.empty() && has_room()) {
    neighbor.stream.queue_offer(neighbor.transferred_users.back());
    neighbor.transferred_users.pop_back();
    if (neighbor.transferred_users.empty()) {
      neighbor.transferred_users.shrink_to_fit();
    }
    return true;
  }
  if (!neighbor.pass_offset || !has_room()) {
    return false;
  }
  const Position first = neighbor.pass_start + *neighbor.pass_offset;
  Position last = first < neighbor.pass_start ? neighbor.pass_start - 1 : UINT64_MAX;
  records_.visit_entries(UserId{first}, [&](const RecordEntry& entry) {
    const UserId user = entry.record->get_user();
    if (get_position(user) <= last && membership_.is_hosted(now, user)) {
      neighbor.stream.queue_offer(user);
      last = has_room() ? last : get_position(user);
    }
    return get_position(user) < last;
  });
  const Position next_offset = last + 1 - neighbor.pass_start;
  neighbor.pass_offset = next_offset == 0 ? std::nullopt : std::optional(next_offset);
  return true;
}

bool Gossip::send_next(TimePoint now, bool includes_background_transfers) {
  for (std::size_t count = 0; count < neighbors_.size(); ++count) {
    Neighbor& neighbor = neighbors_[++turn_ % neighbors_.size()];
    while (neighbor.is_pass_urgent && continue_pass(now, neighbor)) {
    }
    if (neighbor.stream.get_ready_time() > now ||
        (neighbor.is_background_transfer && !includes_background_transfers)) {
      continue;
    }
    if (auto request = neighbor.stream.take_request(now, records_)) {
      const bool is_offer = request->has_offer();
      request->set_record_count(is_offer ? std::max<std::uint32_t>(record_count_, 1) : 0);
      messenger_.send_to_supernode(
          now, get_address(neighbor.lease), std::move(*request),
          [this, id = neighbor.id, is_offer](TimePoint time, const pb::Response* response) {
            handle_response(time, id, is_offer, response);
          });
    }
    return true;
  }
  return false;
}

void Gossip::handle_response(TimePoint now, std::uint64_t id, bool is_offer,
                             const pb::Response* response) {
  const auto neighbor = std::ranges::find(neighbors_, id, &Neighbor::id);
  if (neighbor == neighbors_.end()) {
    return;
  }
  if (response != nullptr) {
    if (is_offer) {
      neighbor->is_pass_urgent = response->is_loading();
      neighbor->is_background_transfer = response->is_background_transfer();
    }
    neighbor->stream.handle_response(is_offer, *response);
  } else {
    membership_.report_failure(now, neighbor->lease);
    neighbors_.erase(neighbor);
  }
}

}  // namespace cedarline::presence
