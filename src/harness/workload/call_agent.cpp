#include "harness/workload/call_agent.hpp"

#include "harness/workload/audio_meter.hpp"
#include "harness/workload/schedule.hpp"

namespace cedarline::harness {
namespace {

/// A muted call shows its liveness with as many frames as Opus sends in silence (RFC 6716, 2.1.9).
constexpr Duration muted_frame_interval = 400ms;
/// Shorter silences of a muted call are mostly single lost frames.
constexpr Duration muted_gap_threshold = 2s;
constexpr DurationRange answer_delay{500ms, 2500ms};
static_assert(answer_delay.max <= answer_delay_max);
/// From the dial, for a call that rings and is never answered.
constexpr Duration ring_timeout = 20s;
/// The ends connect at different times, and each must send for call_duration_min.
constexpr Duration hang_up_delay_min = call_duration_min + 1s;
/// After a longer stall, the missed frames are skipped rather than sent in a burst.
constexpr Duration frame_backlog_max = 100ms;
constexpr int callee_draws_max = 8;
constexpr DurationRange redial_delay{1s, 5s};

/// The low bits of a CallId, which tell the callee's agent how to treat the call.
enum class CallType : std::uint8_t { muted, sampled, probe };
constexpr std::uint64_t call_type_count = 3;

CallType get_call_type(CallId call) {
  return static_cast<CallType>(to_underlying(call) % call_type_count);
}

// AccountAgent's command ids have 32 bits, and a CallId has 53.
constexpr std::uint64_t dial_command_flag = std::uint64_t{1} << 63;
constexpr CommandId untracked_command{std::uint64_t{1} << 62};

std::uint32_t count_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(to_milliseconds(duration).count());
}

struct Surge {
  double multiplier = 1;
  /// When the multiplier next changes.
  TimePoint end;
};

Surge get_surge(const Workload& workload, std::uint32_t region, TimePoint time) {
  Surge surge{.end = workload.measurement_end};
  for (const ScenarioEvent& event : workload.scenario.events) {
    const auto* action = std::get_if<CallSurgeEvent>(&event.action);
    if (action == nullptr || action->region.value_or(region) != region) {
      continue;
    }
    const TimePoint start = workload.measurement_start + event.at;
    if (time < start) {
      surge.end = std::min(surge.end, start);
    } else if (time < start + action->duration) {
      surge.multiplier *= action->multiplier;
      surge.end = std::min(surge.end, start + action->duration);
    }
  }
  return surge;
}

}  // namespace

struct CallAgent::Call {
  CallId id{};
  bool is_caller = false;
  host_message::ProbeRequest probe;
  /// Of the caller of a traffic call. Its `time` is unused.
  Redial attempt;
  DeviceIndex charged_relay = no_device;
  TimePoint answer_time = no_deadline;
  TimePoint hang_up_time = no_deadline;
  TimePoint next_frame_time = no_deadline;
  TimePoint connect_time = no_deadline;
  TimePoint last_audio_time;
  std::uint32_t frame_count = 0;
  Duration short_gap_max{};
  /// The size follows the rate event, as the bit rate of an encoder does.
  std::size_t sent_frame_size = sizeof(TestFrame);
  std::size_t received_frame_size = sizeof(TestFrame);
  /// Of a connected, sampled call.
  std::optional<AudioMeter> meter;

  bool is_connected() const { return connect_time != no_deadline; }
  bool is_sampled() const { return get_call_type(id) == CallType::sampled; }
};

CallAgent::CallAgent(Device& device)
    : device_(device), arrival_random_(device.make_random(Stream::call_arrival)) {
  schedule_first_arrival();
}

CallAgent::~CallAgent() = default;

bool CallAgent::is_call_command(CommandId id) { return id >= untracked_command; }

bool CallAgent::is_probe_call(CallId call) { return get_call_type(call) == CallType::probe; }

bool CallAgent::is_current(CallId call) const { return call_ && call_->id == call; }

bool CallAgent::has_open_sample() const {
  if (!call_) {
    return false;
  }
  const TimePoint now = device_.get_time();
  return !call_->is_connected() || call_->frame_count == 0 ||
         now - call_->last_audio_time >= call_duration_min;
}

double CallAgent::get_call_rate() const {
  const Workload& workload = device_.get_workload();
  return workload.scenario.traffic.calls_per_user_hour / to_seconds(1h) *
         workload.population.get_activity_weight(device_.get_profile().user);
}

