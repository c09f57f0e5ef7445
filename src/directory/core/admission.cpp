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

/// As booked_queue_delay_max, for a sign-in without a slot.
constexpr Duration unbooked_queue_delay_max = 100ms;
/// For any sign-in while the socket's filter drops nearly all retransmissions.
constexpr Duration filtered_queue_delay_max = 500ms;
/// Above this delay, reading lists yields to permits and to booked sign-ins.
constexpr Duration list_read_queue_delay_max = 200ms;
/// When the queue persists, it yields to all sign-ins.
constexpr Duration saturated_list_read_queue_delay_max = 70ms;
static_assert(saturated_list_read_queue_delay_max < unbooked_queue_delay_max);
/// Refusing a later page wastes the earlier ones. After this delay, the client retransmits it.
constexpr Duration later_page_queue_delay_max = 350ms;

/// Covers the drift of a client's clock, and the difference between replicas' log clocks.
constexpr Duration slot_early_tolerance = 250ms;
/// Covers one failed attempt and the longest back-off after it.
constexpr Duration slot_lifetime = 40s;
constexpr Duration backlog_max = 10min;
/// Bounds the work that replaying an admitted request causes.
constexpr std::uint32_t uncharged_count_max = 6;

/// CPU time, relative to a resume (journal/directory-admission.md).
constexpr double resume_work = 1;
constexpr double password_work = 6;
constexpr double list_read_work = 2;
constexpr double refusal_work = 0.45;
constexpr double drop_work = 0.1;

}  // namespace

AdmissionDecision Admission::decide_admission(TimePoint now, const Policy& policy,
                                              const AdmissionRequest& request) {
  const auto& [client_id, token, has_cookie, is_resume, is_heavily_filtered, queue_delay] = request;
  const std::optional<Slot> slot = verify_token(now, client_id, token);
  const bool is_continuation = slot && slot->is_continuation;
  const std::scoped_lock lock(mutex_);
  queue_delay_ = queue_delay;
  if (!policy.booked_retries) {
    return {tier_capacity_ == 0 || is_continuation ? Verdict::admit : Verdict::enqueue};
  }
  if (is_heavily_filtered) {
    estimator_.confirm_flood(now);
  }
  estimator_.add_queue_delay(now, queue_delay_);
  RecentClient& client = recent_clients_[client_id % recent_client_count];
  if (client.client_id != client_id) {
    client = {.client_id = client_id};
  }
  if ((is_continuation || now < client.admission_expiry) &&
      client.uncharged_count < uncharged_count_max) {
    ++client.uncharged_count;
    charge_overhead(now, resume_work);
    return {Verdict::admit};
  }
  const bool has_slot = slot && !is_continuation;
  if (has_slot && slot->time > now + slot_early_tolerance) {
    charge_overhead(now, refusal_work);
    return {Verdict::refuse, slot->time - now, token};
  }
  const double work = is_resume ? resume_work : password_work;
  if (is_heavily_filtered && queue_delay <= filtered_queue_delay_max && !is_capped(work)) {
    estimator_.add_work(work);
    client.admission_expiry = now + reply_deadline;
    return {Verdict::admit};
  }
  // A slot gives priority once.
  if (has_capacity(now, has_slot && now >= client.admission_expiry)) {
    consume_capacity(now, work);
    client.admission_expiry = now + reply_deadline;
    return {Verdict::admit};
  }
  charge_overhead(now, refusal_work);
  // Only a client that is still waiting returns a cookie, so abandoned attempts book nothing.
  // A saturated replica cannot afford the second exchange, which doubles the cost of a refusal.
  const bool is_cpu_bound = estimator_.is_saturated(now) || (last_slot_ > now && !is_capped(work));
  if (!has_cookie && !has_slot && !(is_resume && is_cpu_bound)) {
    return {Verdict::demand_cookie};
  }
  return book_slot(now, client, work);
}

bool Admission::try_shed_request(TimePoint now, const Policy& policy, Duration queue_delay) {
  const std::scoped_lock lock(mutex_);
  if (!policy.booked_retries || !estimator_.is_flooded(now)) {
    return false;
  }
  estimator_.add_queue_delay(now, queue_delay);
  charge_overhead(now, drop_work);
  return true;
}

