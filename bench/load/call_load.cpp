#include "base/constants.hpp"
#include "user.hpp"

namespace cedarline::bench {
namespace {

/// A closed loop of calls between random idle users. The caller hangs up when both ends have
/// connected, and the call succeeds when both have seen that.
class CallLoad {
 public:
  explicit CallLoad(const Options& options)
      : options_(options), group_(options, !options.is_relay_only) {
    for (User& user : group_.users) {
      (get_idle_callers().size() > idle_users_.size() ? idle_users_ : get_idle_callers())
          .push_back(&user);
    }
  }

  Totals generate_load() {
    return options_.ring_duration > 0s ? measure_steady_state() : measure_whole_calls();
  }

 private:
  Totals measure_whole_calls() {
    wait_for_start(group_.loop);
    end_time_ = runtime::read_boot_clock() + options_.duration;
    group_.take_server_datagram_count();
    start_calls();
    group_.loop.run_for(options_.duration);
    wait_until(group_.loop, reply_deadline, [this] { return open_call_count_ == 0; });
    totals_.server_datagram_count = group_.take_server_datagram_count();
    return totals_;
  }

  /// A call outlasts the measurement, so the calls are staggered before it, and those that end
  /// during it count.
  Totals measure_steady_state() {
    const TimePoint start_time = runtime::read_boot_clock();
    for (in_flight_count_ = 0; in_flight_count_ < options_.in_flight_count;) {
      ++in_flight_count_;
      start_calls();
      group_.loop.run_for(start_time +
                          options_.ring_duration * in_flight_count_ / options_.in_flight_count -
                          runtime::read_boot_clock());
    }
    wait_for_start(group_.loop);
    totals_ = {.offered_count = open_call_count_};
    group_.take_server_datagram_count();
    group_.loop.run_for(options_.duration);
    totals_.offered_count -= open_call_count_;
    totals_.server_datagram_count = group_.take_server_datagram_count();
    return totals_;
  }

  struct Call {
    User& caller;
    User& callee;
    TimePoint dial_time;
    int connected_count = 0;
    int ended_count = 0;
    bool has_failed = false;
  };

  /// A restart outdates a user's location, so callers that restart are never called.
  std::vector<User*>& get_idle_callers() {
    return options_.restarts_caller ? idle_restarting_callers_ : idle_users_;
  }

  User& take_random_user(std::vector<User*>& users) {
    std::swap(users[random_.draw_below(users.size())], users.back());
    User& user = *users.back();
    users.pop_back();
    return user;
  }

  void start_calls() {
    const TimePoint now = runtime::read_boot_clock();
    while (now < end_time_ && open_call_count_ < in_flight_count_ && idle_users_.size() >= 2) {
      start_call(now);
    }
  }

  void start_call(TimePoint dial_time) {
    ++totals_.offered_count;
    const auto call = std::make_shared<Call>(
        Call{take_random_user(get_idle_callers()), take_random_user(idle_users_), dial_time});
    call->caller.on_call_progress = call->callee.on_call_progress =
        [this, call](User::CallProgress progress) { advance_call(*call, progress); };
    ++open_call_count_;
    if (options_.restarts_caller) {
      call->caller.restart_peer();
    }
    call->caller.place_call(call->callee);
  }

  // The users of a failed call stay out of the idle lists, because its events may still arrive.
  void advance_call(Call& call, User::CallProgress progress) {
    if (call.has_failed) {
      return;
    }
    if (progress == User::CallProgress::connected) {
      if (++call.connected_count == 2) {
        totals_.latency.add_sample(runtime::read_boot_clock() - call.dial_time -
                                   options_.ring_duration);
        call.caller.hang_up();
      }
    } else if (progress == User::CallProgress::failed || call.connected_count != 2) {
      call.has_failed = true;
      --open_call_count_;
    } else if (++call.ended_count == 2) {
      ++totals_.succeeded_count;
      --open_call_count_;
      get_idle_callers().push_back(&call.caller);
      idle_users_.push_back(&call.callee);
    }
    start_calls();
  }

  const Options& options_;
  UserGroup group_;
  crypto::SecureRandom random_;
  std::vector<User*> idle_restarting_callers_;
  std::vector<User*> idle_users_;
  std::size_t open_call_count_ = 0;
  std::uint32_t in_flight_count_ = options_.in_flight_count;
  TimePoint end_time_ = no_deadline;
  Totals totals_;
};

}  // namespace

Totals generate_calls(const Options& options) { return CallLoad(options).generate_load(); }

}  // namespace cedarline::bench
