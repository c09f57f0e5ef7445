#include "harness/swarm/worker.hpp"

#include <thread>

#include <fmt/format.h>

#include "base/check.hpp"
#include "config/network_file.hpp"
#include "harness/scenario/parser.hpp"
#include "harness/swarm/message_codec.hpp"
#include "harness/swarm/socket_host.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {
namespace {

constexpr Duration start_poll_interval = 100ms;
constexpr Duration status_interval = 1s;
/// After the measured period, the status decides when a phase ends.
constexpr Duration final_status_interval = 250ms;
/// Holds the burst of messages that follows the death of all supernodes at once.
constexpr int message_buffer_size = 4 << 20;

class Worker {
 public:
  Worker(const WorkerContext& context, const RunControl& control,
         const std::vector<DeviceIndex>& hosts)
      : context_(context),
        control_(control),
        status_timer_(context.loop, [this](TimePoint now) { handle_status_timeout(now); }) {
    for (const DeviceIndex index : hosts) {
      hosts_.try_emplace(index, context, index);
    }
    context.message_socket.set_receiver(
        [this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
          deliver_message(now, datagram.bytes);
        });
    handle_status_timeout(runtime::read_boot_clock());
  }

 private:
  void deliver_message(TimePoint now, ByteView datagram) {
    const std::optional<AddressedMessage> addressed =
        decode_host_message(context_.plan.deployment.run_id, context_.workload, datagram);
    if (const auto entry = addressed ? hosts_.find(addressed->receiver) : hosts_.end();
        entry != hosts_.end()) {
      entry->second.handle_message(now, addressed->message);
    }
  }

  void handle_status_timeout(TimePoint now) {
    const Phase run_phase = control_.phase;
    if (run_phase == Phase::finished) {
      context_.loop.stop();
      return;
    }
    const TimePoint measurement_end = context_.workload.measurement_end;
    if (phase_ < Phase::drain && now >= measurement_end) {
      begin_phase(Phase::drain);
    }
    if (phase_ == Phase::drain && run_phase == Phase::read_back) {
      begin_phase(Phase::read_back);
    }
    publish_status();
    status_timer_.set_deadline(phase_ < Phase::drain
                                   ? std::min(now + status_interval, measurement_end)
                                   : now + final_status_interval);
  }

  void begin_phase(Phase phase) {
    phase_ = phase;
    for (auto& [index, host] : hosts_) {
      host.begin_phase(runtime::read_boot_clock(), phase);
    }
  }

  void publish_status() {
    std::uint32_t running_count = 0;
    std::uint32_t attached_count = 0;
    std::uint32_t supernode_count = 0;
    bool has_open_work = false;
    for (const auto& [index, socket_host] : hosts_) {
      const Host& host = socket_host.get_host();
      running_count += host.is_running() ? 1 : 0;
      attached_count += host.is_attached() ? 1 : 0;
      supernode_count += host.get_role() == Role::supernode ? 1 : 0;
      has_open_work = has_open_work || (phase_ >= Phase::drain && host.has_open_work());
    }
    WorkerStatus& status = context_.status;
    status.running_count = running_count;
    status.attached_count = attached_count;
    status.supernode_count = supernode_count;
    status.has_open_work = has_open_work;
    status.phase = phase_;
  }

  const WorkerContext& context_;
  const RunControl& control_;
  Phase phase_ = Phase::warm_up;
  std::map<DeviceIndex, SocketHost> hosts_;
  runtime::Timer status_timer_;
};

TimePoint wait_for_start_time(const RunControl& control) {
  while (control.warm_up_start.load() == no_deadline) {
    std::this_thread::sleep_for(start_poll_interval);
  }
  return control.warm_up_start;
}

}  // namespace

void run_worker(const WorkerArguments& arguments) {
  const RunPlan plan = load_run_plan(arguments.plan_file);
  Scenario scenario = parse_scenario(plan.scenario_toml, arguments.plan_file.string());
  const overlay::NetworkConfig network = config::load_network_file(plan.get_network_file());
  const WorkerTable table{runtime::Descriptor(STDIN_FILENO)};
  CEDARLINE_CHECK(arguments.worker_index < table.get_statuses().size());
  WorkerStatus& status = table.get_statuses()[arguments.worker_index];
  status.is_ready = true;

  const Workload workload(std::move(scenario), plan.options, network,
                          wait_for_start_time(table.get_control()));
  const Layout layout(plan.deployment, plan.processes, workload.scenario, workload.population);
  const std::optional<DeviceIndex> standalone_host = arguments.standalone_host;
  const std::vector<DeviceIndex> hosts =
      standalone_host ? std::vector{*standalone_host}
                      : layout.list_shard_hosts(plan.machine_index, arguments.worker_index);
  const std::string part_name =
      standalone_host
          ? fmt::format(
                "peer-{}-{}", *standalone_host,
                table.get_host_slots()[layout.get_local_index(*standalone_host)].state.boot_count)
          : fmt::format("shard-{}", arguments.worker_index);

  runtime::EventLoop loop;
  ProcessRecorder recorder(loop, plan.get_part_path(part_name), plan.make_header(),
                           workload.measurement_start, standalone_host ? 60s : 10s);
  DelayQueue delay_queue(loop, recorder);
  runtime::SocketTransport message_socket(loop, {.address = layout.get_message_address(hosts.at(0)),
                                                 .accepts_tcp = false,
                                                 .socket_buffer_size = message_buffer_size,
                                                 .bind_timeout = runtime::process_exit_timeout});
  crypto::SecureRandom random;
  const WorkerContext context{plan, workload, layout,      status,         table.get_host_slots(),
                              loop, recorder, delay_queue, message_socket, random};
  Worker worker(context, table.get_control(), hosts);
  loop.run(Tick(1));
  recorder.close_file();
}

}  // namespace cedarline::harness
