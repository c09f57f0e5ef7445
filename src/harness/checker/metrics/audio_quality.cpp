#include "harness/checker/metrics/audio_quality.hpp"

#include <fmt/format.h>

#include "base/ids.hpp"
#include "harness/checker/model/path_bounds.hpp"

namespace cedarline::harness::checker {
namespace {

using std::chrono::seconds;

/// 80% of 50 frames a second, of 100 bytes with only the IP and UDP headers.
constexpr double voice_kbps_min = 0.8 * 50 * 128 * 8 / 1000;

}  // namespace

void AudioQuality::handle_record(const Device& device, const record::CallConnected& connected) {
  remove_end(device, std::nullopt);
  if (connected.is_audio_metered) {
    calls_by_device_[device.index] = connected.call;
    Call& call = calls_[connected.call];
    call.ends.push_back(&device);
    update_call(call);
  }
}

void AudioQuality::handle_record(const Device& device, const record::CallCommandSent& command) {
  if (command.kind != CommandKind::answer) {
    remove_end(device, command.call);
  }
}

void AudioQuality::handle_record(const Device& device, const record::CallEnded& ended) {
  remove_end(device, ended.call);
}

void AudioQuality::handle_record(const Device& device, const record::AudioSummary& summary) {
  remove_end(device, summary.call);
}

void AudioQuality::handle_record(const Device& device, const record::Stopped& /*stopped*/) {
  remove_end(device, std::nullopt);
}

void AudioQuality::handle_record(const Device& device, const record::MediaPathChanged& path) {
  relays_[device.index] = path.relay;
}

void AudioQuality::handle_status(const Device& device, const DeviceStatus& /*previous*/) {
  if (const auto entry = calls_by_device_.find(device.index); entry != calls_by_device_.end()) {
    update_call(calls_.at(entry->second));
  }
}

void AudioQuality::remove_end(const Device& device, std::optional<CallId> id) {
  const auto entry = calls_by_device_.find(device.index);
  if (entry == calls_by_device_.end() || id.value_or(entry->second) != entry->second) {
    return;
  }
  Call& call = calls_.at(entry->second);
  call.ends.erase(std::ranges::find(call.ends, &device));
  update_call(call);
  if (call.ends.empty()) {
    calls_.erase(entry->second);
  }
  calls_by_device_.erase(entry);
}

Duration AudioQuality::get_first_second(Duration time) const {
  const Duration origin = state_.get_phase_start(Phase::measurement);
  return std::max(std::chrono::ceil<seconds>(time), std::chrono::round<seconds>(origin));
}

void AudioQuality::update_call(Call& call) {
  const Duration now = state_.get_time();
  if (!is_closed_ && call.ends.size() == 2 && call.ends[0]->status.is_available &&
      call.ends[1]->status.is_available && !are_separated(*call.ends[0], *call.ends[1])) {
    call.judged_since = std::min(call.judged_since, now);
    return;
  }
  const Duration start = get_first_second(std::exchange(call.judged_since, infinite_future));
  if (now - audio_frame_delay_max > start) {
    second_count_ += 2 * ((now - audio_frame_delay_max - start) / 1s);
  }
}

void AudioQuality::handle_record(const Device& device, const record::AudioImpaired& impaired) {
  const auto call = calls_.find(impaired.call);
  const Duration start =
      std::chrono::round<seconds>(state_.get_time() - std::chrono::milliseconds(impaired.age_ms));
  if (call != calls_.end() && start >= get_first_second(call->second.judged_since)) {
    ++impaired_count_;
    const auto& ends = call->second.ends;
    add_cause(impaired.call, *(ends.front() == &device ? ends.back() : ends.front()), device,
              start);
  }
}

void AudioQuality::add_cause(CallId id, const Device& sender, const Device& receiver,
                             Duration start) {
  const LinkSnapshot source = get_link_snapshot(sender);
  const LinkSnapshot destination = get_link_snapshot(receiver);
  const auto entry = relays_.find(receiver.index);
  const Device* relay = entry == relays_.end() ? nullptr : state_.find_device(entry->second);
  std::string outcome = relay == nullptr ? "direct" : "relayed";
  if (source.is_known() && source.get_free_kbps() < voice_kbps_min) {
    outcome = "forced_by_uplink";
    ++forced_count_;
  } else if (get_delay_floor(state_.get_scenario(), source, destination) > audio_frame_delay_max) {
    outcome = "forced_by_delay";
    ++forced_count_;
  } else if (relay == nullptr && !can_connect_directly(source.nat, destination.nat)) {
    outcome = "no_relay";
  }
  std::string conditions;
  append_condition_names(conditions, "sender ", get_link_conditions(state_, sender));
  append_condition_names(conditions, "receiver ", get_link_conditions(state_, receiver));
  if (relay != nullptr) {
    append_condition_names(conditions, "relay ", get_link_conditions(state_, *relay));
  }
  causes_.add_case(outcome, conditions, receiver, start, [&] {
    std::string text = fmt::format("call {} from device {}", to_underlying(id), sender.index);
    if (relay != nullptr) {
      text += fmt::format(" through device {} ({:.0f} kbit/s free)", relay->index,
                          get_link_snapshot(*relay).get_free_kbps());
    }
    return text + describe_path(state_.get_scenario(), source, destination);
  });
}

void AudioQuality::close_samples() {
  is_closed_ = true;
  for (auto& [id, call] : calls_) {
    update_call(call);
  }
}

void AudioQuality::add_findings(Findings& findings) {
  findings.metrics["audio_impaired_rate"] =
      compute_ratio(static_cast<double>(impaired_count_), second_count_);
  findings.counters["audio_seconds_impaired"] = impaired_count_;
  findings.counters["audio_seconds_impaired_forced"] = forced_count_;
  findings.causes["impaired_audio"] = causes_.get_groups();
}

}  // namespace cedarline::harness::checker
