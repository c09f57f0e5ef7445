#include "peer/session/connectivity_probe.hpp"

namespace cedarline::peer {
namespace {

constexpr Duration round_duration = 1s;
/// Added to the pause after each round: it reaches 0.2 s in a minute and 4 s in an hour.
constexpr Duration pause_increment = 4ms;
constexpr Duration pause_max = 30s;
constexpr std::size_t supernodes_per_round = 3;
/// Interleaves the retransmissions of a round's probes, so one leaves soon after the link is up.
constexpr Duration supernode_probe_gap = 165ms;
/// With a third of the pool dead, 4% of connected devices take themselves for cut off.
constexpr std::uint32_t disconnected_round_count = 1;
/// The cache may be empty or stale, so a device that nobody answers also asks one replica for a
/// stateless cookie. Most links come up within seconds of a boot, so the interval grows with the
/// square of the round count, and an outage of any length costs a resume about 80 probes.
constexpr Duration directory_probe_interval_min = 300ms;
constexpr Duration directory_probe_interval_growth = 1300us;
/// A new device cannot call until its password sign-in, and only its probes notice the directory's
/// return. It sends 0.3 datagrams a second for that.
constexpr Duration password_probe_interval_max = 5s;
/// One probe in this many also tries the other protocol.
constexpr std::uint32_t directory_probes_per_fallback = 2;
/// A device with a cache learns of its link from the supernodes, and probes replicas less often.
constexpr int cached_directory_probe_factor = 4;

}  // namespace

void ConnectivityProbe::start_probing(TimePoint now, bool has_attachment_search) {
  has_attachment_search_ = has_attachment_search;
  round_time_ = std::min(round_time_, now + round_duration);
  is_directory_alive_ = false;
}

Duration ConnectivityProbe::get_directory_probe_interval() const {
  const Duration interval =
      directory_probe_interval_min + directory_probe_interval_growth * round_count_ * round_count_;
  if (has_cache_) {
    return cached_directory_probe_factor * interval;
  }
  return is_resume_ ? interval : std::min(interval, password_probe_interval_max);
}

void ConnectivityProbe::postpone_directory_probe(TimePoint now) {
  directory_probe_time_ = std::max(directory_probe_time_, now + get_directory_probe_interval());
}

void ConnectivityProbe::handle_timeout(TimePoint now) {
  // The request is waiting for its booked slot, so the network works.
  if (now >= poll_timeout() && now - command_timeout < client_.get_refusal_time()) {
    round_time_ = directory_probe_time_ = no_deadline;
    round_count_ = answer_count_ = 0;
  }
  const auto callback = [probe = weak_from_this()](TimePoint now, Answer answer) {
    if (const auto self = probe.lock()) {
      self->handle_answer(now, answer);
    }
  };
  if (now >= round_time_) {
    silence_start_time_ = round_count_ == 0 ? now : silence_start_time_;
    round_time_ = now + round_duration + std::min(round_count_++ * pause_increment, pause_max);
    unprobed_supernodes_ = client_.sample_supernodes(supernodes_per_round);
    has_cache_ = !unprobed_supernodes_.empty();
    supernode_probe_time_ = has_cache_ && !has_attachment_search_ ? now : no_deadline;
    if (is_disconnected() && directory_probe_time_ == no_deadline) {
      directory_probe_time_ = now;
    }
  }
  if (now >= supernode_probe_time_) {
    client_.probe_supernode(now, unprobed_supernodes_.back(), callback);
    unprobed_supernodes_.pop_back();
    supernode_probe_time_ = unprobed_supernodes_.empty() ? no_deadline : now + supernode_probe_gap;
  }
  if (now < directory_probe_time_) {
    return;
  }
  directory_probe_time_ = now + get_directory_probe_interval();
  const std::size_t replica_count = client_.get_replica_count();
  const std::uint32_t index = directory_probe_count_++;
  client_.probe_replica(
      now, (client_.get_preferred_replica_index() + index) % replica_count, command_timeout,
      [&client = client_, callback, send_time = now, has_cache = has_cache_](
          TimePoint now, const DirectoryAnswer& answer) {
        if (!answer.failure) {
          // A new device has not yet chosen a replica, and this one is alive.
          if (!has_cache) {
            client.prefer_replica({.replica_index = answer.replica_index,
                                   .rtt_ms = static_cast<std::uint16_t>((now - send_time) / 1ms)});
          }
          callback(now, Answer::reaches_directory);
        }
      },
      /*uses_both_protocols=*/index % directory_probes_per_fallback == 0);
}

// One supernode suffices: the search goes on, and reports any that reaches the directory.
void ConnectivityProbe::handle_link_datagram(TimePoint now) {
  if (has_attachment_search_ && round_time_ != no_deadline) {
    has_cache_ = true;
    round_time_ = no_deadline;
    round_count_ = answer_count_ = 0;
    handle_answer(now, Answer::handshake);
  }
}

bool ConnectivityProbe::is_disconnected() const {
  return round_count_ > disconnected_round_count && answer_count_ == 0;
}

void ConnectivityProbe::handle_answer(TimePoint now, Answer answer) {
  directory_probe_time_ = no_deadline;
  is_directory_alive_ |= answer == Answer::reaches_directory;
  // The first datagram after a silence most likely means that the link has come up.
  bool is_reconnected = now - round_duration / 2 > std::exchange(silence_start_time_, no_deadline);
  // A minority of the supernodes may be on this device's side of a partition.
  if (answer == Answer::reaches_directory ||
      (answer == Answer::lacks_directory &&
       ++answer_count_ > round_count_ * supernodes_per_round / 2)) {
    answer_count_ = 0;
    round_time_ = no_deadline;
    is_reconnected |= std::exchange(round_count_, 0) > disconnected_round_count;
  }
  if (is_reconnected && now - round_duration > reconnection_time_) {
    reconnection_time_ = now;
    handle_reconnection_(now);
  }
}

}  // namespace cedarline::peer
