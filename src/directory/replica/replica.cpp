#include "directory/replica/replica.hpp"

#include <sys/stat.h>

#include <csignal>

#include <absl/strings/str_join.h>

#include "base/result.hpp"
#include "directory/disk/media_error.hpp"
#include "directory/recovery/configuration.hpp"
#include "directory/recovery/reconfiguration.hpp"
#include "directory/replica/admin_key.hpp"
#include "directory/replica/file_repair.hpp"
#include "directory/replica/history_keeper.hpp"
#include "directory/replica/key_file.hpp"
#include "directory/replica/monitoring_server.hpp"
#include "directory/replica/origin.hpp"
#include "directory/replica/peer_resolver.hpp"
#include "directory/replica/runtime_directory.hpp"
#include "directory/replica/suspension_request.hpp"
#include "directory/replica/system_store_io.hpp"
#include "directory/supervisor/control_server.hpp"
#include "directory/supervisor/event_log.hpp"
#include "directory/supervisor/member_supervisor.hpp"
#include "directory/supervisor/peer_forwarder.hpp"
#include "directory/supervisor/system_member_io.hpp"
#include "runtime/clock.hpp"
#include "runtime/event_loop.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

static_assert(replica_count_max == peer_address_count_max);

constexpr Duration maintenance_interval = 100ms;
constexpr Duration runtime_check_interval = 1s;
constexpr Duration address_repair_interval = 10s;
/// `add-replicas` tells one replica after another, so each keeps a longer list for this long.
constexpr Duration addition_duration_max = 1min;

SupervisorOptions make_supervisor_options(const ReplicaConfig& config,
                                          const RuntimeDirectory& runtime_directory) {
  return {.replica_index = config.index,
          .network_id = load_network_id(config.key_directory),
          .data_directory = config.data_directory,
          .key_directory = config.key_directory,
          .runtime_directory = runtime_directory.get_path(),
          .peer_listen_address = config.peer_listen_address,
          .peer_addresses = list_dialled_addresses(config.peer_addresses),
          .log_retention_size = std::uint64_t{config.log_retention_mib} << 20,
          .thread_count = config.thread_count,
          .scrub_interval = std::chrono::seconds(config.scrub_interval_seconds),
          .scrub_bytes_per_second = std::int64_t{config.scrub_mib_per_second} << 20};
}

void check_programs_installed() {
  runtime::ChildProcess search(
      {.command = {"/bin/sh", "-c", "command -v etcd && command -v etcdctl"},
       .log_file = "/dev/null"});
  if (search.wait_for_exit(1min) != 0) {
    throw InputError("etcd and etcdctl are not both in PATH: install etcd-server and etcd-client");
  }
}

std::vector<std::filesystem::path> list_key_and_network_files(const ReplicaConfig& config) {
  const rpc::TlsFiles tls_files(config.key_directory);
  return {config.network_file, config.key_directory / key_file_name, tls_files.authority,
          tls_files.certificate, tls_files.private_key};
}

