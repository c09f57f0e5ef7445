#include "harness/workload/device.hpp"

#include <cmath>

namespace cedarline::harness {
namespace {

/// Charged for each hash in place of Argon2id with the production parameters: an estimate for an
/// old laptop.
constexpr Duration password_hash_delay = 150ms;
constexpr Duration clock_offset_max = 240h;

bool changes_policy(const Scenario& scenario) {
  return std::ranges::any_of(scenario.events, [](const ScenarioEvent& event) {
    return std::holds_alternative<PolicyChangeEvent>(event.action);
  });
}

const overlay::PeerConfig& get_shared_config(const Workload& workload, const HostProfile& profile) {
  return profile.is_eligible ? workload.eligible_config : workload.ineligible_config;
}

std::uint32_t draw_host_setting(const Scenario& scenario, Stream stream, DeviceIndex host,
                                const Range<std::int64_t>& range) {
  SeededRandom random(hash_integers(scenario.seed, stream, host));
  return static_cast<std::uint32_t>(draw_in_range(random, range));
}

std::uint32_t draw_uplink_kbps(const Scenario& scenario, DeviceIndex host) {
  return draw_host_setting(scenario, Stream::uplink, host, scenario.supernode.uplink_kbps);
}

/// Returns null if the host can use `shared_config` for the whole run, which saves memory.
std::unique_ptr<overlay::PeerConfig> make_host_config(const Scenario& scenario, DeviceIndex host,
                                                      const overlay::PeerConfig& shared_config) {
  const auto& [capacity, uplink_kbps] = scenario.supernode;
  if (!changes_policy(scenario) && capacity.min == capacity.max &&
      uplink_kbps.min == uplink_kbps.max) {
    return nullptr;
  }
  auto config = std::make_unique<overlay::PeerConfig>(shared_config);
  config->supernode.capacity = draw_host_setting(scenario, Stream::capacity, host, capacity);
  config->supernode.uplink_kbps = draw_uplink_kbps(scenario, host);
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
            platform.get_public_ip(), profile_.nat, draw_uplink_kbps(workload.scenario, index)) {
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
  platform_.get_record_sink().add_record({now_ - workload_.measurement_start, device, body});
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
  peer_.reset();
  link_.close_mappings();
  link_.set_background_load(0);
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
  peer_->handle_command(get_peer_time(), id, std::move(command));
}

void Device::send_audio(CallId call, ByteView frame) {
  peer_->send_audio(get_peer_time(), call, frame);
}

void Device::send(const Endpoint& destination, ByteView datagram) {
  const auto& replicas = workload_.link_environment.replicas;
  if (std::ranges::find(replicas, destination.address) != replicas.end()) {
    ++platform_.get_process_totals().directory_datagram_count;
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

void Device::handle_packet(MappingId mapping, const Endpoint& source, ByteView datagram) {
  const std::optional<Duration> delay = link_.admit_packet(now_, mapping, source);
  if (delay == Duration{}) {
    peer_->handle_datagram(get_peer_time(), source, datagram);
  } else if (delay) {
    delay_input(*delay, [this, source, bytes = to_bytes(datagram)] {
      peer_->handle_datagram(get_peer_time(), source, bytes);
    });
  }
}

void Device::handle_timeout() {
  while (delayed_inputs_ && delayed_inputs_->begin()->first <= now_) {
    const auto entry = delayed_inputs_->extract(delayed_inputs_->begin());
    if (delayed_inputs_->empty()) {
      delayed_inputs_.reset();
    }
    entry.mapped()();
  }
  if (const TimePoint peer_time = get_peer_time(); peer_->poll_timeout() <= peer_time) {
    peer_->handle_timeout(peer_time);
  }
}

TimePoint Device::poll_timeout() const {
  return std::min(get_peer_deadline(),
                  delayed_inputs_ ? delayed_inputs_->begin()->first : no_deadline);
}

}  // namespace cedarline::harness
