#include "harness/swarm/worker.hpp"

#include <fmt/format.h>

#include "harness/heap/thread_heap.hpp"
#include "harness/swarm/message_codec.hpp"
#include "harness/swarm/socket_host.hpp"
#include "runtime/files.hpp"

namespace cedarline::harness {
namespace {

/// Counting reads every host, most of which are otherwise idle and out of the CPU caches.
constexpr Duration status_interval = 2500ms;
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

}  // namespace

void run_worker(const RunPlan& plan, const Workload& workload, const Layout& layout,
                const WorkerTable& table, VerificationCache& verification_cache,
                const WorkerAssignment& assignment) {
  WorkerStatus& status = table.get_statuses()[assignment.index];
  std::string part_name = assignment.get_name();
  std::vector<DeviceIndex> hosts;
  if (const std::optional<DeviceIndex> host = assignment.standalone_host) {
    hosts = {*host};
    part_name +=
        fmt::format("-{}", table.get_host_slots()[layout.get_local_index(*host)].state.boot_count);
  } else {
    hosts = layout.list_shard_hosts(plan.machine_index, assignment.index);
  }
  const Duration tick = choose_tick(workload.scenario.link);

  BlockCache block_cache;
  runtime::EventLoop loop;
  ProcessRecorder recorder(loop, plan.get_part_path(part_name), plan.make_header(),
                           workload.measurement_start, assignment.standalone_host ? 60s : 10s);
  DelayQueue delay_queue(loop, recorder, tick);
  runtime::SocketTransport message_socket(loop, {.address = layout.get_message_address(hosts.at(0)),
                                                 .accepts_tcp = false,
                                                 .socket_buffer_size = message_buffer_size,
                                                 .bind_timeout = runtime::process_exit_timeout});
  crypto::SecureRandom random;
  const CachingSuite caching_suite(verification_cache, recorder.get_reused_verifications().count);
  const crypto::Suite& suite =
      plan.processes.shares_verifications ? caching_suite : crypto::get_sodium_suite();
  const WorkerContext context{
      plan, workload, layout,      tick,           status, table.get_host_slots(),
      loop, recorder, delay_queue, message_socket, random, suite};
  Worker worker(context, table.get_control(), hosts);
  loop.run(tick);
  recorder.close_file();
}

}  // namespace cedarline::harness
