// Faults that an operator applied to the machines of a run, which no history records.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "harness/history/header.hpp"
#include "harness/history/record.hpp"

namespace cedarline::harness {

/// Passes a run's records on, with the records of the faults in a file (docs/many-machines.md).
class ExternalFaultSink final : public RecordSink {
 public:
  /// Throws InputError. `output` outlives this object.
  ExternalFaultSink(const std::filesystem::path& fault_file, const HistoryHeader& header,
                    RecordSink& output);

  void add_record(const Record& record) override;

 private:
  struct PartitionChange {
    std::uint32_t host = 0;
    bool is_active = false;
  };

  struct Host {
    int partition_count = 0;
    std::vector<DeviceIndex> devices;
  };

  struct Device {
    /// Null until the device's first start.
    const Host* host = nullptr;
    /// From the scenario's own events.
    record::ImpairmentChanged impairment;
  };

  void apply_change(Duration time, const record::DirectoryFaultChanged& change);
  void apply_change(Duration time, const PartitionChange& change);
  void write_impairment(Duration time, DeviceIndex index);

  RecordSink& output_;
  std::multimap<Duration, std::variant<record::DirectoryFaultChanged, PartitionChange>> changes_;
  std::map<std::uint32_t, Host> hosts_;
  std::map<DeviceIndex, Device> devices_;
};

}  // namespace cedarline::harness