bool Admission::try_admit_list_read(TimePoint now, Duration queue_delay, bool is_continuation) {
  const std::scoped_lock lock(mutex_);
  const Duration first_page_delay_max = estimator_.is_saturated(now)
                                            ? saturated_list_read_queue_delay_max
                                            : list_read_queue_delay_max;
  const bool is_admitted =
      queue_delay <= (is_continuation ? later_page_queue_delay_max : first_page_delay_max);
  // Work that fills the queue uncounted would lower the measured capacity in every window.
  estimator_.add_work(is_admitted ? list_read_work : refusal_work);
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
  consume_capacity(now, resume_work);
  return true;
}

bool Admission::is_saturated(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return estimator_.is_saturated(now);
}

void Admission::set_tier_capacity(double sign_ins_per_second) {
  const std::scoped_lock lock(mutex_);
  tier_capacity_ = sign_ins_per_second;
}

bool Admission::has_capacity(TimePoint now, bool has_slot) const {
  if (has_slot) {
    return queue_delay_ <= booked_queue_delay_max && service_time_ <= now + overcommit_duration;
  }
  return queue_delay_ <= unbooked_queue_delay_max &&
         service_time_ <= (last_slot_ > now ? now - reserved_duration : now);
}

void Admission::consume_capacity(TimePoint now, double work) {
  service_time_ = std::max(service_time_, now - burst_duration) +
                  from_seconds(1 / limit_rate(estimator_.get_rate() / work));
  estimator_.add_work(work);
}

// It takes capacity from clients without a slot, but never from those with one.
void Admission::charge_overhead(TimePoint now, double work) {
  if (service_time_ <= now - reserved_duration) {
    service_time_ =
        std::max(service_time_, now - burst_duration) + from_seconds(work / estimator_.get_rate());
  }
  estimator_.add_work(work);
}

AdmissionDecision Admission::book_slot(TimePoint now, RecentClient& client, double work) {
  if (client.slot <= now) {
    if (last_slot_ > now + backlog_max) {
      SeededRandom random(hash_integers(client.client_id, now.time_since_epoch().count()));
      return {Verdict::refuse, random.draw_duration(1s, backlog_max)};
    }
    last_slot_ = std::max({last_slot_, service_time_, now + queue_delay_}) +
                 from_seconds(1 / limit_rate(estimator_.get_booking_rate() / work));
    client.slot = last_slot_;
  }
  return {Verdict::refuse, client.slot - now, encode_token(now, client.client_id, {client.slot})};
}

double Admission::limit_rate(double sign_ins_per_second) const {
  return tier_capacity_ > 0
             ? std::min(sign_ins_per_second, tier_capacity_ / state_.get_live_replica_count())
             : sign_ins_per_second;
}

bool Admission::is_capped(double work) const {
  const double measured_rate = estimator_.get_booking_rate() / work;
  return limit_rate(measured_rate) < measured_rate;
}

AdmissionToken Admission::issue_continuation_token(TimePoint now, std::uint64_t client_id) const {
  return encode_token(now, client_id, {.time = now, .is_continuation = true});
}

AdmissionToken Admission::encode_token(TimePoint now, std::uint64_t client_id,
                                       const Slot& slot) const {
  const Duration log_time = state_.get_log_time(now) + (slot.time - now);
  const std::uint64_t encoded =
      static_cast<std::uint64_t>(log_time.count()) * 2 + (slot.is_continuation ? 1 : 0);
  return {encoded, authority_.compute_token_tag(client_id, encoded)};
}

std::optional<Admission::Slot> Admission::verify_token(TimePoint now, std::uint64_t client_id,
                                                       const AdmissionToken& token) const {
  if (token.tag == 0 || token.tag != authority_.compute_token_tag(client_id, token.slot)) {
    return std::nullopt;
  }
  const Slot slot{now + (Duration(token.slot / 2) - state_.get_log_time(now)),
                  is_continuation_token(token)};
  return now <= slot.time + slot_lifetime ? std::optional(slot) : std::nullopt;
}

void Admission::fill_status(TimePoint now, ReplicaStatus& status) const {
  const std::scoped_lock lock(mutex_);
  status.is_shedding = last_slot_ > now;
  status.admission_rate = static_cast<std::uint32_t>(limit_rate(estimator_.get_rate()));
  status.backlog_ms =
      static_cast<std::uint32_t>(to_milliseconds(std::max(last_slot_, now) - now).count());
}

}  // namespace cedarline::directory