class Replica {
 public:
  Replica(runtime::EventLoop& loop, std::filesystem::path config_file, const ReplicaConfig& config,
          const IdentityVerifier& verify_identity_token)
      : loop_(loop),
        config_file_(std::move(config_file)),
        loaded_config_(config),
        runtime_directory_(config.runtime_directory),
        state_(make_supervisor_options(config, runtime_directory_)),
        forwarder_(state_),
        peer_resolver_(loop, state_),
        monitoring_server_(config.health_listen_address, state_, service_),
        member_io_(create_system_member_io(state_)),
        member_supervisor_(state_, *member_io_, state_.options.log_retention_size),
        store_io_(state_, service_),
        store_supervisor_(state_, store_io_),
        maintenance_timer_(loop, [this](TimePoint now) { run_maintenance(now); }) {
    set_keys(load_keys(config));
    stored_history_ = read_signed_history(config.runtime_directory);
    service_.history_fence->add_history(stored_history_);
    service_.verify_identity_token = verify_identity_token;
    service_.config.store(config);
    service_.reported_keys = stored_key_reports_.list_reports(state_.network_id);
    peer_resolver_.set_addresses(config.peer_addresses);
    clean_up_disk();
    control_server_.emplace(
        state_, ControlServer::Handlers{std::bind_front(&Replica::handle_resize, this),
                                        std::bind_front(commit_suspension, std::ref(service_))});
    save_file_copy(config_file_);
    std::ranges::for_each(list_key_and_network_files(config), save_file_copy);
    log_event("replica_started", {{"replica", config.index}});
    maintenance_timer_.set_deadline(runtime::read_boot_clock());
    store_thread_ = start_repeating_thread(
        "store_failed", std::bind_front(&StoreSupervisor::run_store, &store_supervisor_));
    member_thread_ = start_repeating_thread(
        "member_failed", std::bind_front(&MemberSupervisor::run_member, &member_supervisor_));
    // The disk may hang, so the event loop does not look at it.
    runtime_check_thread_ =
        start_repeating_thread("runtime_dir_failed", [this](const std::stop_token& stop_token) {
          runtime_directory_.check_intact();
          store_signed_history();
          state_.store_round_trips();
          if (const recovery::StoreStatus store = state_.store_status.load(); store.has_keys()) {
            stored_key_reports_.store_reports(store.keys());
          }
          state_.sleep_unless_stopped(stop_token, runtime_check_interval);
        });
  }

  ~Replica() { store_thread_.request_stop(); }

  /// A bad file leaves its previous settings in force, but no key that it or another file revokes.
  void reload_config() {
    const std::scoped_lock lock(config_mutex_);
    std::vector<std::string> errors;
    try {
      apply_config_file();
    } catch (const std::exception& error) {
      errors.emplace_back(error.what());
      revoke_unlisted_admin_keys();
    }
    try {
      apply_key_files();
    } catch (const std::exception& error) {
      errors.emplace_back(error.what());
    }
    if (errors.empty()) {
      log_event("config_reloaded", {{"network_serial", service_.keys.load()->network_serial}});
    } else {
      log_failure("config_rejected", absl::StrJoin(errors, "; "));
    }
  }

 private:
  /// A replica whose disk refuses writes still offers its log, because a formation waits for it.
  void clean_up_disk() const try {
    state_.data_directory.clean_up();
  } catch (const std::system_error& error) {
    if (!is_media_error(error.what())) {
      throw;
    }
    log_failure("clean_up_failed", error.what());
  }

  /// The `restore` of another replica may write the file too.
  void store_signed_history() {
    service_.history_fence->add_history(read_signed_history(runtime_directory_.get_path()));
    Bytes signed_form = service_.history_fence->get_signed_history().signed_form;
    if (!signed_form.empty() && signed_form != stored_history_) {
      write_signed_history(runtime_directory_.get_path(), signed_form);
      stored_history_ = std::move(signed_form);
    }
  }

  void update_history() {
    HistoryFence& fence = *service_.history_fence;
    update_history_fence(state_.get_view(), service_.report.load().suspension, fence);
    state_.signed_history.store(
        std::string(as_string_view(fence.get_signed_history().signed_form)));
    state_.is_fenced = !fence.get_serving_version();
  }

  void handle_resize(const rpc::ResizeRequest& request) {
    const std::scoped_lock lock(config_mutex_);
    const auto& added = request.added_peer_addresses();
    rpc::require_condition(is_valid_replica_count(request.replica_count()) &&
                               std::cmp_less(added.size(), request.replica_count()),
                           "replica_count is not 1 or 3 to 6, or not above the added replicas");
    if (!request.keeps_peer_addresses()) {
      check_address_count(request.replica_count());
      // Until an added replica is admitted, a formation needs no more replicas than before.
      if (const std::uint32_t address_count = state_.get_view().get_replica_count();
          request.replica_count() > address_count &&
          (state_.used_address_count == 0 || state_.used_address_count > address_count)) {
        state_.store_used_address_count(address_count);
      }
      rewrite_peer_addresses(config_file_, request.replica_count() - added.size(),
                             {added.begin(), added.end()});
      apply_config_file();
    }
    state_.target_replica_count = request.replica_count();
    log_event("resize_requested", {{"replica_count", request.replica_count()}});
  }