// Durations are exponential, so the steady state needs only the right share of callers in a call.
void CallAgent::schedule_first_arrival() {
  const Workload& workload = device_.get_workload();
  const TimePoint ramp_start =
      std::max(device_.get_time(), workload.measurement_start - workload.options.warm_up / 4);
  const Duration ramp = workload.measurement_start - ramp_start;
  schedule_arrival(ramp_start);
  if (ramp <= Duration{}) {
    return;
  }
  const double offered_load =
      get_call_rate() * to_seconds(workload.scenario.traffic.call_duration_mean - ramp / 2);
  if (offered_load > 0 && arrival_random_.draw_bernoulli(offered_load / (1 + offered_load))) {
    next_arrival_ = std::min(next_arrival_, ramp_start + arrival_random_.draw_duration({}, ramp));
  }
}

void CallAgent::schedule_arrival(TimePoint after) {
  const Workload& workload = device_.get_workload();
  const double rate = get_call_rate();
  next_arrival_ = no_deadline;
  while (rate > 0 && after < workload.measurement_end) {
    const Surge surge = get_surge(workload, device_.get_profile().region, after);
    if (surge.multiplier > 0) {
      const TimePoint time =
          after + draw_exponential(arrival_random_, 1 / (rate * surge.multiplier));
      if (time < surge.end) {
        next_arrival_ = time;
        return;
      }
    }
    after = surge.end;
  }
}

void CallAgent::dial_arrival() {
  const Workload& workload = device_.get_workload();
  SeededRandom random(arrival_random_());
  schedule_arrival(next_arrival_);
  if (call_ || device_.get_state().is_superseded) {
    return;
  }
  // A user knows who has gone offline for the day, but not who is rebooting.
  for (int count = 0; count < callee_draws_max; ++count) {
    const DeviceIndex callee = workload.population.draw_popular_host(random);
    const UserIndex user = workload.population.get_profile(callee).user;
    if (user != device_.get_user() && is_in_session(workload, callee, device_.get_time())) {
      dial_traffic_call(
          {.user = user,
           .remaining_count = static_cast<std::uint8_t>(workload.scenario.traffic.redial_count),
           .is_media_sampled = random.draw_bernoulli(workload.options.media_sample_fraction)});
      return;
    }
  }
}

void CallAgent::dial_traffic_call(const Redial& attempt) {
  dial_user(attempt.user, {.purpose = CallPurpose::traffic}, attempt);
}

void CallAgent::schedule_redial() {
  if (call_->attempt.remaining_count == 0) {
    return;
  }
  redial_ = call_->attempt;
  --redial_.remaining_count;
  redial_.time = device_.get_time() + device_.make_random(Stream::redial, to_underlying(call_->id))
                                          .draw_duration(redial_delay.min, redial_delay.max);
}

void CallAgent::dial_redial() {
  const Redial attempt = std::exchange(redial_, {});
  if (!call_ && !device_.get_state().is_superseded &&
      device_.get_time() < device_.get_workload().measurement_end) {
    dial_traffic_call(attempt);
  }
}

void CallAgent::dial_probe(const host_message::ProbeRequest& request) {
  dial_user(device_.get_workload().population.get_profile(request.target).user, request, {});
}

void CallAgent::dial_user(UserIndex user, const host_message::ProbeRequest& request,
                          const Redial& attempt) {
  const bool is_media_sampled = attempt.is_media_sampled;
  CallType type = is_media_sampled ? CallType::sampled : CallType::muted;
  if (request.purpose != CallPurpose::traffic) {
    type = CallType::probe;
  }
  const std::uint64_t call_number = std::uint64_t{++device_.get_state().call_count} *
                                        device_.get_workload().population.get_host_count() +
                                    device_.get_index();
  const CallId id{call_number * call_type_count + to_underlying(type)};
  call_ = std::make_unique<Call>(Call{.id = id,
                                      .is_caller = true,
                                      .probe = request,
                                      .hang_up_time = device_.get_time() + ring_timeout});
  // The peer may refuse the command at once, which ends the call.
  call_->attempt = attempt;
  const auto is_listed = [&](UserIndex owner, UserIndex contact) {
    return std::ranges::binary_search(
        device_.get_workload().population.get_contact_graph().list_contacts(owner), contact);
  };
  device_.add_record(record::CallDialed{
      id, user, request.purpose, is_media_sampled,
      type == CallType::probe ? std::optional(request.target) : std::nullopt,
      !is_listed(user, device_.get_user()) || !is_listed(device_.get_user(), user)});
  device_.send_command(CommandId{dial_command_flag | to_underlying(id)},
                       {.kind = CommandKind::call, .user = format_user_name(user), .call_id = id});
}

