#include "directory/replica/client_service.hpp"

#include <ctime>
#include <deque>

#include "directory/core/epoch_floor.hpp"
#include "directory/etcd/log_record.hpp"
#include "directory/recovery/history.hpp"
#include "directory/recovery/lag_detector.hpp"
#include "directory/replica/front_end_loop.hpp"
#include "directory/replica/history_ledger.hpp"
#include "directory/replica/recovery_report.hpp"
#include "directory/replica/retired_key_filter.hpp"
#include "directory/replica/roster_record.hpp"
#include "directory/supervisor/batch_router.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/log_backlog.hpp"
#include "directory/supervisor/log_follower.hpp"
#include "directory/supervisor/store_checker.hpp"
#include "migration/directory/loss_marker.hpp"
#include "migration/directory/presence_key_merge.hpp"
#include "runtime/boot_clock_id.hpp"
#include "runtime/clock.hpp"
#include "runtime/sockets.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration checkpoint_interval = 1s;
constexpr Duration report_interval = 100ms;

void send_from_new_port(const Address& destination, ByteView datagram) {
  const sockaddr_in target = runtime::to_socket_address(destination);
  // The supernode repeats its request after a failure.
  if (const runtime::Descriptor socket = runtime::open_socket(SOCK_DGRAM); socket.is_open()) {
    sendto(socket.get(), datagram.data(), datagram.size(), 0,
           reinterpret_cast<const sockaddr*>(&target), sizeof(target));
  }
}

/// The follower's thread applies the log, and each front end has a thread.
class ClientService final : private ReplicatedLog, private LogFollower::Sink {
 public:
  ClientService(ReplicaState& state, ServiceState& service, RocksStore& store)
      : state_(state),
        service_(service),
        store_(store),
        initial_config_(service.config.load()),
        core_(runtime::read_boot_clock(),
              {.policy = initial_config_.policy,
               .replica_index = initial_config_.index,
               .replica_count = static_cast<std::uint32_t>(initial_config_.peer_addresses.size()),
               .keys = *service.keys.load(),
               .batch_interval = std::chrono::milliseconds(initial_config_.batch_interval_ms),
               .front_end_count = initial_config_.thread_count,
               .contact_table_size_max = std::size_t{initial_config_.contact_table_mib} << 20,
               .boot_clock_id = runtime::read_boot_clock_id(),
               .history_fence = service.history_fence,
               .host = {[] { return std::time(nullptr); }, service.verify_identity_token,
                        send_from_new_port},
               .roster_record =
                   read_roster_record(initial_config_.runtime_directory, state.network_id)},
              crypto::get_sodium_suite(), crypto::SecureRandom()(), *this, store),
        report_timer_(loop_, [this](TimePoint now) { exchange_state(now); }) {
    const QueueLayout layout = prepare_receive_queues(initial_config_);
    while (front_ends_.size() < initial_config_.thread_count) {
      front_ends_.emplace_back(core_, front_ends_.size(), initial_config_, layout, state_, service_,
                               is_up_to_date_);
    }
  }

  ~ClientService() override { service_.report.store({}); }

  void run_until_stopped(const std::stop_token& stop_token) {
    exchange_state(runtime::read_boot_clock());
    const std::stop_callback stop_loop(stop_token, [this] { loop_.stop(); });
    std::deque<std::jthread> threads;
    threads.push_back(start_thread(&ClientService::follow_log, this));
    threads.push_back(start_thread(&StoreChecker::scrub_periodically, &checker_));
    threads.push_back(start_thread(&StoreChecker::request_digests_periodically, &checker_));
    threads.push_back(start_thread(&ClientService::load_contact_table, this));
    threads.push_back(start_thread(&ClientService::sync_store_periodically, this));
    threads.push_back(start_thread(&ClientService::record_rosters_periodically, this));
    threads.push_back(start_thread(&ClientService::merge_presence_keys_while_disputed, this));
    for (FrontEndLoop& front_end : front_ends_) {
      threads.push_back(start_thread(&FrontEndLoop::run_until_stopped, &front_end));
    }
    loop_.run();
  }

 private:
  /// An exception from `task` is thrown again by the loop.
  template <typename Object>
  std::jthread start_thread(void (Object::*task)(const std::stop_token&), Object* object) {
    return std::jthread([this, task, object](const std::stop_token& stop_token) {
      try {
        (object->*task)(stop_token);
      } catch (...) {
        loop_.post([error = std::current_exception()] { std::rethrow_exception(error); });
      }
    });
  }

