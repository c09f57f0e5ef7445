#include "directory/core/admission.hpp"

namespace cedarline::directory {
namespace {

using Verdict = AdmissionDecision::Verdict;

/// How much unused capacity accumulates.
constexpr Duration burst_duration = 500ms;
/// While slots are booked, a client without one gets only capacity that has been unused this long.
constexpr Duration reserved_duration = 300ms;
static_assert(reserved_duration < burst_duration);
/// How far the holders of slots, whose arrivals jitter, may run ahead of the rate.
constexpr Duration overcommit_duration = 1s;

/// Unanswered clients dial TCP, and a connection costs about two resumes. While nearly all sign-ins
/// are dropped, connections therefore get 3% of the CPU time.
constexpr double work_per_accept = 64;
constexpr Duration accept_interval_max = 100ms;
constexpr double tcp_requests_per_accept = 2;

/// Of the measured capacity. Without headroom, the holders' queue would overflow.
constexpr double booked_share = 0.9;
/// Covers the drift of a client's clock, and the difference between replicas' log clocks.
constexpr Duration slot_early_tolerance = 250ms;
/// Covers one failed attempt and the longest back-off after it.
constexpr Duration slot_lifetime = 40s;
/// Password sign-ins may pass the booked resumes at this fraction of the rate, which the headroom
/// of the slots absorbs.
constexpr int early_slot_spacing = 10;
constexpr Duration early_slot_horizon = 3s;
constexpr Duration backlog_max = 10min;
/// Bounds the work that replaying an admitted request causes.
constexpr std::uint32_t uncharged_count_max = 6;

/// CPU time, relative to a resume (journal/decisions/directory-admission.md).
constexpr double resume_work = 1;
constexpr double password_work = 6;
constexpr double list_read_work = 2;
constexpr double refusal_work = 0.45;
constexpr double drop_work = 0.2;

}  // namespace

AdmissionDecision Admission::decide_admission(TimePoint now, const Policy& policy,
                                              const AdmissionRequest& request) {
  const auto& [client_id, token, has_cookie, is_resume, socket_queue, log_queue_delay] = request;
  const std::optional<Slot> slot = verify_token(now, client_id, token);
  const bool is_continuation = slot && slot->is_continuation;
  const std::scoped_lock lock(mutex_);
  if (!policy.booked_retries) {
    return {tier_capacity_ == 0 || is_continuation ? Verdict::admit : Verdict::enqueue};
  }
  const Duration queue_delay = socket_queue.delay.value_or(0s) + log_queue_delay;
  controller_.add_sign_in(
      now, slot || has_cookie ? Priority::booked_sign_in : Priority::new_sign_in,
      {socket_queue.delay ? std::optional(queue_delay) : std::nullopt, socket_queue.drop_count});
  // Nothing would refuse a copy of this resume either, so it needs no entry, which is a cache miss.
  if (is_resume && !slot && tier_capacity_ == 0 && log_queue_delay == 0s &&
      !controller_.is_saturated(now)) {
    controller_.add_work(resume_work);
    return {Verdict::admit};
  }
  RecentClient& client = recent_clients_[client_id % recent_client_count];
  if (client.client_id != client_id) {
    client = {.client_id = client_id};
  }
  if (controller_.is_saturated(now) && socket_queue.delay &&
      now - *socket_queue.delay < client.answer_time) {
    controller_.add_work(drop_work);
    return {Verdict::drop};
  }
  client.answer_time = now;
  if ((is_continuation || now < client.admission_expiry) &&
      client.uncharged_count < uncharged_count_max) {
    ++client.uncharged_count;
    controller_.add_work(resume_work);
    return {Verdict::admit};
  }
  const bool has_slot = slot && !is_continuation;
  if (has_slot && slot->time > now + slot_early_tolerance) {
    controller_.add_work(refusal_work);
    return {Verdict::refuse, slot->time - now, token};
  }
  const double work = is_resume ? resume_work : password_work;
  // A slot gives priority once.
  const bool has_priority = has_slot && now >= client.admission_expiry;
  // Refusals take the CPU time of grants: half a grant for a resume, and in a flood all of it. The
  // limit on the socket's queue then bounds the delay instead (journal/decisions/goodput.md).
  const bool is_refusal_cheap = !is_resume && !controller_.is_flooded(now);
  const bool is_overloaded =
      (is_refusal_cheap || log_queue_delay > socket_queue.delay.value_or(0s)) &&
      controller_.is_delay_excessive(
          now, has_priority ? Priority::booked_sign_in : Priority::new_sign_in, queue_delay);
  if (!is_overloaded && has_capacity(now, has_priority)) {
    consume_capacity(now);
    controller_.add_work(work);
    client.admission_expiry = now + reply_deadline;
    return {Verdict::admit};
  }
  controller_.add_work(refusal_work);
  // Only a client that is still waiting returns a cookie, so abandoned attempts book nothing.
  // A saturated replica cannot afford the second exchange, which doubles the cost of a refusal.
  if (!has_cookie && !has_slot && !(is_resume && controller_.is_saturated(now))) {
    return {Verdict::demand_cookie};
  }
  return book_slot(now, client, is_resume, queue_delay);
}

void Admission::record_expired_sign_in(TimePoint now, Duration queue_delay) {
  const std::scoped_lock lock(mutex_);
  controller_.set_queue_delay(now, Priority::new_sign_in, queue_delay);
}

bool Admission::try_admit_probe(TimePoint now, const QueueSample& socket_queue) {
  const std::scoped_lock lock(mutex_);
  if (!controller_.add_probe(now, socket_queue.drop_count)) {
    return false;
  }
  controller_.add_work(refusal_work);
  return true;
}

bool Admission::try_pass_tcp_request(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  const Duration interval = get_accept_interval(now);
  return interval == 0s ||
         tcp_limiter_.try_consume(
             now, {tcp_requests_per_accept / to_seconds(interval), ReceiveLimits::queue_size_min});
}

Duration Admission::get_accept_interval(TimePoint now) const {
  return std::min(from_seconds(work_per_accept * controller_.get_drop_share(now) /
                               controller_.get_capacity(now)),
                  accept_interval_max);
}

bool Admission::try_admit_list_read(TimePoint now, Duration queue_delay, bool is_continuation) {
  const std::scoped_lock lock(mutex_);
  const bool is_admitted = !controller_.is_delay_excessive(
      now, is_continuation ? Priority::later_list_page : Priority::background, queue_delay);
  // Lists yield to sign-ins, so their work is part of the capacity for sign-ins.
  controller_.add_work(is_admitted ? list_read_work : refusal_work);
  return is_admitted;
}

TimePoint Admission::get_service_time() const {
  const std::scoped_lock lock(mutex_);
  return service_time_;
}

bool Admission::try_consume_capacity(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  if (service_time_ > now) {
    return false;
  }
  consume_capacity(now);
  return true;
}

bool Admission::is_saturated(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return controller_.is_saturated(now);
}

ReceiveLimits Admission::get_receive_limits(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return {controller_.find_queue_limit(now), controller_.is_overflowing(),
          get_accept_interval(now)};
}

void Admission::set_tier_capacity(double sign_ins_per_second) {
  const std::scoped_lock lock(mutex_);
  tier_capacity_ = sign_ins_per_second;
}

bool Admission::has_capacity(TimePoint now, bool has_slot) const {
  if (tier_capacity_ == 0) {
    return true;
  }
  if (has_slot) {
    return service_time_ <= now + overcommit_duration;
  }
  return service_time_ <= (last_slot_ > now ? now - reserved_duration : now);
}

void Admission::consume_capacity(TimePoint now) {
  service_time_ = std::max(service_time_, now - burst_duration) +
                  from_seconds(1 / limit_rate(OverloadController::capacity_max));
}

AdmissionDecision Admission::book_slot(TimePoint now, RecentClient& client, bool is_resume,
                                       Duration queue_delay) {
  if (client.slot <= now) {
    if (last_slot_ > now + backlog_max) {
      SeededRandom random(hash_integers(client.client_id, now.time_since_epoch().count()));
      return {Verdict::refuse, random.draw_duration(1s, backlog_max)};
    }
    const TimePoint start = now + queue_delay;
    const double work = is_resume ? resume_work : password_work;
    const Duration interval =
        from_seconds(1 / limit_rate(booked_share * controller_.get_capacity(now) / work));
    last_slot_ = std::max({last_slot_, service_time_, start}) + interval;
    client.slot = last_slot_;
    // A device that resumes can already call. One that needs its password cannot.
    const TimePoint early_slot = std::max(last_early_slot_, start) + early_slot_spacing * interval;
    if (is_resume) {
      last_resume_slot_ = last_slot_;
    } else if (early_slot < std::min(last_resume_slot_, now + early_slot_horizon)) {
      client.slot = last_early_slot_ = early_slot;
    }
  }
  return {Verdict::refuse, client.slot - now, encode_token(now, client.client_id, {client.slot})};
}

double Admission::limit_rate(double sign_ins_per_second) const {
  return tier_capacity_ > 0
             ? std::min(sign_ins_per_second, tier_capacity_ / state_.get_live_replica_count())
             : sign_ins_per_second;
}

AdmissionToken Admission::issue_continuation_token(TimePoint now, std::uint64_t client_id) const {
  return encode_token(now, client_id, {.time = now, .is_continuation = true});
}

AdmissionToken Admission::encode_token(TimePoint now, std::uint64_t client_id,
                                       const Slot& slot) const {
  const Duration log_time = state_.get_log_time(now) + (slot.time - now);
  const std::uint64_t encoded =
      static_cast<std::uint64_t>(log_time.count()) * 2 + (slot.is_continuation ? 1 : 0);
  return {encoded, authority_.compute_token_tag(client_id, state_.get_epoch_floor(), encoded)};
}

std::optional<Admission::Slot> Admission::verify_token(TimePoint now, std::uint64_t client_id,
                                                       const AdmissionToken& token) const {
  if (token.tag == 0 ||
      token.tag != authority_.compute_token_tag(client_id, state_.get_epoch_floor(), token.slot)) {
    return std::nullopt;
  }
  const Slot slot{now + (Duration(token.slot / 2) - state_.get_log_time(now)), token.slot % 2 == 1};
  return now <= slot.time + slot_lifetime ? std::optional(slot) : std::nullopt;
}

void Admission::fill_status(TimePoint now, ReplicaStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.is_shedding = last_slot_ > now;
  // Only a saturated replica has measured its capacity.
  const bool has_limit = tier_capacity_ > 0 || controller_.is_saturated(now);
  status.admission_rate =
      has_limit
          ? static_cast<std::uint32_t>(std::max(1.0, limit_rate(controller_.get_capacity(now))))
          : 0;
  status.backlog_ms =
      static_cast<std::uint32_t>(to_milliseconds(std::max(last_slot_, now) - now).count());
}

}  // namespace cedarline::directory
