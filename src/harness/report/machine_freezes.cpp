#include "harness/report/machine_freezes.hpp"

#include <ranges>

namespace cedarline::harness {
namespace {

/// A valid run may lag this long without any excuse, so a shorter freeze interrupts no call.
constexpr Duration brief_freeze_duration_max = 3s;

}  // namespace

void MachineFreezeSink::add_record(const Record& record) {
  while (!freeze_ends_.empty() && freeze_ends_.begin()->first <= record.time) {
    const auto [time, host] = *freeze_ends_.begin();
    end_freeze(host, time);
  }
  if (const auto* frozen = std::get_if<record::MachineFrozen>(&record.body)) {
    begin_freeze(frozen->host, {record.time, record.time + frozen->duration_ms * 1ms});
  } else if (const auto* delayed = std::get_if<record::ActionsDelayed>(&record.body)) {
    end_freeze(delayed->host, record.time);
    record::ActionsDelayed remainder = *delayed;
    remainder.lag_ms -= static_cast<std::uint32_t>(
        get_frozen_time(delayed->host, record.time - delayed->lag_ms * 1ms) / 1ms);
    output_.add_record({.time = record.time, .body = remainder});
    return;
  } else if (record.device != no_device) {
    update_device(record);
  }
  output_.add_record(record);
}

void MachineFreezeSink::update_device(const Record& record) {
  const auto* started = std::get_if<record::Started>(&record.body);
  if (started != nullptr && devices_.try_emplace(record.device, Device{started->host}).second) {
    machines_[started->host].devices.push_back(record.device);
  }
  const auto entry = devices_.find(record.device);
  if (entry == devices_.end()) {
    return;
  }
  Device& device = entry->second;
  end_freeze(device.host, record.time);
  if (started != nullptr || std::holds_alternative<record::Stopped>(record.body)) {
    device.has_process = started != nullptr;
    device.is_suspended = false;
  } else if (const auto* change = std::get_if<record::FreezeChanged>(&record.body)) {
    device.is_suspended = change->is_frozen;
  }
}

void MachineFreezeSink::begin_freeze(std::uint32_t host, Interval interval) {
  end_freeze(host, interval.start);
  Machine& machine = machines_[host];
  machine.freezes.push_back(interval);
  machine.is_frozen = true;
  machine.is_freeze_brief = interval.end - interval.start <= brief_freeze_duration_max;
  freeze_ends_.emplace(interval.end, host);
  write_freeze_changes(machine, interval.start);
}

void MachineFreezeSink::end_freeze(std::uint32_t host, Duration time) {
  Machine& machine = machines_[host];
  if (!std::exchange(machine.is_frozen, false)) {
    return;
  }
  std::erase_if(freeze_ends_, [host](const auto& entry) { return entry.second == host; });
  machine.freezes.back().end = time;
  write_freeze_changes(machine, time);
}

void MachineFreezeSink::write_freeze_changes(const Machine& machine, Duration time) {
  const record::FreezeChanged change{.is_frozen = machine.is_frozen,
                                     .is_brief = machine.is_freeze_brief};
  for (const DeviceIndex index : machine.devices) {
    if (const Device& device = devices_.at(index); device.has_process && !device.is_suspended) {
      output_.add_record({time, index, change});
    }
  }
}

Duration MachineFreezeSink::get_frozen_time(std::uint32_t host, Duration start) {
  Duration frozen_time{};
  for (const Interval& freeze : machines_[host].freezes | std::views::reverse) {
    if (freeze.end <= start) {
      break;
    }
    frozen_time += freeze.end - std::max(freeze.start, start);
  }
  return frozen_time;
}

}  // namespace cedarline::harness
