#include "directory/core/fence_runner.hpp"

#include <ranges>

#include "base/backoff.hpp"
#include "protocol/directory/directive.hpp"

namespace cedarline::directory {
namespace {

constexpr Backoff retransmission_backoff{300ms, 2400ms};
/// After this many transmissions, a silent member is taken to be absent.
constexpr int silent_transmission_count = 3;
/// A batch costs two signature operations for each member, so frequent fences share one.
constexpr Duration batch_interval = 20ms;
/// A member answers after a sync of its disk.
constexpr Duration batch_lifetime = 20s;

}  // namespace

TimePoint FenceRunner::Run::estimate_end_time(TimePoint silent_time) const {
  auto times = ready_times;
  std::ranges::replace(times, no_deadline, silent_time);
  const auto last = times.begin() + witness::fence_quorum - 1;
  std::ranges::nth_element(times, last);
  return *last;
}

void FenceRunner::schedule_run(UserId user, Run& run, TimePoint due_time) {
  schedule_.erase({run.due_time, user});
  run.due_time = due_time;
  if (due_time != no_deadline) {
    schedule_.emplace(due_time, user);
  }
}

void FenceRunner::add_fence(TimePoint send_time, UserId user, const Fence& fence) {
  erase_fence(user);
  Run& run = runs_[user] = {.fence = fence};
  run.ready_times.fill(no_deadline);
  add_erased_members(run);
  schedule_run(user, run, run.is_finished() ? no_deadline : send_time);
}

void FenceRunner::add_erased_members(Run& run) const {
  run.acknowledgements |= erased_members_;
  for (std::size_t index = 0; index < witness::roster_size; ++index) {
    if (erased_members_[index]) {
      run.ready_times[index] = TimePoint::min();
    }
  }
}

std::vector<UserId> FenceRunner::set_erased_members(const MemberSet& members) {
  std::vector<UserId> finished_users;
  if (std::exchange(erased_members_, members) == members) {
    return finished_users;
  }
  for (auto& [user, run] : runs_) {
    const bool was_finished = run.is_finished();
    add_erased_members(run);
    if (run.is_finished() && !was_finished) {
      schedule_run(user, run, no_deadline);
      finished_users.push_back(user);
    }
  }
  return finished_users;
}

void FenceRunner::erase_fence(UserId user) {
  if (const auto node = runs_.extract(user)) {
    schedule_.erase({node.mapped().due_time, user});
  }
}

void FenceRunner::expedite_fence(TimePoint now, UserId user) {
  if (const auto match = runs_.find(user); match != runs_.end() &&
                                           match->second.transmission_count == 0 &&
                                           !match->second.is_finished()) {
    schedule_run(user, match->second, std::min(now, match->second.due_time));
  }
}

FenceRunner::Progress FenceRunner::get_progress(UserId user, const Fence& fence) const {
  const auto match = runs_.find(user);
  if (match == runs_.end() || match->second.fence.position != fence.position) {
    return {};
  }
  const Run& run = match->second;
  // The first answers may be from the few members that must wait.
  const TimePoint end_time = run.estimate_end_time(
      run.transmission_count < silent_transmission_count ? TimePoint::min() : no_deadline);
  return {run.is_finished(), end_time == no_deadline ? std::nullopt : std::optional(end_time),
          run.parties};
}

std::optional<FenceRunner::Batch> FenceRunner::take_due_batch(TimePoint now, std::uint64_t nonce,
                                                              const MemberSet& absent_members) {
  if (now < poll_timeout()) {
    return std::nullopt;
  }
  while (!sent_batches_.empty() && sent_batches_.begin()->second.send_time + batch_lifetime < now) {
    sent_batches_.erase(sent_batches_.begin());
  }
  Batch batch;
  SentBatch sent{now};
  while (!schedule_.empty() && schedule_.begin()->first <= now &&
         sent.fences.size() < directive_fences_max) {
    const UserId user = schedule_.begin()->second;
    Run& run = runs_.at(user);
    for (std::size_t index = 0; index < witness::roster_size; ++index) {
      const bool is_waiting = run.ready_times[index] > now && run.ready_times[index] != no_deadline;
      const bool is_skipped =
          absent_members[index] && run.transmission_count >= silent_transmission_count;
      if (!run.acknowledgements[index] && !is_waiting && !is_skipped) {
        batch.recipients.set(index);
      }
    }
    if (run.transmission_count == 0) {
      run.start_time = now;
    }
    const TimePoint end_time = run.estimate_end_time();
    // The members that become ready now have not been asked since they named that time.
    const Duration delay =
        retransmission_backoff.get_limit(end_time == run.due_time ? 0 : run.transmission_count);
    ++run.transmission_count;
    schedule_run(user, run, std::min(now + delay, end_time > now ? end_time : no_deadline));
    add_floor(batch.floors, {user, run.fence.login_epoch, run.fence.installation_tag});
    sent.fences.emplace_back(user, run.fence.position);
  }
  next_batch_time_ = sent.fences.size() < directive_fences_max ? now + batch_interval : now;
  if (batch.recipients.any()) {
    sent_batches_[nonce] = std::move(sent);
  }
  return batch;
}

std::vector<UserId> FenceRunner::handle_report(TimePoint now, const proto::WitnessReport& report) {
  const auto batch = sent_batches_.find(report.nonce());
  if (batch == sent_batches_.end() ||
      std::cmp_not_equal(batch->second.fences.size(), report.fences_size())) {
    return {};
  }
  const std::size_t member_index = report.member_index();
  std::vector<UserId> finished_users;
  auto result = report.fences().begin();
  for (const auto& [user, position] : batch->second.fences) {
    const proto::FenceResult& fence = *result++;
    const auto match = runs_.find(user);
    if (match == runs_.end() || match->second.fence.position != position ||
        match->second.is_finished() || match->second.acknowledgements[member_index]) {
      continue;
    }
    Run& run = match->second;
    run.ready_times[member_index] =
        now + std::min<Duration>(std::chrono::milliseconds(fence.wait_ms()), witness::witness_wait);
    if (fence.wait_ms() == 0) {
      run.acknowledgements.set(member_index);
      for (const std::uint64_t party : fence.parties() | std::views::take(fence_parties_max)) {
        if (std::ranges::find(run.parties, UserId{party}) == run.parties.end()) {
          run.parties.push_back(UserId{party});
        }
      }
    }
    if (run.is_finished()) {
      schedule_run(user, run, no_deadline);
      finished_users.push_back(user);
    } else if (const TimePoint end_time = run.estimate_end_time(); end_time > now) {
      schedule_run(user, run, std::min(run.due_time, end_time));
    }
  }
  return finished_users;
}

TimePoint FenceRunner::poll_timeout() const {
  return schedule_.empty() ? no_deadline : std::max(schedule_.begin()->first, next_batch_time_);
}

Duration FenceRunner::get_oldest_age(TimePoint now) const {
  Duration age{};
  for (const auto& [user, run] : runs_) {
    if (run.transmission_count > 0 && !run.is_finished()) {
      age = std::max(age, now - run.start_time);
    }
  }
  return age;
}

bool FenceRunner::has_unanswered_fence() const {
  return std::ranges::any_of(runs_ | std::views::values, [](const Run& run) {
    return run.transmission_count >= silent_transmission_count &&
           run.estimate_end_time() == no_deadline;
  });
}

}  // namespace cedarline::directory
