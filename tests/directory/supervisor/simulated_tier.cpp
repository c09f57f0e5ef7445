#include "directory/supervisor/simulated_tier.hpp"

#include <spdlog/logger.h>
#include <spdlog/pattern_formatter.h>

#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/fake_io.hpp"
#include "directory/supervisor/member_supervisor.hpp"
#include "directory/supervisor/peer_monitor.hpp"

namespace cedarline::directory::simulation {
namespace {

/// The fake etcd counts one byte for each entry, so an absence of seconds needs a checkpoint.
constexpr std::uint64_t log_retention_size = 50;

class TraceFormatter final : public spdlog::formatter {
 public:
  explicit TraceFormatter(const Scheduler& scheduler) : scheduler_(scheduler) {}

  void format(const spdlog::details::log_msg& message, spdlog::memory_buf_t& output) override {
    const auto group = scheduler_.get_current_group();
    fmt::format_to(std::back_inserter(output), "{:8.3f} {} {{{}\n",
                   to_seconds(scheduler_.get_time().time_since_epoch()),
                   group ? std::to_string(*group) : "-", message.payload);
  }

  std::unique_ptr<formatter> clone() const override {
    return std::make_unique<TraceFormatter>(scheduler_);
  }

 private:
  const Scheduler& scheduler_;
};

}  // namespace

Disk make_origin(StoreState store) {
  if (store.position.history_number() == 0) {
    store.position.set_history_number(recovery::initial_history_number);
  }
  Disk disk{.generation = recovery::Generation(), .store = StoreFiles{store, store}};
  disk.generation->set_is_origin(true);
  disk.generation->set_history_number(recovery::initial_history_number);
  disk.generation->set_revision_base(store.position.revision());
  disk.generation->set_network_id(network_id);
  return disk;
}

class SimulatedTier::Process final : public SupervisorState {
 public:
  Process(Environment& environment, std::uint32_t index)
      : environment_(environment),
        index_(index),
        samples_(environment.machines.size()),
        member_io_(create_fake_member_io(environment, index)),
        store_io_(create_fake_store_io(environment, index)) {
    network_id = simulation::network_id;
    loaded_key_status.modify([&](auto& keys) { keys.set_network_id(network_id); });
    target_replica_count = environment.machines[index].address_count;
    used_address_count = environment.machines[index].used_address_count;
    environment.scheduler.start_task(index, [this] {
      MemberSupervisor supervisor(*this, *member_io_, log_retention_size);
      repeat_task("member_failed", std::bind_front(&MemberSupervisor::run_member, &supervisor), {});
    });
    environment.scheduler.start_task(index, [this] {
      StoreSupervisor supervisor(*this, *store_io_);
      repeat_task("store_failed", std::bind_front(&StoreSupervisor::run_store, &supervisor), {});
    });
    for (std::uint32_t peer_index = 0; peer_index < samples_.size(); ++peer_index) {
      if (peer_index != index) {
        environment.scheduler.start_task(index, [this, peer_index] { poll_status(peer_index); });
      }
    }
  }

  TimePoint read_clock() const override { return environment_.scheduler.get_time(); }

  bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration) override {
    if (!stop_token.stop_requested()) {
      environment_.scheduler.sleep_for(environment_.random.draw_duration(duration, duration + 2ms));
    }
    return !stop_token.stop_requested();
  }

  void set_polling_urgent(bool is_urgent) override { is_urgent_ = is_urgent; }

  void store_used_address_count(std::uint32_t count) override {
    used_address_count = environment_.machines[index_].used_address_count = count;
  }

 private:
  struct Sample {
    std::optional<recovery::ReplicaStatus> status;
    TimePoint request_time;
  };

  Duration get_disk_wait_duration() const override { return {}; }

  recovery::ClusterView get_peer_view() const override {
    recovery::ClusterView view{.own_index = index_, .rtt_max = environment_.stored_rtt};
    view.statuses.resize(environment_.machines[index_].address_count);
    for (std::size_t index = 0; index < view.statuses.size(); ++index) {
      if (read_clock() - samples_[index].request_time <= PeerMonitor::sample_lifetime) {
        view.statuses[index] = samples_[index].status;
      }
    }
    return view;
  }

