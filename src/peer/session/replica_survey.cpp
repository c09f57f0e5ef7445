#include "peer/session/replica_survey.hpp"

#include <memory>

namespace cedarline::peer {
namespace {

constexpr Duration probe_timeout = 2s;
/// The first probe over TCP includes the connection's handshake, and either may be lost.
constexpr int probes_per_replica = 2;

struct Survey : std::enable_shared_from_this<Survey> {
  Survey(DirectoryClient& client, Random& random,
         std::function<void(const ReplicaChoice&)> callback)
      : client(client),
        random(random),
        callback(std::move(callback)),
        open_count(client.get_replica_count()) {}

  void send_probe(TimePoint send_time, ReplicaChoice result, int remaining_count) {
    client.probe_replica(send_time, result.replica_index, probe_timeout,
                         [self = shared_from_this(), send_time, result, remaining_count](
                             TimePoint now, const DirectoryAnswer& answer) mutable {
                           if (!answer.failure && now - send_time <= probe_timeout) {
                             result.rtt_ms =
                                 static_cast<std::uint16_t>(1 + (now - send_time) / 1ms);
                           }
                           if (remaining_count > 1) {
                             self->send_probe(now, result, remaining_count - 1);
                           } else {
                             self->add_result(result);
                           }
                         });
  }

  void add_result(const ReplicaChoice& result) {
    if (result.rtt_ms != 0) {
      results.push_back(result);
    }
    if (--open_count > 0 || results.empty()) {
      return;
    }
    ReplicaChoice choice = extract_nearest_result();
    if (!results.empty()) {
      const ReplicaChoice fallback = extract_nearest_result();
      choice.fallback_index = fallback.replica_index;
      choice.fallback_rtt_ms = fallback.rtt_ms;
    }
    callback(choice);
  }

  ReplicaChoice extract_nearest_result() {
    const auto rtt_ms_max =
        std::ranges::min(results, {}, &ReplicaChoice::rtt_ms).rtt_ms + equal_rtt_margin / 1ms;
    std::shuffle(results.begin(), results.end(), random);
    const auto nearest = std::ranges::find_if(
        results, [&](const ReplicaChoice& result) { return result.rtt_ms <= rtt_ms_max; });
    const ReplicaChoice choice = *nearest;
    results.erase(nearest);
    return choice;
  }

  DirectoryClient& client;
  Random& random;
  std::function<void(const ReplicaChoice&)> callback;
  std::size_t open_count;
  std::vector<ReplicaChoice> results;
};

}  // namespace

void survey_replicas(TimePoint now, DirectoryClient& client, Random& random,
                     std::function<void(const ReplicaChoice&)> callback) {
  const auto survey = std::make_shared<Survey>(client, random, std::move(callback));
  for (std::size_t index = 0; index < client.get_replica_count(); ++index) {
    survey->send_probe(now, {.replica_index = static_cast<std::uint8_t>(index)},
                       probes_per_replica);
  }
}

}  // namespace cedarline::peer
