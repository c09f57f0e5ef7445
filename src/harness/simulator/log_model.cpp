#include "harness/simulator/log_model.hpp"

#include <algorithm>
#include <utility>

#include "base/ids.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration commit_delay_min = 1ms;
constexpr Duration commit_delay_max = 4ms;
constexpr Duration delivery_delay_max = 1ms;
constexpr Duration election_delay_min = 300ms;
constexpr Duration election_delay_max = 600ms;
/// Longer than a ring permit, so that a stale replica is exercised.
constexpr Duration faulty_delay_max = 3s;
constexpr double stall_probability = 0.5;

}  // namespace

LogModel::LogModel(std::size_t member_count, std::uint64_t seed, double fault_probability)
    : random_(seed),
      fault_probability_(fault_probability),
      members_(member_count),
      leader_index_(random_.draw_below(member_count)) {}

bool LogModel::has_quorum() const {
  return 2 * std::ranges::count(members_, true, &Member::is_connected) > std::ssize(members_);
}

Duration LogModel::draw_delay(Duration low, Duration high) {
  return random_.draw_duration(
      low, random_.draw_bernoulli(fault_probability_) ? faulty_delay_max : high);
}

void LogModel::propose_entry(TimePoint now, std::size_t member_index, Bytes entry) {
  if (random_.draw_bernoulli(fault_probability_)) {
    proposals_.emplace(now + random_.draw_duration(commit_delay_min, faulty_delay_max),
                       Proposal{member_index, entry});
  }
  if (!random_.draw_bernoulli(fault_probability_)) {
    proposals_.emplace(now + draw_delay(commit_delay_min, commit_delay_max),
                       Proposal{member_index, std::move(entry)});
  }
}

void LogModel::set_connected(TimePoint now, std::size_t member_index, bool is_connected) {
  if (std::exchange(members_.at(member_index).is_connected, is_connected) == is_connected) {
    return;
  }
  members_[member_index].receive_time = no_deadline;
  has_leader_ = has_leader_ && members_[leader_index_].is_connected && has_quorum();
  if (has_leader_) {
    resume_replication(now);
  } else {
    election_time_ = has_quorum()
                         ? now + random_.draw_duration(election_delay_min, election_delay_max)
                         : no_deadline;
  }
}

const Bytes* LogModel::find_next_entry(std::size_t member_index,
                                       directory::Revision revision) const {
  return to_underlying(revision) < members_[member_index].received_count
             ? &entries_.at(to_underlying(revision) - trimmed_count_)
             : nullptr;
}

void LogModel::trim_entries(directory::Revision revision) {
  for (; trimmed_count_ < to_underlying(revision); ++trimmed_count_) {
    entries_.pop_front();
  }
}

void LogModel::elect_leader() {
  do {
    leader_index_ = random_.draw_below(members_.size());
  } while (!members_[leader_index_].is_connected);
  has_leader_ = true;
  election_time_ = no_deadline;
}

void LogModel::resume_replication(TimePoint now) {
  for (Proposal& proposal : std::exchange(stalled_proposals_, {})) {
    propose_entry(now, proposal.member_index, std::move(proposal.entry));
  }
  schedule_delivery(now);
}

void LogModel::schedule_delivery(TimePoint now) {
  for (Member& member : members_) {
    if (member.is_connected && member.receive_time == no_deadline) {
      member.receive_time = now + draw_delay({}, delivery_delay_max);
    }
  }
}

void LogModel::handle_timeout(TimePoint now) {
  if (election_time_ <= now) {
    elect_leader();
    resume_replication(now);
  }
  while (!proposals_.empty() && proposals_.begin()->first <= now) {
    Proposal proposal = std::move(proposals_.extract(proposals_.begin()).mapped());
    if (has_leader_ && members_[proposal.member_index].is_connected) {
      entries_.push_back(std::move(proposal.entry));
      schedule_delivery(now);
    } else if (random_.draw_bernoulli(stall_probability)) {
      stalled_proposals_.push_back(std::move(proposal));
    }
  }
  for (Member& member : members_) {
    if (member.receive_time <= now) {
      member.receive_time = no_deadline;
      member.received_count = trimmed_count_ + entries_.size();
    }
  }
}

TimePoint LogModel::poll_timeout() const {
  TimePoint timeout =
      std::min(election_time_, proposals_.empty() ? no_deadline : proposals_.begin()->first);
  for (const Member& member : members_) {
    timeout = std::min(timeout, member.receive_time);
  }
  return timeout;
}

}  // namespace cedarline::harness
