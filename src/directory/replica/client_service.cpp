#include "directory/replica/client_service.hpp"

#include <condition_variable>

#include "base/result.hpp"
#include "crypto/secure_random.hpp"
#include "directory/core/directory.hpp"
#include "directory/core/epoch_floor.hpp"
#include "directory/supervisor/log_follower.hpp"
#include "runtime/clock.hpp"
#include "runtime/files.hpp"
#include "runtime/node_driver.hpp"
#include "runtime/thread_sleep.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration checkpoint_interval = 1s;
constexpr Duration report_interval = 100ms;
/// Bounds the entries that have been read but not applied.
constexpr int queued_batches_max = 16;
constexpr int socket_buffer_size = 8 << 20;
/// Leaves descriptors for the store under a limit of 20,000.
constexpr std::size_t tcp_connections_max = 16'000;

runtime::SocketTransport bind_transport(runtime::EventLoop& loop, const Address& address) {
  try {
    return {loop,
            {.address = address,
             .batches_sends = true,
             .uses_kernel_timestamps = true,
             .socket_buffer_size = socket_buffer_size,
             .tcp_connections_max = tcp_connections_max,
             .bind_timeout = runtime::process_exit_timeout}};
  } catch (const std::system_error& error) {
    throw InputError(error.what());
  }
}

class ClientService final : private ReplicatedLog, private LogFollower::Sink {
 public:
  ClientService(ReplicaState& state, ServiceState& service, RocksStore& store)
      : state_(state),
        service_(service),
        store_(store),
        config_(service.config.load()),
        transport_(bind_transport(loop_, config_.client_listen_address)),
        directory_(runtime::read_boot_clock(),
                   {.policy = config_.policy,
                    .replica_index = config_.index,
                    .replica_count = static_cast<std::uint32_t>(config_.peer_addresses.size()),
                    .keys = service.keys,
                    .sign_in_capacity = static_cast<double>(config_.sign_in_capacity)},
                   {transport_, random_, crypto::get_sodium_suite(), *this, store}),
        driver_(loop_, directory_),
        report_timer_(loop_, [this](TimePoint now) { exchange_state(now); }) {
    transport_.set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
      if (is_caught_up_) {
        directory_.set_queue_delay(now - datagram.arrival_time);
        driver_.handle_datagram(now, datagram.source, datagram.bytes);
      }
    });
  }

  ~ClientService() override { service_.report.store({}); }

  void run_until_stopped(const std::stop_token& stop_token) {
    exchange_state(runtime::read_boot_clock());
    const std::stop_callback stop_loop(stop_token, [this] { loop_.stop(); });
    const std::jthread verifier = start_thread(&ClientService::verify_store);
    const std::jthread checkpointer = start_thread(&ClientService::sync_store_periodically);
    const std::jthread follower = start_thread(&ClientService::follow_log);
    loop_.run();
  }

 private:
  /// An exception from `task` is thrown again by the loop.
  std::jthread start_thread(void (ClientService::*task)(const std::stop_token&)) {
    return std::jthread([this, task](const std::stop_token& stop_token) {
      try {
        (this->*task)(stop_token);
      } catch (...) {
        loop_.post([error = std::current_exception()] { std::rethrow_exception(error); });
      }
    });
  }

  void verify_store(const std::stop_token& stop_token) {
    if (!state_.store_status.load().is_verified() && store_.verify_checksums(stop_token)) {
      state_.store_status.modify([](auto& status) { status.set_is_verified(true); });
    }
  }

  void sync_store_periodically(const std::stop_token& stop_token) {
    while (runtime::sleep_unless_stopped(stop_token, checkpoint_interval)) {
      const recovery::StorePosition position = store_.sync_position();
      state_.store_status.modify([&](auto& status) { *status.mutable_position() = position; });
    }
  }

  void follow_log(const std::stop_token& stop_token) {
    follower_stop_token_ = stop_token;
    LogFollower(state_, store_.get_position(), *this).follow_log(stop_token);
    loop_.stop();
  }

  void exchange_state(TimePoint now) {
    const ReplicaConfig latest_config = service_.config.load();
    config_.policy = latest_config.policy;
    if (config_.sign_in_capacity != latest_config.sign_in_capacity) {
      config_.sign_in_capacity = latest_config.sign_in_capacity;
      directory_.set_sign_in_capacity(config_.sign_in_capacity);
    }
    service_.report.store({directory_.get_status(now), directory_.get_statistics()});
    report_timer_.set_deadline(now + report_interval);
  }

  void append_entry(Bytes entry) override {
    if (const auto member = state_.voting_member.load(); member && is_caught_up_) {
      member->client->append_entry(entry);
    }
  }

  void begin_generation(std::uint64_t generation_id) override {
    loop_.post([this, generation_id] { store_.set_generation(generation_id); });
  }

  void apply_entries(std::vector<etcd::Entry> entries) override {
    std::unique_lock lock(queue_mutex_);
    batch_applied_.wait(lock, follower_stop_token_,
                        [&] { return queued_batch_count_ < queued_batches_max; });
    ++queued_batch_count_;
    loop_.post([this, entries = std::move(entries)] {
      for (const etcd::Entry& entry : entries) {
        if (entry.is_loss_marker()) {
          // The lost entries may have issued epochs. Only a new Directory reads the floor.
          raise_epoch_floor(store_);
          store_.commit_revision(Revision{entry.revision});
          loop_.stop();
          return;
        }
        directory_.handle_log_entry(runtime::read_boot_clock(), Revision{entry.revision},
                                    as_byte_view(entry.data));
      }
      driver_.update_timer();
      const std::scoped_lock loop_lock(queue_mutex_);
      --queued_batch_count_;
      batch_applied_.notify_one();
    });
  }

  void set_caught_up(bool is_caught_up) override {
    loop_.post([this, is_caught_up] {
      if (is_caught_up) {
        // The log may still be trimmed on a claim that this replica made before a rollback.
        store_.sync_position();
      }
      is_caught_up_ = is_caught_up;
      state_.store_status.modify([&](auto& status) { status.set_is_caught_up(is_caught_up); });
    });
  }

  ReplicaState& state_;
  ServiceState& service_;
  RocksStore& store_;
  ReplicaConfig config_;
  bool is_caught_up_ = false;
  crypto::SecureRandom random_;
  runtime::EventLoop loop_;
  runtime::SocketTransport transport_;
  Directory directory_;
  runtime::NodeDriver driver_;
  runtime::Timer report_timer_;

  std::stop_token follower_stop_token_;
  std::mutex queue_mutex_;
  std::condition_variable_any batch_applied_;
  int queued_batch_count_ = 0;
};

}  // namespace

void serve_clients(ReplicaState& state, ServiceState& service, RocksStore& store,
                   const std::stop_token& stop_token) {
  ClientService(state, service, store).run_until_stopped(stop_token);
}

}  // namespace cedarline::directory
