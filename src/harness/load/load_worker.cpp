#include "harness/load/load_worker.hpp"

#include <numeric>
#include <random>

#include <fmt/core.h>

#include "base/result.hpp"
#include "crypto/secure_random.hpp"
#include "crypto/user_name.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration tick_interval = 1ms;
/// A closed loop adapts its concurrency to this latency, so that it does not overload the
/// directory.
constexpr Duration closed_loop_latency_target = 150ms;
constexpr std::size_t concurrency_min = 64;
constexpr std::size_t concurrency_max = 4096;
constexpr Duration closed_loop_timeout = 60s;
/// A generator that has fallen behind must still read its sockets.
constexpr int arrivals_per_tick_max = 512;
constexpr int user_draws_max = 64;
constexpr std::uint64_t activity_slot_count = std::uint64_t{1} << 40;
constexpr std::uint64_t logged_wrong_answers_max = 10;

std::vector<LoadUser> create_users(const LoadOptions& options, std::uint32_t thread_index,
                                   std::uint32_t first_rank, std::uint32_t end_rank) {
  const Permutation accounts = get_account_order(options.account_count);
  std::vector<LoadUser> users;
  users.reserve((end_rank - first_rank) / options.thread_count + 1);
  for (std::uint64_t rank = first_rank + thread_index; rank < end_rank;
       rank += options.thread_count) {
    const auto index = static_cast<UserIndex>(
        accounts.map_forward(rank * options.instance_count + options.instance_index));
    if (!options.concurrent_population ||
        options.concurrent_population->find_first_device(index) == no_device) {
      users.push_back({.index = index, .id = crypto::derive_user_id(format_user_name(index))});
    }
  }
  if (users.empty()) {
    throw InputError("--concurrent-scenario uses all the accounts of one thread; raise --users");
  }
  return users;
}

}  // namespace

LoadWorker::LoadWorker(const LoadOptions& options, std::uint32_t thread_index,
                       std::uint32_t first_rank, std::uint32_t end_rank)
    : options_(options),
      thread_index_(thread_index),
      random_(crypto::SecureRandom()()),
      users_(create_users(options, thread_index, first_rank, end_rank)),
      activity_(users_.size(), activity_slot_count, options.zipf_exponent),
      requests_(loop_, options.network.replicas, random_),
      clients_(options, loop_, random_),
      operations_(options, requests_, clients_, random_,
                  std::bind_front(&LoadWorker::handle_outcome, this)) {}

void LoadWorker::handle_outcome(const Operation& operation, OperationOutcome outcome,
                                std::string_view error) {
  if (outcome == OperationOutcome::wrong && ++wrong_answer_count_ <= logged_wrong_answers_max) {
    fmt::print(stderr, "wrong answer to {} of {}: {}\n", get_kind_name(operation.kind),
               format_user_name(operation.user->index), error);
  }
  record_outcome_(operation, outcome, runtime::read_boot_clock() - operation.scheduled_time);
}

void LoadWorker::run_ticks(const std::function<bool(TimePoint)>& tick) {
  // Between ticks the thread waits on its sockets, as SIPp does, so that a replica on this machine
  // pays for waking its generator as Kamailio does.
  runtime::Timer timer(loop_, [&](TimePoint now) {
    clients_.handle_timeouts(now);
    requests_.retransmit_requests(now);
    if (tick(now)) {
      timer.set_deadline(now + tick_interval);
    } else {
      loop_.stop();
    }
  });
  timer.set_deadline(runtime::read_boot_clock());
  loop_.run();
}

LoadStatistics LoadWorker::run_closed_loop(OperationKind kind,
                                           const std::function<bool(const LoadUser&)>& is_selected,
                                           TimePoint deadline) {
  std::deque<LoadUser*> queue;
  for (LoadUser& user : users_) {
    if (is_selected(user)) {
      queue.push_back(&user);
    }
  }
  LoadStatistics statistics;
  std::size_t concurrency = concurrency_min;
  TimePoint last_answer_time = runtime::read_boot_clock();
  record_outcome_ = [&](const Operation& operation, OperationOutcome outcome, Duration latency) {
    statistics.add_operation(kind, outcome, latency);
    const bool is_fast =
        outcome == OperationOutcome::succeeded && latency < closed_loop_latency_target;
    concurrency =
        std::clamp(is_fast ? concurrency + 1 : concurrency - 1, concurrency_min, concurrency_max);
    if (outcome == OperationOutcome::refused || outcome == OperationOutcome::timed_out) {
      queue.push_back(operation.user);
    } else {
      last_answer_time = operation.scheduled_time + latency;
    }
  };
  run_ticks([&](TimePoint now) {
    if (now > last_answer_time + closed_loop_timeout) {
      throw std::runtime_error(fmt::format("the directory has served no {} for {} s",
                                           get_kind_name(kind), to_seconds(closed_loop_timeout)));
    }
    for (; !queue.empty() && now < deadline && requests_.size() < concurrency; queue.pop_front()) {
      operations_.start_operation({.kind = kind, .user = queue.front(), .scheduled_time = now});
    }
    return requests_.size() > 0;
  });
  return statistics;
}