  /// A machine may be set up from a replica.toml that predates `add-replicas`.
  void add_missing_peer_addresses(TimePoint now) try {
    const recovery::ClusterView view = state_.get_view();
    const std::vector<std::string> addresses = recovery::list_missing_peer_addresses(view);
    if (addresses.empty() || now < next_address_repair_time_) {
      return;
    }
    next_address_repair_time_ = now + address_repair_interval;
    const std::scoped_lock lock(config_mutex_);
    rewrite_peer_addresses(config_file_, view.get_replica_count(), addresses);
    apply_config_file();
    log_event("peer_addresses_added", {{"addresses", addresses}});
  } catch (const std::exception& error) {
    log_failure("peer_addresses_outdated", error.what());
  }

  /// A machine may be rolled back to before `remove-replicas`, or that command may have missed it.
  void remove_outdated_peer_addresses(TimePoint now) try {
    const std::unique_lock lock(config_mutex_, std::try_to_lock);
    if (!lock || now < address_removal_time_) {
      return;
    }
    const recovery::ClusterView view = state_.get_view();
    if (!view.get_own_status().member().has_leader() || !recovery::has_outdated_addresses(view)) {
      return;
    }
    address_removal_time_ = now + address_repair_interval;
    const std::uint32_t replica_count = recovery::find_newest_configuration(view).replica_count();
    check_address_count(replica_count);
    rewrite_peer_addresses(config_file_, replica_count, {});
    apply_config_file();
    log_event("peer_addresses_removed", {{"replica_count", replica_count}});
  } catch (const std::exception& error) {
    log_failure("peer_addresses_outdated", error.what());
  }

  void check_address_count(std::uint32_t address_count) const {
    recovery::ReplicaSet needed(
        state_.member_status.load().generation().configuration().participants());
    if ((needed.set(state_.options.replica_index) >> address_count).any()) {
      throw InputError("peer_addresses lacks a member: use `cedarline remove-replicas`");
    }
  }

  void apply_config_file() {
    const ReplicaConfig config = load_replica_config(config_file_);
    check_address_count(config.peer_addresses.size());
    if (config.peer_addresses.size() > loaded_config_.peer_addresses.size()) {
      address_removal_time_ = runtime::read_boot_clock() + addition_duration_max;
    }
    loaded_config_ = config;
    publish_admin_keys();
    save_file_copy(config_file_);
    peer_resolver_.set_addresses(config.peer_addresses);
    service_.config.modify([&](ReplicaConfig& current) {
      current.policy = config.policy;
      current.sign_in_capacity = config.sign_in_capacity;
    });
  }

  void apply_key_files() {
    const auto keys = load_keys(loaded_config_);
    check_key_change(*service_.keys.load(), *keys);
    std::ranges::for_each(list_key_and_network_files(loaded_config_), save_file_copy);
    set_keys(keys);
  }

  void revoke_unlisted_admin_keys() {
    if (erase_unlisted_admin_keys(config_file_, loaded_config_.admin_keys) > 0) {
      publish_admin_keys();
      // A repair from the previous copy would list those keys again.
      save_file_copy(config_file_);
    }
  }

  void publish_admin_keys() {
    auto keys = std::make_shared<DirectoryKeys>(*service_.keys.load());
    keys->admin_keys = loaded_config_.admin_keys;
    set_keys(keys);
    std::vector<std::string> names;
    std::ranges::transform(keys->admin_keys, std::back_inserter(names), &AdminKey::name);
    log_event("admin_keys_loaded", {{"names", names}});
  }

