#include <absl/cleanup/cleanup.h>

#include "directory/recovery/history.hpp"
#include "directory/store/rocks_store.hpp"
#include "directory/store/store_media_error.hpp"
#include "directory/supervisor/fake_io.hpp"
#include "directory/supervisor/log_follower.hpp"

namespace cedarline::directory::simulation {
namespace {

constexpr Duration sync_interval = 1s;
constexpr Duration proposal_interval_max = 400ms;
constexpr Duration export_timeout = 10s;

/// Has the threads of ClientService, with a hash in place of the accounts.
class FakeStoreIo final : public StoreIo, private LogFollower::Sink {
 public:
  FakeStoreIo(Environment& environment, std::uint32_t replica_index)
      : environment_(environment), index_(replica_index), machine_(environment.machines[index_]) {}

  bool has_store() override { return machine_.disk.store.has_value(); }

  void serve_from_store(const OpenCallback& report_open, const std::stop_token&) override {
    environment_.wait_for_disk(index_);
    if (get_store().has_media_error) {
      throw StoreMediaError("Input/output error");
    }
    report_open(sync_position());
    stop_source_ = {};
    const absl::Cleanup stop_tasks = [&] { stop_source_.request_stop(); };
    for (const auto task : {&FakeStoreIo::verify_store, &FakeStoreIo::sync_periodically,
                            &FakeStoreIo::propose_entries}) {
      environment_.scheduler.start_task(index_,
                                        std::bind_front(task, this, stop_source_.get_token()));
    }
    LogFollower(get_state(), get_store().written.position, *this)
        .follow_log(stop_source_.get_token());
    if (stop_source_.stop_requested()) {
      throw CorruptStoreError("a table has a wrong checksum");
    }
  }

  void redirect_clients() override {}

  DownloadResult download_store(std::uint32_t source_index, bool archives_store,
                                const std::stop_token&) override {
    if (machine_.download_duration > Duration()) {
      environment_.scheduler.sleep_for(machine_.download_duration);
    }
    if (machine_.check_download && !machine_.check_download(source_index)) {
      return DownloadResult::outdated;
    }
    const StoreFiles checkpoint = query_replica(
        environment_, index_, source_index,
        [&source = environment_.machines[source_index]](auto& state, const auto&) {
          rpc::require_condition(state.store_status.load().has_position(), "no open store");
          return source.disk.store.value();
        },
        export_timeout);
    ++machine_.download_count;
    environment_.wait_for_disk(index_);
    if (checkpoint.is_corrupt) {
      throw CorruptStoreError("the checkpoint has a wrong checksum");
    }
    if (archives_store) {
      machine_.archived_stores.push_back(get_store());
    }
    machine_.disk.store = {checkpoint.written, checkpoint.written};
    return DownloadResult::installed;
  }

  std::uint64_t get_downloaded_size() const override { return machine_.downloaded_size; }

 private:
  SupervisorState& get_state() const { return *machine_.supervisor; }
  StoreFiles& get_store() const { return machine_.disk.store.value(); }

  const recovery::StorePosition& sync_position() {
    get_store().synced = get_store().written;
    return get_store().synced.position;
  }

  void verify_store(const std::stop_token& stop_token) {
    environment_.wait_for_disk(index_);
    if (stop_token.stop_requested()) {
      return;
    }
    if (get_store().is_corrupt) {
      stop_source_.request_stop();
    } else {
      get_state().store_status.modify([](auto& status) { status.set_is_verified(true); });
    }
  }

  void sync_periodically(const std::stop_token& stop_token) {
    while (get_state().sleep_unless_stopped(stop_token, sync_interval)) {
      get_state().store_status.modify([&](auto& status) {
        *status.mutable_position() = sync_position();
        status.set_certified_revision(status.position().revision());
      });
    }
  }

  void propose_entries(const std::stop_token& stop_token) {
    while (get_state().sleep_unless_stopped(
        stop_token, environment_.random.draw_duration({}, proposal_interval_max))) {
      const auto member = get_state().voting_member.load();
      if (member && get_state().store_status.load().is_caught_up()) {
        const std::string data = std::to_string(environment_.random() | 1);
        proposal_times_[data] = get_state().read_clock();
        member->client->append_entry(as_byte_view(data));
      }
    }
  }

  void begin_generation(const recovery::Generation& generation) override {
    recovery::StorePosition& position = get_store().written.position;
    position = recovery::make_position(generation, position.revision());
  }

  void apply_entries(std::vector<etcd::Entry> entries) override {
    for (const etcd::Entry& entry : entries) {
      if (machine_.apply_duration > Duration()) {
        environment_.scheduler.sleep_for(machine_.apply_duration);
      }
      environment_.apply_to_store(get_store().written, entry);
      if (const auto proposal = proposal_times_.extract(entry.data)) {
        machine_.acknowledged_proposal_time = proposal.mapped();
      }
    }
  }

  void set_caught_up(bool is_caught_up) override {
    if (is_caught_up) {
      sync_position();
    }
    get_state().store_status.modify([&](auto& status) { status.set_is_caught_up(is_caught_up); });
  }

  Environment& environment_;
  std::uint32_t index_;
  Machine& machine_;
  std::stop_source stop_source_;
  std::map<std::string, TimePoint> proposal_times_;
};

}  // namespace

std::unique_ptr<StoreIo> create_fake_store_io(Environment& environment,
                                              std::uint32_t replica_index) {
  return std::make_unique<FakeStoreIo>(environment, replica_index);
}

}  // namespace cedarline::directory::simulation
