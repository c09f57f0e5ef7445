#include "sip/media_stream.hpp"

#include <sched.h>

#include "base/random.hpp"
#include "crypto/secure_random.hpp"
#include "crypto/user_name.hpp"
#include "runtime/sockets.hpp"

namespace cedarline::sip {
namespace {

constexpr std::size_t rtp_datagram_size_max = 1500;
constexpr int packets_per_interval_max = 16;
/// After a longer stall of the thread, the missed packets are not sent in a burst.
constexpr Duration interval_backlog_max = 200ms;
/// Each change creates a decoder and an encoder.
constexpr Duration format_change_interval_min = 1s;

int count_usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

}  // namespace

MediaStream::MediaStream(runtime::EventLoop& loop, runtime::Descriptor socket,
                         const RtpPortPool::Lease& lease, RtpPortPool::SourceFilter is_call_source,
                         bool is_trunk, FrameSender send_frame)
    : socket_(std::move(socket)),
      lease_(lease),
      is_call_source_(std::move(is_call_source)),
      is_on_loopback_(runtime::get_socket_address(socket_).ip >> IN_CLASSA_NSHIFT ==
                      IN_LOOPBACKNET),
      send_frame_(std::move(send_frame)),
      timer_(loop, [this](TimePoint now) { process_interval(now); }),
      next_interval_time_(runtime::read_boot_clock()),
      selector_(is_trunk) {
  if (lease.earlier_source) {
    selector_.exclude_source(*lease.earlier_source);
  }
  crypto::SecureRandom random;
  next_header_ = {.has_marker = true,
                  .sequence = static_cast<std::uint16_t>(random()),
                  .timestamp = static_cast<std::uint32_t>(random()),
                  .source_id = static_cast<std::uint32_t>(random())};
}

void MediaStream::announce_port() {
  const std::lock_guard lock(mutex_);
  receive_packets(runtime::read_boot_clock());
  is_port_announced_ = true;
}

void MediaStream::apply_settings(const MediaSettings& settings) {
  const std::lock_guard lock(mutex_);
  // With port 0, Linux then queues only that host's datagrams, so no other can fill the buffer.
  if (!is_on_loopback_ && (!settings_ || settings_->host_ip != settings.host_ip)) {
    runtime::start_connecting(socket_, runtime::to_socket_address({settings.host_ip, 0}));
  }
  // The address 0.0.0.0 puts the call on hold (RFC 2543), and moves no stream.
  if (!settings_ || settings.is_sending || settings.remote_address.ip != 0) {
    selector_.apply_description(settings.remote_address, settings.host_ip);
  }
  const PayloadFormat format{settings.codec, settings.received_payload_type};
  if (!inbound_ || inbound_->get_format() != format) {
    inbound_.emplace(format).set_frame_size_max(frame_size_max_);
  }
  if (!settings_ || settings_->codec != settings.codec) {
    outbound_.emplace(settings.codec);
  }
  settings_ = settings;
}

void MediaStream::set_call(std::optional<CallId> call_id) {
  const std::lock_guard lock(mutex_);
  call_id_ = call_id;
}

TimePoint MediaStream::get_last_packet_time() {
  const std::lock_guard lock(mutex_);
  return last_packet_time_;
}

std::optional<RtpSource> MediaStream::get_selected_source() {
  const std::lock_guard lock(mutex_);
  return selector_.get_selected_source();
}

void MediaStream::receive_frame(CallId call_id, std::uint32_t sequence, ByteView frame) {
  const std::lock_guard lock(mutex_);
  if (call_id_ == call_id) {
    jitter_buffer_.insert_frame(sequence, to_bytes(frame));
  }
}

void MediaStream::set_frame_size_max(std::size_t size) {
  const std::lock_guard lock(mutex_);
  frame_size_max_ = size;
  if (inbound_) {
    inbound_->set_frame_size_max(size);
  }
}

void MediaStream::process_interval(TimePoint now) {
  next_interval_time_ =
      std::max(next_interval_time_ + audio_frame_interval, now - interval_backlog_max);
  timer_.set_deadline(next_interval_time_);
  const std::lock_guard lock(mutex_);
  receive_packets(now);
  if (settings_ && call_id_) {
    send_packet();
    if (settings_->is_receiving) {
      send_frame_(*call_id_, inbound_->produce_frame());
    } else {
      inbound_->clear_buffer();
    }
  }
}

void MediaStream::receive_packets(TimePoint now) {
  ByteArray<rtp_datagram_size_max> buffer;
  for (int count = 0; count < packets_per_interval_max; ++count) {
    sockaddr_in socket_address{};
    socklen_t address_size = sizeof(socket_address);
    const ssize_t size = recvfrom(socket_.get(), buffer.data(), buffer.size(), MSG_TRUNC,
                                  reinterpret_cast<sockaddr*>(&socket_address), &address_size);
    if (size < 0 && errno == EAGAIN) {
      return;
    }
    const Address address = runtime::to_address(socket_address);
    const auto packet = size >= 0 && size <= std::ssize(buffer)
                            ? parse_rtp_packet(ByteView(buffer).first(size))
                            : std::nullopt;
    if (!packet) {
      continue;
    }
    const RtpSource source{address, packet->source_id, packet->sequence};
    if (!is_port_announced_ && is_call_source_(address.ip)) {
      selector_.exclude_source(source);
    }
    if (!settings_ ||
        (address.ip != settings_->host_ip && !(is_on_loopback_ && address.ip == INADDR_LOOPBACK)) ||
        !selector_.accept_packet(source)) {
      continue;
    }
    last_packet_time_ = now;
    if (call_id_ && settings_->is_receiving) {
      follow_format(now, packet->payload_type);
      inbound_->add_packet(now, *packet);
    }
  }
}

void MediaStream::follow_format(TimePoint now, std::uint8_t payload_type) {
  const auto format =
      std::ranges::find(settings_->offered_formats, payload_type, &PayloadFormat::payload_type);
  if (format != settings_->offered_formats.end() && *format != inbound_->get_format() &&
      now >= next_format_change_time_) {
    next_format_change_time_ = now + format_change_interval_min;
    inbound_.emplace(*format).set_frame_size_max(frame_size_max_);
  }
}

void MediaStream::send_packet() {
  const Bytes payload = outbound_->convert_frame(jitter_buffer_.pop_frame());
  if (settings_->is_sending) {
    RtpPacket packet = next_header_;
    packet.payload_type = settings_->sent_payload_type;
    packet.payload = payload;
    const Bytes datagram = encode_rtp_packet(packet);
    for (const std::uint16_t port : selector_.list_destination_ports()) {
      const sockaddr_in destination = runtime::to_socket_address({settings_->host_ip, port});
      sendto(socket_.get(), datagram.data(), datagram.size(), 0,
             reinterpret_cast<const sockaddr*>(&destination), sizeof(destination));
    }
    ++next_header_.sequence;
  }
  next_header_.has_marker = !settings_->is_sending;
  next_header_.timestamp += audio::count_frame_samples(get_clock_rate(settings_->codec));
}

MediaPool::MediaPool(const GatewayConfig& config)
    : ports_(config, runtime::read_boot_clock()),
      workers_(std::min<std::size_t>(count_usable_cores(), config.calls_max)) {}

std::shared_ptr<MediaStream> MediaPool::open_stream(const UserAgentConfig& user_agent,
                                                    const Address& remote_address,
                                                    MediaStream::FrameSender send_frame) {
  // The sources that receive_packets may accept.
  const auto is_call_source = [remote_ip = remote_address.ip, &user_agent](std::uint32_t ip) {
    return ip == remote_ip || ip == INADDR_LOOPBACK || user_agent.is_trunk_source(ip);
  };
  runtime::Descriptor socket = ports_.take_socket(runtime::read_boot_clock(), is_call_source);
  if (!socket.is_open()) {
    return nullptr;
  }
  runtime::EventLoop& loop = workers_[stream_count_++ % workers_.size()].loop;
  const auto phone_id =
      user_agent.trunk_address
          ? 0U
          : static_cast<std::uint32_t>(hash_integers(
                to_underlying(crypto::derive_user_id(user_agent.lines.front().account.user)),
                remote_address.to_integer()));
  const RtpPortPool::Lease lease =
      ports_.get_lease(runtime::get_socket_address(socket).port, phone_id);
  // Its timer belongs to `loop`, so it starts and is deleted there.
  std::shared_ptr<MediaStream> stream(
      new MediaStream(loop, std::move(socket), lease, is_call_source,
                      user_agent.trunk_address.has_value(), std::move(send_frame)),
      [&loop](MediaStream* unused) {
        unused->set_call(std::nullopt);
        loop.post([unused] { delete unused; });
      });
  loop.post([started = stream.get()] { started->process_interval(runtime::read_boot_clock()); });
  return stream;
}

}  // namespace cedarline::sip