  void set_keys(const std::shared_ptr<const DirectoryKeys>& keys) {
    service_.history_fence->set_signing_key(keys->signing_key);
    service_.history_fence->add_history(keys->signed_history);
    service_.keys.store(keys);
    state_.loaded_key_status.store(describe_keys(*keys));
  }

  /// A damaged network file never replaces an intact one that is in force.
  std::shared_ptr<const DirectoryKeys> load_keys(const ReplicaConfig& config) const {
    const auto current = service_.keys.load();
    const auto load =
        current && !current->is_network_file_damaged ? load_directory_keys : recover_directory_keys;
    auto keys = std::make_shared<DirectoryKeys>(load(config.key_directory, config.network_file));
    keys->admin_keys = config.admin_keys;
    return keys;
  }

  /// Runs `task` again whenever it ends. Only an InputError ends the replica.
  std::jthread start_repeating_thread(const char* failure_event,
                                      std::function<void(const std::stop_token&)> task) {
    return std::jthread(
        [this, failure_event, task = std::move(task)](const std::stop_token& stop_token) {
          try {
            state_.repeat_task(failure_event, task, stop_token);
          } catch (const InputError&) {
            loop_.post([error = std::current_exception()] { std::rethrow_exception(error); });
          }
        });
  }

  void run_maintenance(TimePoint now) try {
    maintenance_timer_.set_deadline(now + maintenance_interval);
    update_history();
    add_missing_peer_addresses(now);
    remove_outdated_peer_addresses(now);
    peer_resolver_.resolve_addresses();
    const ReplicaHealth health = assess_health(state_, service_);
    if (health.state != logged_health_.state || health.is_leader != logged_health_.is_leader) {
      log_event("state_changed", {{"state", health.state}, {"is_leader", health.is_leader}});
      logged_health_ = health;
    }
    state_.exports.remove_idle_exports(now);
  } catch (const std::filesystem::filesystem_error& error) {
    log_failure("export_removal_failed", error.what());
  }

  runtime::EventLoop& loop_;
  const std::filesystem::path config_file_;
  /// Held while config_file_ is rewritten or applied, and around the next two members.
  std::mutex config_mutex_;
  /// The last valid contents of config_file_, without the admin keys that were revoked since.
  ReplicaConfig loaded_config_;
  TimePoint address_removal_time_ = TimePoint::min();
  ServiceState service_;
  RuntimeDirectory runtime_directory_;
  StoredKeyReports stored_key_reports_{runtime_directory_.get_path()};
  /// The content of the runtime directory's file.
  Bytes stored_history_;
  ReplicaState state_;
  PeerForwarder forwarder_;
  PeerResolver peer_resolver_;
  MonitoringServer monitoring_server_;
  std::unique_ptr<MemberIo> member_io_;
  MemberSupervisor member_supervisor_;
  SystemStoreIo store_io_;
  StoreSupervisor store_supervisor_;
  ReplicaHealth logged_health_;
  TimePoint next_address_repair_time_ = TimePoint::min();
  runtime::Timer maintenance_timer_;
  std::optional<ControlServer> control_server_;
  std::jthread store_thread_;
  std::jthread member_thread_;
  std::jthread runtime_check_thread_;
};

}  // namespace

void run_replica(const std::filesystem::path& config_file,
                 const IdentityVerifier& verify_identity_token) {
  umask(S_IRWXG | S_IRWXO);
  std::signal(SIGPIPE, SIG_IGN);
  redirect_library_logs();
  runtime::raise_open_file_limit();
  runtime::EventLoop loop;
  std::optional<Replica> replica;
  loop.watch_signals({SIGINT, SIGTERM}, [&](int) { loop.stop(); });
  loop.watch_signals({SIGHUP}, [&](int) { replica->reload_config(); });
  repair_file(config_file);
  const ReplicaConfig config = load_replica_config(config_file);
  std::ranges::for_each(list_key_and_network_files(config), repair_file);
  check_programs_installed();
  replica.emplace(loop, config_file, config, verify_identity_token);
  loop.run();
}

}  // namespace cedarline::directory
