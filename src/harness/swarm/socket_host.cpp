#include "harness/swarm/socket_host.hpp"

#include <csignal>
#include <ctime>

#include "harness/swarm/message_codec.hpp"
#include "harness/workload/memory_state_store.hpp"
#include "runtime/file_state_store.hpp"

namespace cedarline::harness {
namespace {

/// Packets that have left a machine arrive even if it stops, so its process sends them first.
constexpr Duration in_flight_timeout = 200ms;
/// A shard that lags by more than this postpones the first starts of the warm-up, which are most of
/// its load, but not into the last seconds before the measured period.
constexpr Duration initial_start_lag_max = 40ms;
constexpr Duration postponed_start_lead_min = 10s;

/// Stops this process with SIGSTOP until `wake_time`, or until another process continues it.
void stop_process_until(TimePoint wake_time) {
  sigevent event{};
  event.sigev_notify = SIGEV_SIGNAL;
  event.sigev_signo = SIGCONT;
  // The timer repeats, because its first SIGCONT may precede the SIGSTOP.
  const itimerspec setting{.it_interval = {.tv_nsec = Duration(10ms).count()},
                           .it_value = runtime::to_timespec(wake_time.time_since_epoch())};
  timer_t timer{};
  if (timer_create(CLOCK_BOOTTIME, &event, &timer) != 0 ||
      timer_settime(timer, TIMER_ABSTIME, &setting, nullptr) != 0) {
    runtime::throw_system_error("cannot set the timer that ends a suspend");
  }
  std::raise(SIGSTOP);
  timer_delete(timer);
}

}  // namespace

SocketHost::SocketHost(const WorkerContext& context, DeviceIndex index)
    : context_(context),
      index_(index),
      slot_(context.host_slots[context.layout.get_local_index(index)]),
      is_standalone_(context.layout.is_standalone(index)),
      address_(context.layout.get_host_address(index, slot_.state.address_change_count)),
      host_(context.workload, index, *this, slot_.state),
      timer_(context.loop, [this](TimePoint now) { handle_timeout(now); }) {
  state_store_ = open_store("peers");
  open_listening_socket();
  if (slot_.state.has_lost_power) {
    host_.restore_power(now_);
  }
  finish_input();
}

// The socket stays open while the peer is stopped, so the kernel sends no RST or ICMP error.
void SocketHost::open_listening_socket() {
  if (context_.workload.population.get_profile(index_).nat == NatClass::public_address) {
    mappings_[listening_mapping].socket = open_socket(listening_mapping);
  }
}

void SocketHost::change_address(std::uint32_t change_count) {
  address_ = context_.layout.get_host_address(index_, change_count);
  close_mapping(listening_mapping);
  open_listening_socket();
}

DelayQueue::Socket SocketHost::open_socket(MappingId mapping) {
  runtime::TransportOptions options{.address = address_,
                                    .uses_kernel_timestamps = true,
                                    .socket_buffer_size = runtime::peer_socket_buffer_size,
                                    .bind_timeout = runtime::process_exit_timeout};
  if (mapping != listening_mapping) {
    options = {.address = {address_.ip, 0}, .accepts_tcp = false};
  }
  auto socket = std::make_shared<runtime::SocketTransport>(context_.loop, options);
  socket->set_receiver([this, mapping](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    now_ = now;
    if (mapping == listening_mapping && datagram.source.protocol == Protocol::udp) {
      host_.set_queue_delay(now, now - datagram.arrival_time);
    }
    handle_datagram(mapping, datagram);
  });
  return socket;
}

SocketHost::Mapping SocketHost::open_mapping(MappingId mapping, const Endpoint& destination) {
  if (destination.protocol != Protocol::tcp) {
    return {open_socket(mapping)};
  }
  const auto sibling = std::ranges::find_if(
      mappings_, [](const auto& entry) { return entry.second.dialled_address.has_value(); });
  return {sibling != mappings_.end() ? sibling->second.socket : open_socket(mapping),
          destination.address};
}

void SocketHost::handle_datagram(MappingId mapping, const runtime::ReceivedDatagram& datagram) {
  if (datagram.source.protocol == Protocol::tcp) {
    const auto dialled = std::ranges::find_if(mappings_, [&](const auto& entry) {
      return entry.second.dialled_address == datagram.source.address;
    });
    if (dialled == mappings_.end()) {
      return;
    }
    mapping = dialled->first;
  }
  host_.handle_packet(now_, mapping, datagram.source, datagram.bytes);
  finish_input();
}

void SocketHost::send_packet(MappingId mapping, const Endpoint& destination, Duration delay,
                             ByteView datagram) {
  Mapping& entry = mappings_[mapping];
  if (!entry.socket) {
    entry = open_mapping(mapping, destination);
  }
  context_.delay_queue.send_packet(now_ + delay, entry.socket, destination, datagram);
}

void SocketHost::close_mapping(MappingId mapping) {
  if (auto entry = mappings_.extract(mapping)) {
    context_.delay_queue.release_socket(std::move(entry.mapped().socket));
  }
}

void SocketHost::handle_message(TimePoint now, const HostMessage& message) {
  now_ = now;
  host_.handle_message(now, message);
  finish_input();
}

void SocketHost::begin_phase(TimePoint now, Phase phase) {
  now_ = now;
  host_.begin_phase(now, phase);
  finish_input();
}

void SocketHost::handle_timeout(TimePoint now) {
  now_ = now;
  context_.recorder.add_action(now, due_time_);
  if (!try_postpone_initial_start()) {
    host_.handle_timeout(now);
    finish_input();
  }
}

bool SocketHost::try_postpone_initial_start() {
  const Duration delay_max = context_.workload.measurement_start - postponed_start_lead_min - now_;
  if (delay_max <= 0s || now_ - due_time_ <= initial_start_lag_max || is_standalone_ ||
      host_.get_state().boot_count > 0) {
    return false;
  }
  due_time_ = round_up_to_tick(now_ + context_.random.draw_duration({}, delay_max), context_.tick);
  timer_.set_deadline(due_time_);
  return true;
}

// A timer that is overdue keeps its deadline, so that other inputs neither starve it nor hide its
// lag.
void SocketHost::finish_input() {
  context_.delay_queue.expedite_packets(now_);
  // Only one of several machines can lose power and rejoin.
  if (!context_.plan.deployment.is_loopback()) {
    slot_ = {host_.get_state(), now_ - context_.workload.measurement_start};
  }
  if (timer_.get_deadline() > now_) {
    due_time_ = round_up_to_tick(std::max(host_.poll_timeout(), now_), context_.tick);
    timer_.set_deadline(due_time_);
  }
}

std::filesystem::path SocketHost::get_store_directory(std::string_view category) const {
  return context_.plan.state_directory / category / std::to_string(index_);
}

// In a shard, one peer's fsync would stall thousands of others.
std::unique_ptr<overlay::StateStore> SocketHost::open_store(std::string_view category) const {
  if (is_standalone_) {
    return std::make_unique<runtime::FileStateStore>(get_store_directory(category));
  }
  return std::make_unique<MemoryStateStore>(index_ + 1);
}

void SocketHost::erase_state() {
  state_store_.reset();
  if (is_standalone_) {
    std::filesystem::remove_all(get_store_directory("peers"));
  }
  state_store_ = open_store("peers");
}

overlay::StateStore& SocketHost::get_backup_store() {
  if (!backup_store_) {
    backup_store_ = open_store("backups");
  }
  return *backup_store_;
}

void SocketHost::send_message(DeviceIndex receiver, const HostMessage& message) {
  context_.message_socket.send(
      {context_.layout.get_message_address(receiver)},
      as_byte_view(encode_host_message(context_.plan.deployment.run_id, {receiver, message})));
}

DeviceIndex SocketHost::find_host(const Address& address) const {
  return context_.layout.find_host(address);
}

// The process signals itself, between two inputs of the peer, so its history is complete.
void SocketHost::handle_stop() {
  if (!is_standalone_) {
    return;
  }
  context_.status.phase = Phase::warm_up;
  slot_.state = host_.get_state();
  context_.delay_queue.flush_packets(in_flight_timeout);
  context_.recorder.close_file();
  context_.status.is_restarting = true;
  std::raise(SIGKILL);
}

void SocketHost::handle_freeze(TimePoint wake_time) {
  if (is_standalone_) {
    context_.delay_queue.flush_packets(std::min(in_flight_timeout, wake_time - now_));
    stop_process_until(wake_time);
    context_.recorder.exclude_lag_before(std::min(wake_time, runtime::read_boot_clock()));
  }
}

}  // namespace cedarline::harness