  void load_contact_table(const std::stop_token& stop_token) {
    if (core_.state.get_accounts().load_contact_table(stop_token)) {
      log_event("contact_table_loaded");
    } else if (!stop_token.stop_requested()) {
      log_event("contact_table_full");
    }
  }

  void sync_store_periodically(const std::stop_token& stop_token) {
    while (runtime::sleep_unless_stopped(stop_token, checkpoint_interval)) {
      const recovery::StorePosition position = store_.sync_position();
      state_.store_status.modify([&](auto& status) { *status.mutable_position() = position; });
    }
  }

  /// The file may be newer than a store that does not serve, as after a restore or a rollback.
  void record_rosters_periodically(const std::stop_token& stop_token) {
    std::optional<proto::RosterRecord> unwritten_record;
    while (runtime::sleep_unless_stopped(stop_token, checkpoint_interval)) {
      if (!is_up_to_date_ || !service_.history_fence->get_serving_version()) {
        continue;
      }
      if (auto record = core_.rosters.take_record()) {
        unwritten_record = std::move(record);
      }
      try {
        if (unwritten_record) {
          write_roster_record(initial_config_.runtime_directory, state_.network_id,
                              *unwritten_record);
          unwritten_record.reset();
        }
      } catch (const std::system_error& error) {
        log_failure("roster_record_failed", error.what());
      }
    }
  }

  void merge_presence_keys_while_disputed(const std::stop_token& stop_token) {
    std::optional<std::vector<Bytes>> entries;
    Duration delay = checkpoint_interval;
    while (runtime::sleep_unless_stopped(stop_token, delay)) {
      if (const recovery::StoreStatus status = state_.store_status.load();
          status.differing_replicas() == 0 || !status.is_caught_up()) {
        continue;
      }
      if (!entries) {
        entries = migration::build_presence_key_merges(store_, core_.state, stop_token);
      }
      for (const Bytes& entry : *entries) {
        state_.append_entry(entry);
      }
      // The log may lose an entry, but a dispute with another cause must not fill it.
      delay = std::min<Duration>(2 * delay, 24h);
    }
  }

  void follow_log(const std::stop_token& stop_token) {
    LogFollower(state_, store_.get_position(), *this,
                std::bind_front(read_backlog_from_copy, std::cref(state_.data_directory)))
        .follow_log(stop_token);
    loop_.stop();
  }

  void exchange_state(TimePoint now) {
    router_.update_leader();
    const recovery::ClusterView view = state_.get_view();
    update_lag(now, view);
    core_.spare_replicas = find_spare_replicas(view).to_ulong();
    update_keys(view);
    checker_.poll_comparison(now, view);
    modify_store_status([&](auto& status) { checker_.describe_comparison(status); });
    const ReplicaConfig latest_config = service_.config.load();
    core_.admission.set_tier_capacity(latest_config.sign_in_capacity);
    const SuspensionState suspension = exchange_suspension(now);
    DirectoryStatistics statistics = core_.proposer.get_statistics();
    statistics.apply_duration_us = apply_duration_us_;
    for (FrontEndLoop& front_end : front_ends_) {
      statistics = statistics + front_end.get_statistics();
      front_end.post_refresh(latest_config.policy);
    }
    service_.report.store(
        {core_.get_status(now), statistics, core_.telemetry.get_totals(), suspension});
    report_timer_.set_deadline(now + report_interval);
  }

  SuspensionState exchange_suspension(TimePoint now) {
    auto lock = core_.state.lock_for_reading();
    const SuspensionState suspension = core_.state.get_suspension();
    lock.unlock();
    if (const auto request = service_.suspension_request.load();
        request && request->id != suspension.request_id) {
      core_.proposer.propose_command(
          now, make_suspension_command(suspension.sequence, request->is_suspended, request->id));
    }
    return suspension;
  }

  void update_keys(const recovery::ClusterView& view) {
    if (key_filter_.update_keys(service_.keys.load(), view)) {
      core_.authority.set_keys(key_filter_.get_keys());
      modify_store_status([&](auto& status) { *status.mutable_keys() = key_filter_.get_status(); });
    }
  }

  void update_lag(TimePoint now, const recovery::ClusterView& view) {
    const bool is_lagging = lag_detector_.detect_lag(now, view);
    if (is_lagging != view.get_own_status().store().is_lagging()) {
      log_event(is_lagging ? "lag_started" : "lag_ended");
      modify_store_status([&](auto& status) { status.set_is_lagging(is_lagging); });
    }
  }