void CallAgent::send_call_command(CommandKind kind) {
  device_.add_record(record::CallCommandSent{call_->id, kind});
  device_.send_command(untracked_command, {.kind = kind, .call_id = call_->id});
}

void CallAgent::hang_up() {
  if (call_) {
    send_call_command(CommandKind::hang_up);
    close_call();
  }
}

void CallAgent::handle_reply(CommandId id, const Reply& reply) {
  if (id == untracked_command) {
    return;
  }
  const CallId call{to_underlying(id) & ~dial_command_flag};
  auto error = reply.error ? std::optional(reply.error->code) : std::nullopt;
  // Two users who dial each other share one call, which is judged under the other's dial.
  if (!error && reply.call_id != call) {
    error = ErrorCode::busy;
  }
  device_.add_record(record::DialReplied{call, error});
  if (!is_current(call)) {
    return;
  }
  if (is_probe_call(call)) {
    call_->hang_up_time = device_.get_time();
    if (!error || error == ErrorCode::busy) {
      device_.send_message(call_->probe.target,
                           host_message::ProbeSucceeded{call_->probe.probe_number});
    }
  }
  if (error) {
    if (error != ErrorCode::busy && error != ErrorCode::blocked) {
      schedule_redial();
    }
    close_call();
  }
}

void CallAgent::handle_ringing(CallId call) {
  device_.add_record(record::Ringing{call});
  // The user's dial still waits for the CPU, and the peer would refuse it during the probe's ring.
  if (is_probe_call(call) && call_ && call_->is_caller && device_.is_busy()) {
    device_.add_record(record::CallCommandSent{call, CommandKind::reject});
    device_.send_command_first(untracked_command, {.kind = CommandKind::reject, .call_id = call});
    return;
  }
  close_call();
  call_ = std::make_unique<Call>(Call{.id = call});
  if (!is_probe_call(call)) {
    call_->answer_time =
        device_.get_time() + device_.make_random(Stream::call_timing, to_underlying(call))
                                 .draw_duration(answer_delay.min, answer_delay.max);
  }
}

void CallAgent::handle_connected(CallId call) {
  device_.add_record(record::CallConnected{call, is_current(call) && call_->is_sampled()});
  if (!is_current(call)) {
    return;
  }
  const TimePoint now = device_.get_time();
  if (call_->answer_time != no_deadline) {
    call_->answer_time = now;
  }
  call_->connect_time = now;
  call_->last_audio_time = now;
  call_->next_frame_time = std::min(call_->next_frame_time, now);
  if (call_->is_sampled()) {
    call_->meter.emplace(device_.get_run_time());
  }
  if (call_->is_caller) {
    SeededRandom random = device_.make_random(Stream::call_timing, to_underlying(call));
    const Duration mean = device_.get_workload().scenario.traffic.call_duration_mean;
    call_->hang_up_time =
        now + std::max(draw_exponential(random, to_seconds(mean)), hang_up_delay_min);
    charge_relay();
  }
}

void CallAgent::handle_ended(CallId call, CallEndReason reason) {
  if (is_current(call)) {
    if (reason == CallEndReason::permit_expired || reason == CallEndReason::connection_lost) {
      schedule_redial();
    }
    close_call();
  }
  device_.add_record(record::CallEnded{call, reason});
}

void CallAgent::close_call() {
  if (!call_) {
    return;
  }
  if (call_->is_connected()) {
    record_silence();
  }
  if (call_->meter) {
    record_impaired_seconds();
    device_.add_record(record::AudioSummary{call_->id, call_->frame_count,
                                            count_milliseconds(call_->short_gap_max)});
  }
  release_relay();
  if (is_deferring_arrival()) {
    next_arrival_ = std::max(next_arrival_, device_.get_time());
    redial_.time = std::max(redial_.time, device_.get_time());
  }
  call_.reset();
}

void CallAgent::record_silence() {
  const Duration silence = device_.get_time() - call_->last_audio_time;
  call_->last_audio_time = device_.get_time();
  if (!call_->is_sampled()) {
    if (silence >= muted_gap_threshold) {
      device_.add_record(
          record::AudioGap{call_->id, count_milliseconds(silence - muted_frame_interval)});
    }
  } else if (silence >= audio_gap_threshold) {
    device_.add_record(record::AudioGap{call_->id, count_milliseconds(silence)});
  } else {
    call_->short_gap_max = std::max(call_->short_gap_max, silence);
  }
}

void CallAgent::record_impaired_seconds() {
  std::optional<AudioMeter>& meter = call_->meter;
  if (!meter) {
    return;
  }
  const Duration now = device_.get_run_time();
  while (const std::optional<Duration> start = meter->poll_impaired_second(now)) {
    device_.add_record(record::AudioImpaired{call_->id, count_milliseconds(now - *start)});
  }
}

