#include "supernode/uplink/estimator.hpp"

#include <algorithm>
#include <utility>

#include "base/backoff.hpp"

namespace cedarline::uplink {
namespace {

// Probes, which are sent in pairs

constexpr Duration idle_probe_interval = 4s;
constexpr Duration serving_probe_interval = 250ms;
constexpr Duration urgent_probe_interval = 50ms;
/// Late probes that show no queue, as under loss or a shortage of CPU time, must not keep up five
/// times the traffic. The burst lasts for the longest evidence twice.
constexpr Rate urgent_probe_rate{.units_per_second = 1, .burst_units = 48};
/// The most of the estimate that this peer's probes take, and likewise its echoes.
constexpr double probe_uplink_share = 0.1;
constexpr double probe_kbits = (probe_size_min + link::udp_header_size) * 8 / 1000.0;
constexpr double echo_burst_count = 64;
constexpr Duration reflector_sampling_interval = 1s;

// Decrease

/// Carries the keepalives and call signals of a supernode until its clients have moved.
constexpr double estimate_kbps_min = 24;
/// What the peer keeps while it yields to traffic that would take everything.
constexpr double yielding_capacity_share = 0.05;
/// The capacity may be that of a link that has since become slower.
constexpr double yielding_kbps_max = 250;
/// The estimate falls so far below the delivered rate that the queue drains in this time.
constexpr Duration drain_time = 600ms;
constexpr double decrease_factor_min = 0.3;
constexpr double decrease_factor_max = 0.85;
/// A queue that outlasts a decrease is someone else's.
constexpr double yielding_decrease_factor = 0.4;
/// Above this share of the capacity, the peer's own datagrams explain an intermittent queue.
constexpr double busy_share = 0.75;
constexpr Duration congestion_episode_gap = 2s;

// Drain

/// An uplink is normally measured sooner after its reflectors are known.
constexpr Duration drain_delay = 15s;
/// Long enough for two probes to each reflector.
constexpr Duration drain_duration = 2s;
constexpr double drain_kbps = 128;

// Increase

constexpr double initial_kbps = 256;
/// A train then adds half of its duration, 80 ms, to the queue of a link that it has saturated.
constexpr double train_gain = 1.5;
/// Beyond the measured capacity, a train is almost sure to add to the queue.
constexpr double capacity_train_gain = 1.25;
/// A smaller gain is within the error of a measurement.
constexpr double significant_gain = 1.12;
/// An uplink that passes this rate is taken to reach the cap. Such a train has 2 MB.
constexpr double train_kbps_max = 100'000;
/// They show that no queue stands, and how much random loss there is.
constexpr int echoes_before_train = 12;
constexpr Duration recovery_train_interval = 250ms;
constexpr Backoff train_backoff{1s, 64s};
/// A measured capacity starts the back-off near its end.
constexpr int settled_train_count = 4;
constexpr Duration capacity_lifetime = 1h;

/// Jitter and clock drift explain a queue that seems to grow by this share of the time.
constexpr double queue_growth_tolerance = 0.03;

/// In a shared FIFO queue a sender displaces other traffic, so more is delivered than is free. The
/// queue grows at the excess over the free rate, divided by the capacity.
double compute_available_kbps(double sent_kbps, double delivered_kbps, double capacity_kbps) {
  const double queue_growth = sent_kbps / std::max(delivered_kbps, 1.0) - 1;
  return std::min(delivered_kbps,
                  sent_kbps - capacity_kbps * std::max(queue_growth - queue_growth_tolerance, 0.0));
}

}  // namespace

Estimator::Estimator(link::UplinkScheduler& uplink, Random& random, DropCounters& drops,
                     ReflectorSource sample_reflectors, double cap_kbps, double prior_kbps)
    : uplink_(uplink),
      random_(random),
      drops_(drops),
      sample_reflectors_(std::move(sample_reflectors)),
      cap_kbps_(cap_kbps),
      prior_kbps_(prior_kbps) {
  set_estimate(initial_kbps);
}

void Estimator::set_mode(TimePoint now, Mode mode) {
  if (std::exchange(mode_, mode) != mode) {
    update_timeout(now);
  }
}

void Estimator::reset_capacity(TimePoint now, double capacity_kbps) {
  monitor_ = {};
  drain_state_ = DrainState::pending;
  drain_deadline_ = no_deadline;
  train_.reset();
  saturation_.reset();
  failed_train_count_ = echo_count_ = 0;
  next_train_time_ = now;
  capacity_expiry_ = now + random_.draw_duration({}, capacity_lifetime);
  capacity_kbps_ = std::min(capacity_kbps, cap_kbps_);
  set_estimate(capacity_kbps > 0 ? capacity_kbps : initial_kbps);
  update_timeout(now);
}

void Estimator::set_estimate(double kbps) {
  estimate_kbps_ = std::min(std::max(kbps, estimate_kbps_min), cap_kbps_);
  const double prior_kbps = capacity_kbps_ > 0 ? 0 : std::min(prior_kbps_, cap_kbps_);
  const double limit_kbps = drain_state_ == DrainState::active ? drain_kbps : cap_kbps_;
  uplink_.set_uplink_kbps(
      static_cast<std::uint32_t>(std::min(std::max(estimate_kbps_, prior_kbps), limit_kbps)));
}

// A queue that is full at the first probes becomes part of every base delay, and its loss passes
// for random. The monitor detects it only once it has been shorter.
void Estimator::update_drain(TimePoint now) {
  if (drain_state_ == DrainState::active && now >= drain_deadline_) {
    drain_state_ = DrainState::finished;
    // Trains raise the rate again, because a jump could refill the queue between two probes.
    if (!monitor_.get_responsive_reflectors(now).empty()) {
      prior_kbps_ = 0;
      estimate_kbps_ = std::min(estimate_kbps_, drain_kbps);
    }
    set_estimate(estimate_kbps_);
  } else if (drain_state_ == DrainState::pending && capacity_kbps_ == 0 &&
             monitor_.can_detect_congestion()) {
    drain_deadline_ = std::min(drain_deadline_, now + drain_delay);
    if (now >= drain_deadline_ && is_busy()) {
      drain_state_ = DrainState::active;
      drain_deadline_ = now + drain_duration;
      train_.reset();
      saturation_.reset();
      next_train_time_ = drain_deadline_;
      set_estimate(estimate_kbps_);
    }
  }
}

void Estimator::handle_datagram(TimePoint now, const Endpoint& source, ByteView bytes) {
  const Duration socket_delay = std::exchange(socket_delay_, {});
  const auto datagram = parse_datagram(source, bytes);
  const Rate echo_rate{probe_uplink_share * uplink_.get_uplink_kbps() / probe_kbits,
                       echo_burst_count};
  if (!datagram) {
    ++drops_.malformed;
  } else if (datagram->type == DatagramType::echo) {
    handle_echo(now, socket_delay, *datagram);
  } else if (datagram->type == DatagramType::probe && echo_limiter_.try_consume(now, echo_rate)) {
    answer_probe(uplink_, now - socket_delay, source.address, *datagram);
  }
}

void Estimator::handle_echo(TimePoint now, Duration socket_delay, const Datagram& echo) {
  record_scheduling_delay(std::max(socket_delay, now - std::min(now, timeout_)));
  if (!(train_ && train_->handle_echo(now, echo)) &&
      monitor_.handle_echo(now - socket_delay, echo)) {
    echo_count_ = std::min(echo_count_ + 1, echoes_before_train);
    if (const auto congestion = monitor_.detect_congestion(evidence_start_time_)) {
      handle_congestion(now, *congestion);
    }
  }
  if (now < timeout_) {
    update_timeout(now);
  }
}

void Estimator::record_scheduling_delay(Duration delay) {
  if (delay > 1ms) {
    monitor_.record_scheduling_delay(delay);
    if (train_) {
      train_->record_scheduling_delay(delay);
    }
  }
}

void Estimator::handle_timeout(TimePoint now) {
  if (now < timeout_) {
    return;
  }
  record_scheduling_delay(now - timeout_);
  update_drain(now);
  if (train_ && train_->is_finished(now)) {
    finish_train(now);
  }
  if (now >= probe_time_ + get_probe_interval(now)) {
    if (now < probe_time_ + serving_probe_interval) {
      urgent_limiter_.try_consume(now, urgent_probe_rate);
    }
    send_probe(now);
    send_probe(now);
  }
  if (is_train_due(now) && echo_count_ >= echoes_before_train && !monitor_.is_suspicious(now)) {
    start_train(now);
  }
  if (train_) {
    train_->handle_timeout(now);
  }
  update_timeout(now);
}

void Estimator::update_timeout(TimePoint now) {
  const TimePoint due_time = std::min(probe_time_ + get_probe_interval(now),
                                      train_ ? train_->poll_timeout() : no_deadline);
  timeout_ = mode_ == Mode::off ? no_deadline : std::max(now, due_time);
}

Duration Estimator::get_probe_interval(TimePoint now) const {
  Duration interval = idle_probe_interval;
  if (mode_ == Mode::serving) {
    const bool is_urgent = monitor_.is_suspicious(now) &&
                           RateLimiter(urgent_limiter_).try_consume(now, urgent_probe_rate);
    interval = is_urgent ? urgent_probe_interval : serving_probe_interval;
  } else if (monitor_.is_suspicious(now) || is_train_due(now)) {
    interval = serving_probe_interval;
  }
  if (capacity_kbps_ == 0 && echo_count_ < echoes_before_train) {
    interval = echo_count_ > 0 ? urgent_probe_interval : serving_probe_interval;
  }
  return std::max(interval,
                  from_seconds(2 * probe_kbits / (probe_uplink_share * uplink_.get_uplink_kbps())));
}

void Estimator::send_probe(TimePoint now) {
  probe_time_ = now;
  if (monitor_.needs_reflectors() && now >= next_sampling_time_) {
    next_sampling_time_ = now + reflector_sampling_interval;
    for (const Address& address : sample_reflectors_()) {
      monitor_.add_reflector(address);
    }
  }
  const Datagram probe{DatagramType::probe, random_()};
  if (const auto reflector =
          monitor_.start_probe(now, probe.token, uplink_.get_sent_byte_count())) {
    send_datagram(uplink_, *reflector, probe);
  } else {
    echo_count_ = 0;
  }
}

void Estimator::handle_congestion(TimePoint now, const Congestion& congestion) {
  if (congestion.is_intermittent && congestion.sent_kbps > busy_share * capacity_kbps_) {
    return;
  }
  // On a busy uplink, the queue that a train leaves takes a while to drain.
  if (congestion.queue_delay < ProbeTrain::duration / 2 &&
      congestion.delivered_kbps > congestion.sent_kbps &&
      now < train_end_time_ + congestion_episode_gap) {
    return;
  }
  const bool is_overrun = significant_gain * congestion.delivered_kbps < congestion.sent_kbps;
  const bool is_draining =
      congestion.delivered_kbps > (1 + queue_growth_tolerance) * congestion.sent_kbps;
  double factor = std::clamp(1 - to_seconds(congestion.queue_delay) / to_seconds(drain_time),
                             decrease_factor_min, decrease_factor_max);
  if (congestion.is_intermittent ||
      (!is_draining && now < congestion_time_ + congestion_episode_gap + congestion.queue_delay)) {
    factor = std::min(factor, yielding_decrease_factor);
  }
  double floor_kbps = std::min(yielding_capacity_share * capacity_kbps_, yielding_kbps_max);
  if (is_overrun) {
    floor_kbps = std::min(floor_kbps, decrease_factor_max * congestion.delivered_kbps);
  }
  const double limit_kbps =
      std::max(factor * compute_available_kbps(congestion.sent_kbps, congestion.delivered_kbps,
                                               capacity_kbps_),
               floor_kbps);
  prior_kbps_ = std::min(prior_kbps_, limit_kbps);
  set_estimate(std::min(estimate_kbps_, limit_kbps));
  congestion_time_ = evidence_start_time_ = now;
  urgent_limiter_ = {};
  train_.reset();
  saturation_.reset();
  failed_train_count_ = echo_count_ = 0;
  next_train_time_ = now + train_backoff.initial;
}

bool Estimator::is_busy() const { return 2 * uplink_.get_sent_rates().total_kbps > estimate_kbps_; }

bool Estimator::is_train_due(TimePoint now) const {
  if (train_ || now < next_train_time_) {
    return false;
  }
  const bool may_need_more = estimate_kbps_ < cap_kbps_ && is_busy();
  return capacity_kbps_ == 0 || now >= capacity_expiry_ ||
         significant_gain * estimate_kbps_ < capacity_kbps_ || may_need_more;
}

void Estimator::start_train(TimePoint now) {
  if (auto reflectors = monitor_.get_responsive_reflectors(now); !reflectors.empty()) {
    const double rate_kbps = saturation_ ? saturation_->rate_kbps : train_gain * estimate_kbps_;
    const double limit_kbps = capacity_kbps_ > 0
                                  ? capacity_train_gain * std::max(capacity_kbps_, estimate_kbps_)
                                  : cap_kbps_;
    train_.emplace(now, uplink_, random_, std::move(reflectors),
                   std::min({rate_kbps, limit_kbps, cap_kbps_, train_kbps_max}));
    evidence_start_time_ = train_end_time_ = now + ProbeTrain::duration;
  }
}

void Estimator::finish_train(TimePoint now) {
  const double rate_kbps = train_->get_rate_kbps();
  // On a busy uplink, the loss of probes may itself come from a shallow queue.
  const auto delivered_kbps = train_->compute_delivered_kbps(
      is_busy() && capacity_kbps_ > 0 ? 1 : monitor_.get_echo_share(congestion_time_));
  const bool is_conclusive = delivered_kbps && !train_->is_disturbed();
  train_.reset();
  const bool is_measuring = capacity_kbps_ == 0 || now >= capacity_expiry_;
  const double available_kbps = compute_available_kbps(rate_kbps, delivered_kbps.value_or(0),
                                                       is_measuring ? 0 : capacity_kbps_);
  const auto set_capacity = [&](double kbps) {
    capacity_kbps_ = kbps;
    capacity_expiry_ = now + capacity_lifetime;
    set_estimate(kbps);
    saturation_.reset();
    failed_train_count_ = settled_train_count;
  };
  if (rate_kbps >= std::min(cap_kbps_, train_kbps_max) &&
      significant_gain * available_kbps >= rate_kbps) {
    set_capacity(cap_kbps_);
  } else if (available_kbps >= significant_gain * estimate_kbps_) {
    // A link that seems faster than before is measured again, which corrects a chance result.
    if (available_kbps > significant_gain * capacity_kbps_) {
      capacity_expiry_ = now;
    }
    set_estimate(available_kbps);
    saturation_.reset();
    failed_train_count_ = 0;
    next_train_time_ = now + (capacity_kbps_ == 0 ? Duration{} : recovery_train_interval);
    return;
  } else if (is_conclusive && is_measuring && !saturation_) {
    saturation_ = {rate_kbps, available_kbps};
    return;
  } else if (is_conclusive && is_measuring) {
    // A result far below the other one has met a burst of the owner's traffic.
    const auto [low_kbps, high_kbps] = std::minmax(saturation_->delivered_kbps, available_kbps);
    set_capacity(train_gain * low_kbps > high_kbps ? (low_kbps + high_kbps) / 2 : high_kbps);
  } else {
    set_estimate(std::max(estimate_kbps_, std::min(available_kbps, capacity_kbps_)));
  }
  next_train_time_ = now + train_backoff.draw_delay(random_, ++failed_train_count_, 0.5);
}

}  // namespace cedarline::uplink