  template <typename Function>
  void modify_store_status(const Function& modify) {
    state_.store_status.modify([&](recovery::StoreStatus& status) {
      modify(status);
      is_up_to_date_ = recovery::is_up_to_date(status);
    });
  }

  // A lagging replica would repeat batches that the log has long committed.
  void append_entry(Bytes entry) override {
    if (is_up_to_date_) {
      state_.append_entry(entry);
    }
  }

  void append_scheduled_entry(Bytes entry, const Tick& tick) override {
    if (is_up_to_date_) {
      router_.route_batch(entry, tick);
    }
  }

  void begin_generation(const recovery::Generation& generation) override {
    if (!has_ended_) {
      const auto lock = core_.state.lock_for_writing();
      store_.set_generation(recovery::make_position(generation, 0));
    }
  }

  void apply_entries(std::vector<etcd::Entry> entries) override {
    const TimePoint start_time = runtime::read_boot_clock();
    for (auto entry = entries.begin(); entry != entries.end() && !has_ended_; ++entry) {
      apply_entry(*entry);
      state_.store_status.modify(
          [&](auto& status) { status.set_applied_revision(entry->revision); });
    }
    apply_duration_us_ += (runtime::read_boot_clock() - start_time) / 1us;
  }

  void apply_entry(const etcd::Entry& entry) {
    if (checker_.apply_digest_entry(entry)) {
      modify_store_status([&](auto& status) { checker_.describe_comparison(status); });
      return;
    }
    const Revision revision{entry.revision};
    if (const auto loss_time = entry.get_loss_time()) {
      // The lost entries may have issued epochs. Only a new DirectoryCore reads the floor.
      const auto lock = core_.state.lock_for_writing();
      // A store of release 0.2 has applied that release's markers without a cut.
      if (*loss_time >= first_history_number) {
        record_loss_cut(store_, revision);
      }
      raise_epoch_floor(store_, *loss_time);
      if (!migration::apply_earlier_loss_marker(store_, as_byte_view(entry.data))) {
        raise_version_offset(store_);
      }
      if (const auto unix_time = etcd::find_marker_unix_time(as_byte_view(entry.data))) {
        record_history_start(store_, *unix_time);
      }
      store_.commit_revision(revision);
      has_ended_ = true;
      loop_.stop();
      return;
    }
    if (migration::is_presence_key_merge(as_byte_view(entry.data))) {
      const auto lock = core_.state.lock_for_writing();
      has_ended_ = migration::apply_presence_key_merge(store_, as_byte_view(entry.data));
      store_.commit_revision(revision);
      if (has_ended_) {
        log_event("presence_keys_merged");
        loop_.stop();
      }
      return;
    }
    core_.apply_entry(runtime::read_boot_clock(), revision, as_byte_view(entry.data),
                      [this](std::size_t index, PendingRequests requests) {
                        front_ends_[index].post_answers(std::move(requests));
                      });
  }

  void set_caught_up(bool is_caught_up) override {
    if (is_caught_up) {
      // The log may still be trimmed on a claim that this replica made before a rollback.
      store_.sync_position();
    }
    const Revision revision = store_.get_revision();
    modify_store_status([&](auto& status) {
      status.set_is_caught_up(is_caught_up && !has_ended_);
      status.set_applied_revision(to_underlying(revision));
    });
  }

  ReplicaState& state_;
  ServiceState& service_;
  RocksStore& store_;
  const ReplicaConfig initial_config_;
  RetiredKeyFilter key_filter_{service_.reported_keys};
  /// Follows the store's status, and is read for each datagram.
  std::atomic<bool> is_up_to_date_ = false;
  std::atomic<std::uint64_t> apply_duration_us_ = 0;
  recovery::LagDetector lag_detector_;
  /// The follower has changed the store without core_, after which this service applies nothing.
  bool has_ended_ = false;
  BatchRouter router_{state_};
  StoreChecker checker_{state_, store_};
  DirectoryCore core_;
  std::deque<FrontEndLoop> front_ends_;
  runtime::EventLoop loop_;
  runtime::Timer report_timer_;
};

}  // namespace

void serve_clients(ReplicaState& state, ServiceState& service, RocksStore& store,
                   const std::stop_token& stop_token) {
  ClientService(state, service, store).run_until_stopped(stop_token);
}

}  // namespace cedarline::directory
