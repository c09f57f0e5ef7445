#include "peer/session/connectivity_probe.hpp"

namespace cedarline::peer {
namespace {

constexpr Duration round_duration = 1s;
/// Added to the pause after each round: it reaches 0.2 s in a minute and 4 s in an hour.
constexpr Duration pause_increment = 4ms;
constexpr Duration pause_max = 30s;
constexpr std::size_t supernodes_per_round = 2;
/// With a third of the pool dead, about 1% of connected devices take themselves for cut off.
constexpr std::uint32_t disconnected_round_count = 2;
/// The cache may be empty or stale, so a device that nobody answers also asks one replica for a
/// stateless cookie. The pause between these probes is this share of the outage so far, so their
/// number grows with its logarithm: about 80 in ten minutes.
constexpr double directory_probe_pause_share = 0.04;
/// A device with a cache learns of its link from the supernodes, and probes replicas less often.
constexpr int cached_directory_probe_factor = 4;

}  // namespace

void ConnectivityProbe::start_probing(TimePoint now) {
  round_time_ = std::min(round_time_, now + round_duration);
}

void ConnectivityProbe::handle_timeout(TimePoint now) {
  if (now < round_time_) {
    return;
  }
  round_time_ = now + round_duration + std::min(round_count_++ * pause_increment, pause_max);
  const auto callback = [probe = weak_from_this()](TimePoint now, bool reaches_directory) {
    if (const auto self = probe.lock()) {
      self->handle_answer(now, reaches_directory);
    }
  };
  const bool has_cache = client_.probe_supernodes(now, supernodes_per_round, callback);
  if (is_disconnected() && now >= directory_probe_time_) {
    const Duration interval =
        round_duration + from_seconds(directory_probe_pause_share * round_count_);
    // Probes are sent at the start of a round, so this rounds the interval down to whole rounds.
    directory_probe_time_ =
        now + (has_cache ? cached_directory_probe_factor : 1) * interval - round_duration;
    client_.probe_replica(now, client_.prefer_next_replica(), command_timeout,
                          [callback](TimePoint now, const DirectoryAnswer& answer) {
                            if (!answer.failure) {
                              callback(now, true);
                            }
                          });
  }
}

bool ConnectivityProbe::is_disconnected() const {
  return round_count_ > disconnected_round_count && answer_count_ == 0;
}

void ConnectivityProbe::handle_answer(TimePoint now, bool reaches_directory) {
  // A minority of the supernodes may be on this device's side of a partition.
  if (!reaches_directory && ++answer_count_ <= round_count_ * supernodes_per_round / 2) {
    return;
  }
  answer_count_ = 0;
  round_time_ = no_deadline;
  if (std::exchange(round_count_, 0) > disconnected_round_count) {
    handle_reconnection_(now);
  }
}

}  // namespace cedarline::peer
