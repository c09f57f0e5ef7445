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

LogModel::LogModel(std::size_t member_count, std::uint64_t seed, double fault_probability,
                   RttFunction get_rtt)
    : random_(seed),
      fault_probability_(fault_probability),
      get_rtt_(std::move(get_rtt)),
      members_(member_count),
      leader_index_(random_.draw_below(member_count)) {}

bool LogModel::has_quorum() const {
  return 2 * std::ranges::count(members_, true, &Member::is_connected) > std::ssize(members_);
}

Duration LogModel::get_leader_rtt(std::size_t member_index) const {
  return get_rtt_ ? get_rtt_(leader_index_, member_index) : Duration{};
}

Duration LogModel::get_quorum_rtt(std::size_t member_index) const {
  if (!get_rtt_ || !has_quorum()) {
    return {};
  }
  std::vector<Duration> rtts;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].is_connected) {
      rtts.push_back(get_rtt_(member_index, index));
    }
  }
  std::ranges::sort(rtts);
  return rtts[members_.size() / 2];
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
    const Duration network_delay = get_leader_rtt(member_index) / 2 + get_quorum_rtt(leader_index_);
    proposals_.emplace(now + network_delay + draw_delay(commit_delay_min, commit_delay_max),
                       Proposal{member_index, std::move(entry)});
  }
}

void LogModel::set_connected(TimePoint now, std::size_t member_index, bool is_connected) {
  if (std::exchange(members_.at(member_index).is_connected, is_connected) == is_connected) {
    return;
  }
  members_[member_index].deliveries.clear();
  has_leader_ = has_leader_ && members_[leader_index_].is_connected && has_quorum();
  if (has_leader_) {
    resume_replication(now);
  } else {
    begin_election(now);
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

// A pre-vote and a vote follow the timeout.
void LogModel::begin_election(TimePoint now) {
  election_time_ = no_deadline;
  if (!has_quorum()) {
    return;
  }
  do {
    candidate_index_ = random_.draw_below(members_.size());
  } while (!members_[candidate_index_].is_connected);
  election_time_ = now + random_.draw_duration(election_delay_min, election_delay_max) +
                   2 * get_quorum_rtt(candidate_index_);
}

void LogModel::resume_replication(TimePoint now) {
  for (Proposal& proposal : std::exchange(stalled_proposals_, {})) {
    propose_entry(now, proposal.member_index, std::move(proposal.entry));
  }
  schedule_delivery(now);
}

void LogModel::schedule_delivery(TimePoint now) {
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].is_connected) {
      members_[index].deliveries.push_back(
          {now + get_leader_rtt(index) / 2 + draw_delay({}, delivery_delay_max),
           trimmed_count_ + entries_.size()});
    }
  }
}

void LogModel::handle_timeout(TimePoint now) {
  if (election_time_ <= now) {
    leader_index_ = candidate_index_;
    has_leader_ = true;
    election_time_ = no_deadline;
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
    while (!member.deliveries.empty() && member.deliveries.front().time <= now) {
      member.received_count = member.deliveries.front().entry_count;
      member.deliveries.pop_front();
    }
  }
}

TimePoint LogModel::poll_timeout() const {
  TimePoint timeout =
      std::min(election_time_, proposals_.empty() ? no_deadline : proposals_.begin()->first);
  for (const Member& member : members_) {
    if (!member.deliveries.empty()) {
      timeout = std::min(timeout, member.deliveries.front().time);
    }
  }
  return timeout;
}

}  // namespace cedarline::harness
