#include "probe/probe_metrics.hpp"

#include "monitoring/metric_list.hpp"

namespace cedarline::probe {

void ProbeMetrics::add_result(const ProbeResult& result) {
  const std::scoped_lock lock(mutex_);
  ++call_counts_.at(static_cast<std::size_t>(result.outcome));
  if (result.ring_latency) {
    ring_latency_.add_value(to_seconds(*result.ring_latency));
  }
  if (result.audio_latency) {
    audio_latency_.add_value(to_seconds(*result.audio_latency));
  }
  if (result.round_trip) {
    round_trip_.add_value(to_seconds(*result.round_trip));
  }
  if (result.loss_rate) {
    loss_rate_.add_value(*result.loss_rate);
  }
}

std::string ProbeMetrics::format_text() const {
  const std::scoped_lock lock(mutex_);
  monitoring::MetricList list("cedarline_probe_");
  for (std::size_t index = 0; index < call_counts_.size(); ++index) {
    list.add_counter("calls", "Calls between the probe's two clients.", call_counts_.at(index));
    list.add_label("outcome", enum_names<ProbeOutcome>.at(index));
  }
  list.add_histogram("ring_seconds", "From the dial until the caller learns of the ring.",
                     ring_latency_);
  list.add_histogram("audio_seconds", "From the answer to audio at both ends.", audio_latency_);
  list.add_histogram("round_trip_seconds", "The round trip of the media path.", round_trip_);
  list.add_histogram("loss_ratio", "Lost audio frames in a call's worse direction.", loss_rate_);
  return list.format_text();
}

}  // namespace cedarline::probe