void CallAgent::handle_audio(CallId call, ByteView frame) {
  if (!is_current(call)) {
    return;
  }
  if (call_->frame_count++ == 0) {
    device_.add_record(record::AudioStarted{call});
  }
  if (call_->is_connected()) {
    record_silence();
  }
  if (std::exchange(call_->received_frame_size, frame.size()) != frame.size()) {
    charge_relay();
  }
  record_impaired_seconds();
  if (std::optional<AudioMeter>& meter = call_->meter) {
    meter->add_frame(device_.get_run_time(), frame);
  }
}

void CallAgent::handle_path_change(const overlay::MediaPathChanged& path) {
  const DeviceIndex relay = path.is_direct || path.relays.empty()
                                ? no_device
                                : device_.get_platform().find_host(path.relays.front());
  const CallType type = get_call_type(path.call_id);
  if (type == CallType::sampled) {
    device_.add_record(record::MediaPathChanged{path.call_id, relay});
  } else if (type == CallType::muted && is_current(path.call_id) && call_->is_caller &&
             relay != call_->charged_relay) {
    release_relay();
    call_->charged_relay = relay;
    charge_relay();
  }
}

void CallAgent::handle_rate_change(const overlay::AudioRateChanged& rate) {
  if (is_current(rate.call_id)) {
    call_->sent_frame_size = std::min(rate.frame_size_max, sizeof(TestFrame));
    charge_relay();
  }
}

void CallAgent::charge_relay() {
  if (call_->charged_relay != no_device && call_->is_connected()) {
    const Duration remaining = std::max<Duration>(call_->hang_up_time - device_.get_time(), 1ms);
    const std::uint32_t low_rate_count = (call_->sent_frame_size < sizeof(TestFrame) ? 1 : 0) +
                                         (call_->received_frame_size < sizeof(TestFrame) ? 1 : 0);
    device_.send_message(call_->charged_relay,
                         host_message::RelayCharge{count_milliseconds(remaining), low_rate_count});
  }
}

void CallAgent::release_relay() {
  if (call_ && call_->charged_relay != no_device) {
    device_.send_message(std::exchange(call_->charged_relay, no_device),
                         host_message::RelayCharge{});
  }
}

void CallAgent::send_frame() {
  const TimePoint now = device_.get_time();
  const Duration interval = call_->is_sampled() || now - call_duration_min < call_->connect_time
                                ? Duration(audio_frame_interval)
                                : muted_frame_interval;
  const auto skipped_count = static_cast<std::uint32_t>(
      std::max(now - frame_backlog_max - call_->next_frame_time, Duration{}) / interval);
  const TimePoint send_time = call_->next_frame_time + skipped_count * interval;
  call_->next_frame_time = send_time + interval;
  const TestFrame frame =
      encode_test_frame(send_time - device_.get_workload().measurement_start, skipped_count);
  device_.send_audio(call_->id, ByteView(frame).first(call_->sent_frame_size));
}

void CallAgent::handle_resume() {
  if (next_arrival_ < device_.get_time()) {
    schedule_arrival(device_.get_time());
  }
  redial_ = {};
}

// A probe must not cost the user a call, so the user's dial waits for the probe to end.
bool CallAgent::is_deferring_arrival() const { return call_ && is_probe_call(call_->id); }

void CallAgent::handle_timeout() {
  const TimePoint now = device_.get_time();
  if (call_) {
    record_impaired_seconds();
  }
  if (call_ && call_->answer_time <= now) {
    call_->answer_time = no_deadline;
    call_->next_frame_time =
        std::min(call_->next_frame_time, now);  // As the client's built-in voice does.
    send_call_command(CommandKind::answer);
  }
  if (call_ && call_->hang_up_time <= now) {
    hang_up();
  }
  while (call_ && call_->next_frame_time <= now) {
    send_frame();
  }
  if (redial_.time <= now && !is_deferring_arrival()) {
    dial_redial();
  }
  while (next_arrival_ <= now && !is_deferring_arrival()) {
    dial_arrival();
  }
}

TimePoint CallAgent::poll_timeout() const {
  const TimePoint dial_time = std::min(next_arrival_, redial_.time);
  if (!call_) {
    return dial_time;
  }
  return std::min({is_deferring_arrival() ? no_deadline : dial_time, call_->answer_time,
                   call_->hang_up_time, call_->next_frame_time});
}

}  // namespace cedarline::harness