LoadStatistics LoadWorker::enrol_users() {
  LoadStatistics statistics = run_closed_loop(
      OperationKind::password_sign_in, [](const LoadUser&) { return true; },
      runtime::read_boot_clock() + options_.enrolment_duration_max);
  std::erase_if(users_, [](const LoadUser& user) { return user.session.id == 0; });
  if (users_.empty()) {
    throw std::runtime_error("no user of a thread has signed in within --enrolment-seconds");
  }
  activity_ = ZipfPartition(users_.size(), activity_slot_count, options_.zipf_exponent);
  operations_.use_fresh_exchange_keys();
  return statistics;
}

LoadStatistics LoadWorker::read_back_writes() {
  // A user whose last sign-in was refused needs a session to read the list.
  LoadStatistics statistics = run_closed_loop(
      OperationKind::password_sign_in,
      [](const LoadUser& user) { return user.known_contacts != 0 && user.session.id == 0; });
  statistics.merge_from(run_closed_loop(OperationKind::session_read, [this](const LoadUser& user) {
    return user.session.id != 0 && random_.draw_bernoulli(options_.read_back_share);
  }));
  statistics.merge_from(run_closed_loop(OperationKind::list_read, [](const LoadUser& user) {
    return user.known_contacts != 0 && user.session.id != 0;
  }));
  return statistics;
}

void LoadWorker::create_pool() {
  const std::size_t supernode_count =
      (options_.supernode_count - thread_index_ - 1) / options_.thread_count + 1;
  pool_.emplace(options_, thread_index_, users_, std::min(supernode_count, users_.size()), loop_,
                requests_, random_);
}

void LoadWorker::run_pool(const std::function<bool(TimePoint, EmulatedPool&)>& tick) {
  run_ticks([&](TimePoint now) { return tick(now, *pool_); });
}

void LoadWorker::offer_load(TimePoint start_time, const IntervalSink& sink) {
  // In the order of OperationKind.
  const std::array rates{options_.sign_ins_per_second * (1 - options_.password_share),
                         options_.sign_ins_per_second * options_.password_share,
                         options_.writes_per_second,
                         options_.permits_per_second,
                         options_.list_reads_per_second,
                         options_.session_reads_per_second};
  std::discrete_distribution<int> kinds(rates.begin(), rates.end());
  const double mean_gap_seconds = options_.thread_count / std::reduce(rates.begin(), rates.end());
  const TimePoint end_time = start_time + options_.duration;
  const auto get_index = [&](TimePoint time) { return (time - start_time) / options_.interval; };
  std::map<std::int64_t, LoadStatistics> intervals;
  std::map<std::int64_t, std::uint64_t> outstanding_counts;
  TimePoint last_write_time = start_time;
  record_outcome_ = [&](const Operation& operation, OperationOutcome outcome, Duration latency) {
    intervals[get_index(operation.scheduled_time)].add_operation(operation.kind, outcome, latency);
    if (outcome == OperationOutcome::succeeded) {
      intervals[get_index(operation.scheduled_time)].count_success(
          get_index(operation.scheduled_time + latency));
    }
    --outstanding_counts[get_index(operation.scheduled_time)];
    if (operation.kind == OperationKind::contact_write && outcome == OperationOutcome::succeeded) {
      const TimePoint now = operation.scheduled_time + latency;
      intervals[get_index(operation.scheduled_time)].add_write_gap(
          now - std::exchange(last_write_time, now));
    }
  };

  TimePoint arrival_time = start_time;
  std::int64_t open_index = 0;
  run_ticks([&](TimePoint now) {
    for (int count = 0; count < arrivals_per_tick_max && arrival_time < std::min(now, end_time);
         ++count, arrival_time += draw_exponential(random_, mean_gap_seconds)) {
      LoadStatistics& statistics = intervals[get_index(arrival_time)];
      statistics.add_lag(runtime::read_boot_clock() - arrival_time);
      if (auto operation = draw_operation(static_cast<OperationKind>(kinds(random_)))) {
        operation->scheduled_time = arrival_time;
        ++outstanding_counts[get_index(arrival_time)];
        operations_.start_operation(*operation);
      } else {
        statistics.count_skipped_arrival();
      }
    }
    const TimePoint interval_end =
        std::min(start_time + (open_index + 1) * options_.interval, end_time);
    if (std::min(arrival_time, now) < interval_end || outstanding_counts[open_index] > 0) {
      return true;
    }
    sink(open_index, intervals[open_index]);
    intervals.erase(open_index);
    outstanding_counts.erase(open_index++);
    return interval_end < end_time;
  });
}

std::optional<Operation> LoadWorker::draw_operation(OperationKind kind) {
  const bool is_permit = kind == OperationKind::permit;
  const bool is_sign_in = kind <= OperationKind::password_sign_in;
  LoadUser* user = draw_idle_user(is_permit || kind == OperationKind::contact_write, !is_sign_in);
  LoadUser* caller = is_permit ? draw_idle_user(false, true) : nullptr;
  if (user == nullptr || (is_permit && caller == nullptr)) {
    return std::nullopt;
  }
  return Operation{.kind = user->device.id == 0 ? OperationKind::password_sign_in : kind,
                   .user = user,
                   .caller = caller};
}

LoadUser* LoadWorker::draw_idle_user(bool is_skewed, bool needs_session) {
  for (int count = 0; count < user_draws_max; ++count) {
    LoadUser& user =
        users_[is_skewed ? activity_.draw_rank(random_) : random_.draw_below(users_.size())];
    if (!user.is_busy && (!needs_session || user.session.id != 0)) {
      return &user;
    }
  }
  return nullptr;
}

}  // namespace cedarline::harness
