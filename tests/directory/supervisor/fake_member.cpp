#include "directory/supervisor/fake_member.hpp"

#include <algorithm>

#include <fmt/format.h>

#include "directory/recovery/configuration.hpp"

namespace cedarline::directory::simulation {
namespace {

using recovery::Member;

constexpr Duration tick_interval_max = 30ms;
constexpr Duration election_timeout = 300ms;
constexpr Duration publish_retry_interval = 5600ms;
constexpr double message_loss_probability = 0.2;

}  // namespace

void FakeMember::run_until_exit(const MemberStart& start) {
  slot_ = start.slot;
  const std::uint32_t replica_count = std::ranges::count_if(start.members, [](const auto& address) {
    return address.replica_index != recovery::placeholder_index;
  });
  if (start.is_forced && replica_count < start.generation.configuration().replica_count() / 2 + 1) {
    environment_.forced_voter_indexes.try_emplace(start.generation.id());
  }
  environment_.wait_for_disk(replica_index_);
  if (has_exited_ || (!environment_.machines[replica_index_].disk.member && !join_cluster(start))) {
    has_exited_ = true;
    return;
  }
  id_ = get_files().member_id;
  database_ = get_files().seed;
  follow_leader(get_files().term, 0);
  while (!has_exited_ && !is_removed()) {
    run_tick();
    const Duration interval = environment_.random.draw_duration(1ms, tick_interval_max);
    environment_.scheduler.sleep_for(interval);
    tick_time_ += interval;
    while (is_paused && !has_exited_) {
      environment_.scheduler.sleep_for(tick_interval_max);
    }
  }
  has_exited_ = true;
}

etcd::Status FakeMember::get_status() const {
  return {
      .member_id = id_,
      .leader_id = leader_id_,
      .log_size = (database_.get_revision() - database_.trimmed_revision) * environment_.entry_size,
      .is_learner = !database_.is_voter(id_)};
}

std::uint64_t FakeMember::propose_entry(RaftEntry entry) {
  const std::uint64_t request_id = entry.request_id = environment_.random();
  results_[request_id] = std::nullopt;
  FakeMember* const leader = find_peer(leader_id_);
  if (leader != nullptr && leader->is_leader()) {
    MemberFiles& files = leader->get_files();
    if (entry.changes_membership() && leader->pending_change_count_ > leader->applied_count_) {
      entry = {};
    } else if (entry.changes_membership()) {
      leader->pending_change_count_ = files.entries.size() + 1;
    }
    entry.term = files.term;
    files.entries.push_back(entry);
  }
  return request_id;
}

FakeMember* FakeMember::find_process(std::uint32_t replica_index) const {
  FakeMember* const member = environment_.machines[replica_index].member.get();
  const bool is_running = member != nullptr && member->id_ != 0 && !member->has_exited_;
  return is_running && environment_.is_reachable(replica_index_, replica_index) ? member : nullptr;
}

FakeMember* FakeMember::find_peer(std::uint64_t member_id) const {
  for (std::uint32_t index = 0; index < environment_.machines.size(); ++index) {
    const auto& member = environment_.machines[index].member;
    if (member && member->id_ == member_id) {
      return find_process(index);
    }
  }
  return nullptr;
}

// A joining etcd takes its id from the first peer that answers, by its own address.
bool FakeMember::join_cluster(const MemberStart& start) {
  for (std::uint32_t index = 0; index < environment_.machines.size(); ++index) {
    const FakeMember* const peer = find_process(index);
    if (peer == nullptr ||
        std::ranges::count(start.members, recovery::MemberAddress{index, peer->slot_}) == 0) {
      continue;
    }
    const std::vector<Member>& members = peer->database_.members;
    if (members.size() != start.members.size() ||
        std::ranges::any_of(members, [&](const Member& member) {
          return std::ranges::count(start.members, member.address) == 0;
        })) {
      return false;
    }
    const recovery::MemberAddress address{replica_index_, slot_};
    const std::uint64_t id = std::ranges::find(members, address, &Member::address)->id;
    if (peer->database_.published_ids.contains(id)) {
      return false;
    }
    environment_.machines[replica_index_].disk.member = {peer->get_files().cluster_id, id};
    return true;
  }
  return false;
}

// A peer that has applied the removal refuses the member's streams, which makes the member exit.
bool FakeMember::is_removed() const {
  for (std::uint32_t index = 0; index < environment_.machines.size(); ++index) {
    const FakeMember* const peer = find_process(index);
    if (peer != nullptr && peer->database_.removed_ids.contains(id_)) {
      return true;
    }
  }
  return false;
}

void FakeMember::run_tick() {
  if (is_leader()) {
    replicate_log();
  }
  apply_entries();
  if (!is_leader() && tick_time_ >= election_time_ && database_.is_voter(id_)) {
    run_election();
  }
  if (!is_ready_ && leader_id_ != 0 && tick_time_ >= publish_time_) {
    publish_time_ = tick_time_ + publish_retry_interval;
    propose_entry({.type = RaftEntry::Type::publish, .member_id = id_});
  }
}

void FakeMember::follow_leader(std::uint64_t term, std::uint64_t leader_id) {
  get_files().term = term;
  leader_id_ = leader_id;
  lease_end_time_ = tick_time_ + (leader_id != 0 ? election_timeout : 0s);
  election_time_ =
      tick_time_ + environment_.random.draw_duration(election_timeout, 2 * election_timeout);
}

void FakeMember::run_election() {
  MemberFiles& files = get_files();
  follow_leader(files.term, 0);
  std::vector<FakeMember*> supporters;
  std::uint64_t highest_term = files.term;
  const bool has_won = database_.has_quorum([&](const Member& member) {
    FakeMember* const peer = find_peer(member.id);
    if (peer == nullptr || peer->is_leader() || peer->tick_time_ < peer->lease_end_time_) {
      return false;
    }
    const MemberFiles& other = peer->get_files();
    highest_term = std::max(highest_term, other.term);
    if (std::pair(other.get_last_term(), other.entries.size()) >
        std::pair(files.get_last_term(), files.entries.size())) {
      return false;
    }
    supporters.push_back(peer);
    return true;
  });
  if (!has_won || highest_term > files.term) {
    files.term = highest_term;
    return;
  }
  progress_.clear();
  for (FakeMember* const supporter : supporters) {
    supporter->follow_leader(highest_term + 1, 0);
    progress_[supporter->id_].contact_time = tick_time_;
  }
  leader_id_ = id_;
  pending_change_count_ = files.entries.size();
  files.entries.push_back({.term = files.term});
}

void FakeMember::replicate_log() {
  const MemberFiles& files = get_files();
  for (const Member& member : database_.members) {
    FakeMember* const peer = find_peer(member.id);
    if (peer == nullptr || environment_.random.draw_bernoulli(message_loss_probability)) {
      continue;
    }
    if (peer->get_files().term > files.term) {
      follow_leader(peer->get_files().term, 0);
      return;
    }
    if (peer != this) {
      send_entries(*peer);
    }
    progress_[member.id] = {files.entries.size(), tick_time_};
  }
  for (std::size_t count = files.entries.size();
       count > commit_count_ && files.entries[count - 1].term == files.term; --count) {
    if (database_.has_quorum(
            [&](const Member& member) { return progress_[member.id].match_count >= count; })) {
      commit_count_ = count;
      check_copy_count();
    }
  }
  if (!database_.has_quorum([&](const Member& member) {
        return tick_time_ - progress_[member.id].contact_time < 2 * election_timeout;
      })) {
    follow_leader(files.term, 0);
  }
}

void FakeMember::check_copy_count() {
  const recovery::Generation& generation =
      environment_.machines[replica_index_].disk.generation.value();
  const auto& applied = database_.configuration_record.configuration;
  const recovery::Configuration& configuration =
      applied && applied->generation_number() == generation.number() ? *applied
                                                                     : generation.configuration();
  recovery::ReplicaSet holders;
  for (const Member& member : database_.members) {
    if (progress_[member.id].match_count >= commit_count_) {
      holders.set(member.address.replica_index);
    }
  }
  // `recover` lets a minority serve. Each of its replicas then holds each entry.
  std::size_t expected_count = configuration.replica_count() / 2 + 1;
  if (const auto forced = environment_.forced_voter_indexes.find(generation.id());
      forced != environment_.forced_voter_indexes.end()) {
    for (const Member& member : database_.members) {
      if (!member.is_learner && !member.is_placeholder()) {
        forced->second.insert(member.address.replica_index);
      }
    }
    expected_count = std::min(expected_count, forced->second.size());
  }
  if (holders.count() < expected_count && !environment_.violation) {
    environment_.violation =
        fmt::format("generation {} committed on {} of {} replicas", generation.number(),
                    holders.count(), configuration.replica_count());
  }
}

void FakeMember::send_entries(FakeMember& follower) {
  const MemberFiles& source = get_files();
  MemberFiles& target = follower.get_files();
  follower.follow_leader(source.term, id_);
  if (target.entries.empty()) {
    follower.database_ = target.seed = source.seed;
  }
  auto common_count = std::min(std::ssize(source.entries), std::ssize(target.entries));
  while (common_count > 0 &&
         source.entries[common_count - 1].term != target.entries[common_count - 1].term) {
    --common_count;
  }
  target.entries.resize(common_count);
  target.entries.insert(target.entries.end(), source.entries.begin() + common_count,
                        source.entries.end());
  follower.commit_count_ = std::max(follower.commit_count_, commit_count_);
}

void FakeMember::apply_entries() {
  while (applied_count_ < commit_count_) {
    const RaftEntry& entry = get_files().entries.at(applied_count_++);
    get_files().committed_count = applied_count_;
    const bool is_accepted = database_.apply_entry(entry);
    if (const auto result = results_.find(entry.request_id); result != results_.end()) {
      result->second = is_accepted;
      is_ready_ |= entry.type == RaftEntry::Type::publish;
    }
  }
}

}  // namespace cedarline::directory::simulation
