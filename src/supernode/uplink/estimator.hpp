#pragma once

#include <functional>

#include "base/rate_limiter.hpp"
#include "supernode/uplink/probe_train.hpp"
#include "supernode/uplink/queue_monitor.hpp"

namespace cedarline::uplink {

/// Estimates the usable uplink and sets the scheduler's rate to it. A standing queue lowers the
/// estimate to below what the uplink delivers; only a train that arrives in time raises it.
class Estimator final : public Node {
 public:
  enum class Mode : std::uint8_t {
    off,      ///< Only answers the probes of others.
    idle,     ///< The peer could serve.
    serving,  ///< Detects a queue within about a second.
  };

  /// Returns peers that may answer probes, the preferred first.
  using ReflectorSource = std::function<std::vector<Address>()>;

  /// The estimate never exceeds `cap_kbps`, and is `prior_kbps` until it is measured.
  Estimator(link::UplinkScheduler& uplink, Random& random, DropCounters& drops,
            ReflectorSource sample_reflectors, double cap_kbps, double prior_kbps);

  void set_mode(TimePoint now, Mode mode);
  /// Starts over on another network, from the capacity that was measured there, or from 0.
  void reset_capacity(TimePoint now, double capacity_kbps);
  /// Returns the rate of the otherwise idle uplink, or 0 until it is measured.
  double get_capacity_kbps() const { return capacity_kbps_; }
  std::vector<Address> get_reflectors(TimePoint now) const {
    return monitor_.get_responsive_reflectors(now);
  }

  /// States how long the next datagram has waited in the socket.
  void set_socket_delay(Duration delay) { socket_delay_ = delay; }
  /// Takes the datagrams of wire::Family::uplink.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView bytes) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override { return timeout_; }

 private:
  void handle_echo(TimePoint now, Duration socket_delay, const Datagram& echo);
  void record_scheduling_delay(Duration delay);
  void send_probe(TimePoint now);
  Duration get_probe_interval(TimePoint now) const;
  void handle_congestion(TimePoint now, const Congestion& congestion);
  /// Returns whether the peer uses over half of the estimate.
  bool is_busy() const;
  bool is_train_due(TimePoint now) const;
  void start_train(TimePoint now);
  void finish_train(TimePoint now);
  void set_estimate(double kbps);
  /// Lowers the rate once and briefly if the uplink of a busy peer stays unmeasured.
  void update_drain(TimePoint now);
  void update_timeout(TimePoint now);

  link::UplinkScheduler& uplink_;
  Random& random_;
  DropCounters& drops_;
  ReflectorSource sample_reflectors_;
  double cap_kbps_;
  double prior_kbps_;
  double estimate_kbps_ = 0;
  double capacity_kbps_ = 0;
  Mode mode_ = Mode::off;
  enum class DrainState : std::uint8_t { pending, active, finished };
  DrainState drain_state_ = DrainState::pending;
  /// The start of a pending drain, or the end of an active one.
  TimePoint drain_deadline_ = no_deadline;
  QueueMonitor monitor_;
  std::optional<ProbeTrain> train_;
  /// The last train, if it found the limit and awaits a second one at its rate.
  struct Saturation {
    double rate_kbps;
    double delivered_kbps;
  };
  std::optional<Saturation> saturation_;
  /// Trains since the last gain or congestion.
  int failed_train_count_ = 0;
  /// Probes that were answered in time, since the last congestion or train without a result.
  int echo_count_ = 0;
  Duration socket_delay_{};
  TimePoint timeout_ = no_deadline;
  TimePoint probe_time_;
  TimePoint next_sampling_time_ = TimePoint::min();
  TimePoint next_train_time_;
  TimePoint train_end_time_ = TimePoint::min();
  TimePoint capacity_expiry_;
  TimePoint congestion_time_ = TimePoint::min();
  /// Earlier probes show a queue that has been acted on, or that of a train.
  TimePoint evidence_start_time_ = TimePoint::min();
  RateLimiter echo_limiter_;
  /// Of the pairs that a suspicion adds. A detected queue refills it.
  RateLimiter urgent_limiter_;
};

}  // namespace cedarline::uplink
