#include "harness/workload/device.hpp"

#include <cmath>

#include "harness/scenario/topology.hpp"

namespace cedarline::harness {
namespace {

/// Charged for each hash in place of Argon2id with the production parameters: an estimate for an
/// old laptop.
constexpr Duration password_hash_delay = 150ms;
constexpr Duration clock_offset_max = 240h;

const overlay::PeerConfig& get_shared_config(const Workload& workload, const HostProfile& profile) {
  return profile.is_opted_out() ? workload.opted_out_config : workload.default_config;
}

/// Returns null if the host can use `shared_config` for the whole run, which saves memory.
std::unique_ptr<overlay::PeerConfig> make_host_config(const Scenario& scenario, DeviceIndex host,
                                                      const overlay::PeerConfig& shared_config) {
  const Range<std::int64_t>& capacity = scenario.supernode.capacity;
  if (!has_event<PolicyChangeEvent>(scenario) && capacity.min == capacity.max) {
    return nullptr;
  }
  auto config = std::make_unique<overlay::PeerConfig>(shared_config);
  SeededRandom random(hash_integers(scenario.seed, Stream::capacity, host));
  config->supernode.capacity = static_cast<std::uint32_t>(draw_in_range(random, capacity));
  return config;
}

}  // namespace

Device::Device(const Workload& workload, DeviceIndex index, HostPlatform& platform,
               const HostState& state)
    : workload_(workload),
      platform_(platform),
      index_(index),
      profile_(workload.population.get_profile(index)),
      state_(state),
      link_(workload.link_environment, platform, hash_integers(index, state.boot_count),
            platform.get_public_ip(), profile_.nat, draw_access_link(workload.scenario, index)) {
  config_ = make_host_config(workload.scenario, index, get_shared_config(workload, profile_));
}

UserIndex Device::get_created_user() const {
  return workload_.scenario.population.accounts + index_;
}

UserIndex Device::get_user() const {
  return state_.is_account_reader ? get_created_user() : profile_.user;
}

SeededRandom Device::make_random(Stream stream, std::uint64_t key) const {
  return SeededRandom(
      hash_integers(workload_.scenario.seed, stream, index_, state_.boot_count, key));
}

bool Device::is_sampled(double fraction) const {
  return SeededRandom(hash_integers(workload_.scenario.seed, Stream::sample, index_))
      .draw_bernoulli(fraction);
}

void Device::add_record(const Record::Body& body) {
  const DeviceIndex device =
      state_.is_account_reader ? workload_.population.get_host_count() + index_ : index_;
  platform_.get_record_sink().add_record({get_run_time(), device, body});
}

void Device::send_message(DeviceIndex receiver, const HostMessage::Body& body) {
  platform_.send_message(receiver, {index_, body});
}

void Device::start_peer(overlay::Observer& observer) {
  if (const auto drift_ppm = workload_.options.clock_drift_ppm) {
    SeededRandom random = make_random(Stream::clock);
    clock_offset_ = random.draw_duration(1h, clock_offset_max);
    clock_drift_ = (2 * random.draw_fraction() - 1) * *drift_ppm * 1e-6;
  }
  peer_.emplace(config_ ? *config_ : get_shared_config(workload_, profile_),
                overlay::Environment{.transport = *this,
                                     .random = platform_.get_random(),
                                     .suite = platform_.get_suite(),
                                     .state_store = platform_.get_state_store(),
                                     .password_hasher = *this,
                                     .observer = observer,
                                     .drops_forwarded_traffic = profile_.is_silent_dropper,
                                     .record_pool = platform_.get_record_pool()});
  peer_->start(get_peer_time());
}

void Device::request_shutdown() { peer_->request_shutdown(get_peer_time()); }

void Device::destroy_peer() {
  delayed_inputs_.reset();
  busy_queue_.reset();
  peer_.reset();
  witness_meter_.reset();
  link_.close_mappings();
  link_.set_background_load(now_, 0);
}

void Device::prefetch_state(int depth, ByteView datagram, PrefetchBatch& batch) const {
  if (depth == 0) {
    link_.prefetch_flows(batch);
  }
  if (peer_) {
    peer_->prefetch_state(depth, datagram, batch);
  }
}

void Device::set_policy(const Policy& policy) { config_->policy = policy; }

TimePoint Device::get_peer_time() const {
  const auto elapsed = static_cast<double>((now_ - workload_.measurement_start).count());
  return now_ + clock_offset_ + Duration(static_cast<Duration::rep>(elapsed * clock_drift_));
}

TimePoint Device::get_peer_deadline() const {
  const TimePoint deadline = peer_->poll_timeout();
  if (deadline == no_deadline) {
    return no_deadline;
  }
  const TimePoint peer_time = get_peer_time();
  if (deadline <= peer_time) {
    return now_;
  }
  const auto remaining = static_cast<double>((deadline - peer_time).count());
  // The margin covers the rounding here and in get_peer_time, so the peer is never woken early.
  return now_ + Duration(static_cast<Duration::rep>(remaining / (1 + clock_drift_))) + 4ns;
}

void Device::send_command(CommandId id, Command command) {
  const bool is_dial = command.kind == CommandKind::call;
  auto input = [this, id, command = std::move(command), submit_time = now_]() mutable {
    peer_->handle_command(get_peer_time(), id, std::move(command), now_ - submit_time);
  };
  submit_input([this, is_dial, input = std::move(input)]() mutable {
    if (!is_dial || !busy_queue_) {
      input();
      return;
    }
    // The dial would itself start a ring that is due, too late for send_command_first.
    busy_queue_->inputs.emplace_front(now_, std::move(input));
    run_peer_timers();
  });
}

void Device::send_command_first(CommandId id, const Command& command) {
  busy_queue_->inputs.emplace_front(
      now_, [this, id, command] { peer_->handle_command(get_peer_time(), id, command); });
}

void Device::send_audio(CallId call, ByteView frame) {
  if (is_busy()) {
    submit_input(
        [this, call, bytes = to_bytes(frame)] { peer_->send_audio(get_peer_time(), call, bytes); });
  } else {
    peer_->send_audio(get_peer_time(), call, frame);
  }
}

void Device::send(const Endpoint& destination, ByteView datagram) {
  const auto& replicas = workload_.link_environment.replicas;
  if (std::ranges::find(replicas, destination.address) != replicas.end()) {
    ++platform_.get_process_totals().directory_datagram_count;
  }
  if (WitnessMeter::is_from_witness(datagram)) {
    if (const auto sample = witness_meter_.get_mutable().add_datagram(now_, datagram)) {
      add_record(*sample);
    }
  }
  link_.send_datagram(now_, destination, datagram);
}

void Device::hash_password(std::string password, const crypto::Salt& salt,
                           const crypto::PasswordCost& cost, Callback callback) {
  const crypto::Key hash = platform_.get_suite().hash_password(password, salt, cost);
  delay_input(password_hash_delay,
              [this, hash, callback = std::move(callback)] { callback(get_peer_time(), hash); });
}

void Device::delay_input(Duration delay, std::function<void()> input) {
  if (!delayed_inputs_) {
    delayed_inputs_ = std::make_unique<DelayedInputs>();
  }
  delayed_inputs_->emplace(now_ + delay, std::move(input));
}

bool Device::is_busy() const {
  return busy_queue_ != nullptr || link_.get_impairment().busy_delay > Duration{};
}

void Device::submit_input(std::function<void()> input) {
  if (!is_busy()) {
    input();
    return;
  }
  if (!busy_queue_) {
    busy_queue_ = std::make_unique<BusyQueue>();
  }
  const Duration delay = make_random(Stream::busy_delay, now_.time_since_epoch().count())
                             .draw_duration({}, link_.get_impairment().busy_delay);
  busy_queue_->inputs.emplace_back(now_ + delay, std::move(input));
}

void Device::handle_packet(MappingId mapping, const Endpoint& source, ByteView datagram) {
  const std::optional<Duration> delay = link_.admit_packet(now_, mapping, source);
  if (!delay) {
    return;
  }
  deliver_datagram(*delay, source, datagram);
  if (const auto duplicate_delay = link_.draw_inbound_duplicate(source)) {
    deliver_datagram(*delay + *duplicate_delay, source, datagram);
  }
}

void Device::deliver_datagram(Duration delay, const Endpoint& source, ByteView datagram) {
  if (delay == Duration{} && !is_busy()) {
    peer_->handle_datagram(get_peer_time(), source, datagram);
    return;
  }
  delay_input(delay, [this, source, bytes = to_bytes(datagram)] {
    peer_->handle_datagram(get_peer_time(), source, bytes);
  });
}

void Device::run_peer_timers() {
  if (const TimePoint peer_time = get_peer_time(); peer_->poll_timeout() <= peer_time) {
    peer_->handle_timeout(peer_time);
  }
}

void Device::run_busy_inputs() {
  if (!is_timeout_queued() && peer_->poll_timeout() <= get_peer_time()) {
    submit_input([this] {
      busy_queue_->has_timeout = false;
      run_peer_timers();
    });
    busy_queue_->has_timeout = true;
  }
  while (busy_queue_ && busy_queue_->inputs.front().first <= now_) {
    const std::function<void()> input = std::move(busy_queue_->inputs.front().second);
    busy_queue_->inputs.pop_front();
    input();
    if (busy_queue_->inputs.empty()) {
      busy_queue_.reset();
    }
  }
}

void Device::handle_timeout() {
  link_.handle_timeout(now_);
  while (delayed_inputs_ && delayed_inputs_->begin()->first <= now_) {
    const auto entry = delayed_inputs_->extract(delayed_inputs_->begin());
    if (delayed_inputs_->empty()) {
      delayed_inputs_.reset();
    }
    submit_input(std::move(entry.mapped()));
  }
  if (is_busy()) {
    run_busy_inputs();
  } else {
    run_peer_timers();
  }
}

TimePoint Device::poll_timeout() const {
  return std::min({is_timeout_queued() ? no_deadline : get_peer_deadline(), link_.poll_timeout(),
                   delayed_inputs_ ? delayed_inputs_->begin()->first : no_deadline,
                   busy_queue_ ? busy_queue_->inputs.front().first : no_deadline});
}

}  // namespace cedarline::harness
