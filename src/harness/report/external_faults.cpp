#include "harness/report/external_faults.hpp"

#include "config/toml_reader.hpp"
#include "harness/scenario/parser.hpp"

namespace cedarline::harness {
namespace {

constexpr std::size_t fault_count_max = 10'000;
constexpr Duration fault_time_max = 30 * 24h;

}  // namespace

ExternalFaultSink::ExternalFaultSink(const std::filesystem::path& fault_file,
                                     const HistoryHeader& header, RecordSink& output)
    : output_(output) {
  const Scenario scenario = parse_scenario(header.scenario, "the history's scenario");
  const auto document = config::Document::load_file(fault_file);
  for (const config::Table& table : document.get_root().get_tables("fault", fault_count_max)) {
    const Duration start = table.get_value("at").to_duration({}, fault_time_max);
    const Duration end = start + table.get_value("duration").to_duration(1ms, fault_time_max);
    if (const auto hosts = table.find_value("partitioned_hosts")) {
      for (const config::Value& value : hosts->to_array(1, hosts_max)) {
        const auto host = static_cast<std::uint32_t>(value.to_integer(0, header.host_count - 1));
        changes_.emplace(start, PartitionChange{host, true});
        changes_.emplace(end, PartitionChange{host, false});
      }
    } else {
      const auto replica = static_cast<std::uint8_t>(
          table.get_value("replica").to_integer(0, scenario.directory.replicas - 1));
      const auto fault = table.get_value("fault").to_enum<DirectoryFault>();
      changes_.emplace(start, record::DirectoryFaultChanged{replica, fault, true});
      changes_.emplace(end, record::DirectoryFaultChanged{replica, fault, false});
    }
  }
  document.reject_unknown_keys();
}

void ExternalFaultSink::add_record(const Record& record) {
  while (!changes_.empty() && changes_.begin()->first <= record.time) {
    const auto entry = changes_.extract(changes_.begin());
    std::visit([&](const auto& change) { apply_change(entry.key(), change); }, entry.mapped());
  }
  if (const auto* impairment = std::get_if<record::ImpairmentChanged>(&record.body)) {
    devices_[record.device].impairment = *impairment;
    write_impairment(record.time, record.device);
    return;
  }
  const auto* started = std::get_if<record::Started>(&record.body);
  if (started != nullptr && devices_[record.device].host == nullptr) {
    Host& host = hosts_[started->host];
    host.devices.push_back(record.device);
    devices_[record.device].host = &host;
    if (host.partition_count > 0) {
      write_impairment(record.time, record.device);
    }
  }
  output_.add_record(record);
}

void ExternalFaultSink::apply_change(Duration time, const record::DirectoryFaultChanged& change) {
  output_.add_record({.time = time, .body = change});
}

void ExternalFaultSink::apply_change(Duration time, const PartitionChange& change) {
  Host& host = hosts_[change.host];
  host.partition_count += change.is_active ? 1 : -1;
  for (const DeviceIndex index : host.devices) {
    write_impairment(time, index);
  }
}

void ExternalFaultSink::write_impairment(Duration time, DeviceIndex index) {
  const Device& device = devices_[index];
  record::ImpairmentChanged impairment = device.impairment;
  impairment.is_cut_off |= device.host != nullptr && device.host->partition_count > 0;
  output_.add_record({time, index, impairment});
}

}  // namespace cedarline::harness
