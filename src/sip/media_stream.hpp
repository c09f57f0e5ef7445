#pragma once

#include <deque>
#include <mutex>

#include "audio/jitter_buffer.hpp"
#include "runtime/descriptor.hpp"
#include "runtime/loop_thread.hpp"
#include "sip/rtp_port_pool.hpp"
#include "sip/sdp.hpp"
#include "sip/transcoders.hpp"

namespace cedarline::sip {

/// The RTP socket and the audio of one call. Every 20 ms a media thread reads the packets that have
/// arrived, and sends one packet and one frame, so no sender can make it do more work. Its
/// functions are thread-safe.
class MediaStream {
 public:
  using FrameSender = std::function<void(CallId, ByteView frame)>;

  MediaStream(runtime::EventLoop& loop, runtime::Descriptor socket, const RtpPortPool::Lease& lease,
              RtpPortPool::SourceFilter is_call_source, bool is_trunk, FrameSender send_frame);

  const RtpPortPool::Lease& get_lease() const { return lease_; }
  /// Call it before the first SDP that names the port. An earlier sender is not the other end.
  void announce_port();
  /// RTP goes to, and comes from, only `settings.host_ip`.
  void apply_settings(const MediaSettings& settings);
  /// Audio flows while the call and the settings are set.
  void set_call(std::optional<CallId> call_id);
  TimePoint get_last_packet_time();
  std::optional<RtpSource> get_selected_source();

  void receive_frame(CallId call_id, std::uint32_t sequence, ByteView frame);
  void set_frame_size_max(std::size_t size);

 private:
  friend class MediaPool;

  void process_interval(TimePoint now);
  void receive_packets(TimePoint now);
  void follow_format(TimePoint now, std::uint8_t payload_type);
  void send_packet();

  const runtime::Descriptor socket_;
  const RtpPortPool::Lease lease_;
  const RtpPortPool::SourceFilter is_call_source_;
  /// A phone's wildcard socket then sends from 127.0.0.1, whatever address its SIP comes from.
  const bool is_on_loopback_;
  const FrameSender send_frame_;
  /// Only the media thread uses these two.
  runtime::Timer timer_;
  TimePoint next_interval_time_;

  std::mutex mutex_;
  std::optional<CallId> call_id_;
  std::optional<MediaSettings> settings_;
  bool is_port_announced_ = false;
  RtpSourceSelector selector_;
  std::optional<InboundTranscoder> inbound_;
  std::optional<OutboundTranscoder> outbound_;
  std::size_t frame_size_max_ = audio_frame_size_max;
  audio::JitterBuffer jitter_buffer_;
  RtpPacket next_header_;
  TimePoint last_packet_time_;
  TimePoint next_format_change_time_;
};

/// The media threads and the RTP ports. It outlives its streams.
class MediaPool {
 public:
  explicit MediaPool(const GatewayConfig& config);

  /// Returns null if no port is free. `remote_address` is the one that `user_agent` signals from.
  /// `send_frame` is not called after the stream's last owner has released it.
  std::shared_ptr<MediaStream> open_stream(const UserAgentConfig& user_agent,
                                           const Address& remote_address,
                                           MediaStream::FrameSender send_frame);
  void handle_tick(TimePoint now) { ports_.handle_tick(now); }
  RtpPortPool& get_ports() { return ports_; }

 private:
  struct Worker {
    runtime::EventLoop loop;
    runtime::LoopThread thread{loop};
  };

  RtpPortPool ports_;
  std::deque<Worker> workers_;
  std::size_t stream_count_ = 0;
};

}  // namespace cedarline::sip
