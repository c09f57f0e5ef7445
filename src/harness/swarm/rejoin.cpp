#include "harness/swarm/rejoin.hpp"

#include <fcntl.h>

#include <fmt/format.h>

#include "base/result.hpp"
#include "harness/history/merger.hpp"
#include "harness/history/writer.hpp"
#include "harness/swarm/worker_table.hpp"

namespace cedarline::harness {
namespace {

struct LostDeviceCollector final : RecordSink {
  void add_record(const Record& record) override {
    last_time = std::max(last_time, record.time);
    const auto* stopped = std::get_if<record::Stopped>(&record.body);
    if (stopped != nullptr && stopped->cause == StopCause::host_lost) {
      devices.push_back(record.device);
    }
  }

  Duration last_time = Duration::min();
  std::vector<DeviceIndex> devices;
};

}  // namespace

std::uint32_t count_earlier_supervisors(RunPlan plan) {
  plan.rejoin_count = 0;
  while (std::filesystem::exists(plan.get_part_path("supervisor"))) {
    ++plan.rejoin_count;
  }
  if (plan.rejoin_count == 0) {
    throw InputError(
        fmt::format("--rejoin: {} holds no interrupted run", plan.output_directory.string()));
  }
  return plan.rejoin_count;
}

void record_power_loss(const RunPlan& plan) {
  LostDeviceCollector lost;
  HistoryMerger({plan.output_directory}).copy_records(lost);
  const WorkerTable table{
      runtime::Descriptor(open(plan.get_worker_table_file().c_str(), O_RDWR | O_CLOEXEC))};
  for (HostSlot& slot : table.get_host_slots()) {
    slot.state.has_lost_power = true;
    lost.last_time = std::max(lost.last_time, slot.last_input_time);
  }
  HistoryWriter writer(plan.get_part_path("power-loss"), plan.make_header());
  for (const DeviceIndex device : lost.devices) {
    // A history keeps whole microseconds, and the stop must follow the device's last record.
    writer.add_record({lost.last_time + 1us, device, record::Stopped{StopCause::restart}});
  }
  writer.close_file();
}

}  // namespace cedarline::harness