  void poll_status(std::uint32_t peer_index) {
    do {
      try {
        const auto get_status = [request = make_status_request(index_),
                                 &machine = environment_.machines[peer_index]](auto& state,
                                                                               const auto&) {
          state.peer_address_texts.store(std::vector<std::string>(machine.address_count));
          return state.answer_status_request(request);
        };
        const TimePoint request_time = read_clock();
        samples_[peer_index] = {
            query_replica(environment_, index_, peer_index, get_status, PeerMonitor::poll_timeout),
            request_time};
      } catch (const rpc::RpcError&) {
        samples_[peer_index] = {};
      }
    } while (sleep_unless_stopped(
        {}, is_urgent_ ? PeerMonitor::urgent_poll_interval : PeerMonitor::poll_interval));
  }

  Environment& environment_;
  std::uint32_t index_;
  std::vector<Sample> samples_;
  bool is_urgent_ = true;
  std::unique_ptr<MemberIo> member_io_;
  std::unique_ptr<StoreIo> store_io_;
};

SimulatedTier::SimulatedTier(std::uint32_t replica_count, std::uint64_t seed,
                             std::uint32_t machine_count)
    : Environment(std::max(replica_count, machine_count), seed), processes_(machines.size()) {
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    Machine& machine = machines[index];
    machine.address_count = index < replica_count ? replica_count : machines.size();
    if (index < replica_count) {
      machine.disk = make_origin({});
    }
  }
  const bool is_traced = std::getenv("CEDARLINE_RECOVERY_TRACE") != nullptr;
  get_event_logger().set_formatter(std::make_unique<TraceFormatter>(scheduler));
  get_event_logger().set_level(is_traced ? spdlog::level::info : spdlog::level::off);
}

SimulatedTier::~SimulatedTier() {
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    kill_replica(index);
  }
  get_event_logger().set_formatter(std::make_unique<spdlog::pattern_formatter>());
}

void SimulatedTier::start_replica(std::uint32_t index) {
  if (!processes_[index]) {
    processes_[index] = std::make_unique<Process>(*this, index);
    machines[index].supervisor = processes_[index].get();
  }
}

void SimulatedTier::kill_replica(std::uint32_t index) {
  scheduler.kill_group(index);
  processes_[index].reset();
  machines[index].supervisor = nullptr;
  machines[index].member.reset();
  machines[index].exported_seeds.clear();
}

void SimulatedTier::restart_replica(std::uint32_t index) {
  kill_replica(index);
  start_replica(index);
}

void SimulatedTier::disconnect_pair(std::uint32_t index, std::uint32_t other_index) {
  if (index != other_index) {
    disconnected_pairs.insert(std::minmax(index, other_index));
  }
}

void SimulatedTier::isolate_replica(std::uint32_t index) {
  for (std::uint32_t other_index = 0; other_index < machines.size(); ++other_index) {
    disconnect_pair(index, other_index);
  }
}

void SimulatedTier::clear_faults() {
  log_event("faults_cleared");
  disconnected_pairs.clear();
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    machines[index].is_disk_full = false;
    machines[index].disk_latency_max = Machine().disk_latency_max;
    scheduler.resume_group(index);
    start_replica(index);
  }
}

void SimulatedTier::run_for(Duration duration) {
  scheduler.run_until([] { return false; }, duration);
}

recovery::MemberStatus SimulatedTier::get_member_status(std::uint32_t index) const {
  return processes_[index] ? processes_[index]->member_status.load() : recovery::MemberStatus();
}

bool SimulatedTier::is_serving(std::uint32_t index) const {
  const recovery::MemberStatus member = get_member_status(index);
  return member.role() == recovery::ROLE_VOTER && member.has_leader() &&
         processes_[index]->store_status.load().is_caught_up();
}

bool SimulatedTier::is_fully_redundant() const {
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    const auto& member = machines[index].member;
    if (!member || !member->is_ready() ||
        member->get_database().members.size() != machines.size() || !is_serving(index)) {
      return false;
    }
  }
  return true;
}

bool SimulatedTier::run_until_serving(Duration timeout) {
  const auto has_acknowledged = [start_time = scheduler.get_time()](const Machine& machine) {
    return machine.supervisor == nullptr || machine.acknowledged_proposal_time > start_time;
  };
  return scheduler.run_until([&] { return std::ranges::all_of(machines, has_acknowledged); },
                             timeout);
}

std::string SimulatedTier::describe_replicas() const {
  std::string text;
  for (std::uint32_t index = 0; index < machines.size(); ++index) {
    const recovery::MemberStatus member = get_member_status(index);
    text += fmt::format("\n  replica {}, generation {}: {}", index, member.generation().number(),
                        is_serving(index) ? "serving" : member.activity());
  }
  return text;
}

}  // namespace cedarline::directory::simulation
