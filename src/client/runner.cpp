#include "client/runner.hpp"

#include <utility>

#include <fmt/format.h>

#include "base/retry_after.hpp"
#include "client/listen_port.hpp"
#include "config/network_file.hpp"
#include "config/values.hpp"
#include "crypto/user_name.hpp"
#include "peer/call/call_id.hpp"
#include "runtime/boot_clock_id.hpp"

namespace cedarline {
namespace {

constexpr std::uint32_t supernode_capacity_max = 100'000;
/// A cap that is too low for control traffic and one relayed call is a refusal of the role.
constexpr std::uint32_t supernode_uplink_kbps_min = 256;
constexpr std::uint32_t supernode_uplink_kbps_max = 100'000'000;

/// Bounds a handover that finds no other supernode.
constexpr Duration leave_timeout = 10s;
/// From the start of the shutdown. Later events and writes are dropped.
constexpr Duration shutdown_event_timeout = 14s;
/// A handler may answer each refusal with another command.
constexpr int shutdown_handler_rounds_max = 4;
constexpr Duration shutdown_poll_interval = 5ms;

/// These bound the memory behind a handler that has stopped returning.
constexpr std::size_t queued_handlers_for_audio_max = 10'000;
constexpr std::size_t queued_handlers_for_event_max = 100'000;

Reply make_shutdown_refusal() {
  return {.error = Error{ErrorCode::cancelled, "the client is shutting down"}};
}

void check_range(std::string_view name, std::uint32_t value, std::uint32_t min, std::uint32_t max) {
  if (value < min || value > max) {
    throw InputError(fmt::format("{} must be from {} to {}, not {}", name, min, max, value));
  }
}

Address resolve_advertised_address(const ClientOptions& options) {
  if (options.advertised_address.empty()) {
    return {};
  }
  if (options.supernode.mode == SupernodeMode::never || !options.allows_direct_media ||
      !options.proxy_url.empty()) {
    throw InputError("only a peer that may be a supernode has an advertised address");
  }
  const Result<Address> address = config::resolve_address(options.advertised_address);
  if (!address) {
    throw InputError("the advertised address is invalid: " + address.error().message);
  }
  if (address->ip == 0 || address->port == 0) {
    throw InputError(fmt::format("the advertised address {} must name one host and one port",
                                 to_string(*address)));
  }
  return *address;
}

ApplicationVersion select_application_version(const ClientOptions& options) {
  if (options.application_version.empty()) {
    return options.supernode.mode == SupernodeMode::always ? ApplicationVersion::infrastructure
                                                           : ApplicationVersion::unspecified;
  }
  const Result<ApplicationVersion> version = parse_application_version(options.application_version);
  if (!version) {
    throw InputError("the application version is invalid: " + version.error().message);
  }
  return *version;
}

overlay::PeerConfig make_peer_config(const ClientOptions& options) {
  if (options.network_file.empty() || options.state_directory.empty()) {
    throw InputError("the network file and the state directory must not be empty paths");
  }
  check_range("the supernode capacity", options.supernode.capacity, 1, supernode_capacity_max);
  check_range("the supernode uplink in kbit/s", options.supernode.uplink_kbps,
              supernode_uplink_kbps_min, supernode_uplink_kbps_max);
  // A supernode publishes its address, and would relay its own calls.
  SupernodeConfig supernode = options.supernode;
  if (!options.allows_direct_media &&
      std::exchange(supernode.mode, SupernodeMode::never) == SupernodeMode::always) {
    throw InputError("a relay-only peer hides its address, so its supernode mode cannot be always");
  }
  if (!options.proxy_url.empty() &&
      std::exchange(supernode.mode, SupernodeMode::never) == SupernodeMode::always) {
    throw InputError(
        "a peer behind a proxy is unreachable, so its supernode mode cannot be always");
  }
  return {.network = config::load_unresolved_network_file(options.network_file),
          .supernode = supernode,
          .allows_direct_media = options.allows_direct_media,
          .sends_telemetry = options.sends_telemetry,
          .advertised_address = resolve_advertised_address(options),
          .application_version = select_application_version(options),
          .boot_clock_id = runtime::read_boot_clock_id()};
}

/// Returns null if the application has its own codec.
std::unique_ptr<audio::Voice> create_voice(const ClientOptions& options,
                                           audio::VoiceEngine::Callbacks callbacks) {
  const AudioOptions& audio = options.audio;
  if (audio.pcm_sample_rate == 0) {
    return options.on_audio_frame
               ? nullptr
               : std::make_unique<audio::VoiceEngine>(audio, std::move(callbacks));
  }
  if (options.on_audio_frame || !audio.sound_device.empty() || !audio.input_file.empty() ||
      !audio.output_file.empty()) {
    throw InputError("pcm_sample_rate excludes on_audio_frame, a sound device and audio files");
  }
  return std::make_unique<audio::PcmVoice>(
      audio::PcmVoice::Options{audio.pcm_sample_rate, audio.cancels_echo, audio.echo_delay},
      std::move(callbacks.send_frame));
}

}  // namespace

Client::Runner::Runner(ClientOptions options)
    : options_(std::move(options)),
      config_(make_peer_config(options_)),
      state_store_(network_loop_, options_.state_directory,
                   std::bind_front(&Runner::report_warning, this),
                   [this] { driver_.update_timer(); }),
      transport_(client::open_transport(network_loop_, options_)),
      password_hasher_(network_loop_, crypto::get_sodium_suite(),
                       [this] { driver_.update_timer(); }),
      peer_(config_, {*transport_, random_, crypto::get_sodium_suite(), state_store_,
                      password_hasher_, *this}),
      driver_(network_loop_, peer_, transport_.get()),
      network_watcher_(network_loop_, *transport_, peer_, driver_, options_.proxy_url),
      shutdown_timer_(network_loop_, [this](TimePoint now) { advance_shutdown(now); }) {
  voice_ = create_voice(options_, {std::bind_front(&Runner::post_audio_frame, this),
                                   std::bind_front(&Runner::report_warning, this)});
  transport_->set_receiver([this](TimePoint now, const runtime::ReceivedDatagram& datagram) {
    if (network_watcher_.handle_datagram(now, datagram.source, datagram.bytes)) {
      return;
    }
    if (datagram.source.protocol == Protocol::udp) {
      peer_.set_queue_delay(now, now - datagram.arrival_time);
    }
    driver_.handle_datagram(now, datagram.source, datagram.bytes);
  });
}

void Client::Runner::start_threads() {
  if (!options_.metrics_address.empty()) {
    start_metrics_server();
  }
  network_thread_.emplace(network_loop_, [this] {
    peer_.start(runtime::read_boot_clock());
    driver_.update_timer();
  });
  handler_thread_.emplace(handler_loop_);
}

void Client::Runner::start_metrics_server() {
  const Result<Address> address = config::resolve_address(options_.metrics_address);
  if (!address || address->port == 0) {
    throw InputError("the metrics address is invalid: " +
                     (address ? "its port is 0" : address.error().message));
  }
  metrics_server_.emplace("metrics address", *address,
                          monitoring::HttpServer::HandlersByPath{
                              {"/metrics", std::bind_front(&Runner::build_metrics_page, this)}});
}

monitoring::Page Client::Runner::build_metrics_page() {
  const auto promise = std::make_shared<std::promise<client::MetricsSnapshot>>();
  std::future<client::MetricsSnapshot> snapshot = promise->get_future();
  network_loop_.post([this, promise] {
    promise->set_value({get_status(), peer_.read_service_metrics(runtime::read_boot_clock()),
                        activity_counts_, transport_->get_counters(), options_.supernode.capacity});
  });
  if (snapshot.wait_for(reply_deadline) != std::future_status::ready) {
    return {"the network thread does not respond\n", "text/plain", 503};
  }
  return {client::format_metrics(snapshot.get())};
}

void Client::Runner::shut_down() {
  is_refusing_commands_ = true;
  event_deadline_ = runtime::read_boot_clock() + shutdown_event_timeout;
  const std::future<void> stop_future = stop_promise_.get_future();
  network_loop_.post([this] {
    state_store_.set_shutdown_deadline(event_deadline_);
    phase_ = Phase::answering_commands;
    advance_shutdown(runtime::read_boot_clock());
  });
  stop_future.wait();
  metrics_server_.reset();
  // The network thread outlives the handlers, which may be waiting for its refusals.
  handler_thread_.reset();
  network_thread_.reset();
  // The last handlers may have submitted commands, whose refusals are still due.
  for (int round = 0; round < shutdown_handler_rounds_max && queued_handler_count_ > 0; ++round) {
    const runtime::LoopThread thread(handler_loop_);
  }
}

void Client::Runner::advance_shutdown(TimePoint now) {
  if (phase_ == Phase::answering_commands && open_commands_.empty()) {
    phase_ = Phase::leaving_network;
    leave_deadline_ = now + leave_timeout;
    peer_.request_shutdown(now);
    driver_.update_timer();
  }
  if (phase_ == Phase::leaving_network && (peer_.is_ready_to_exit() || now >= leave_deadline_)) {
    phase_ = Phase::stopped;
    stop_promise_.set_value();
    return;
  }
  shutdown_timer_.set_deadline(now + shutdown_poll_interval);
}

void Client::Runner::post_command(Command command, ReplyCallback callback) {
  if (command.kind == CommandKind::sign_in) {
    callback = [deliver_reply = std::move(callback)](Reply reply) {
      if (reply.error) {
        reply.error = add_missing_retry_after(CommandKind::sign_in, *reply.error);
      }
      deliver_reply(reply);
    };
  }
  // Here, so that a call which is refused before its dial has an id too.
  if (command.kind == CommandKind::call) {
    if (command.call_id == CallId{}) {
      crypto::SecureRandom random;
      command.call_id = peer::draw_call_id(random);
    }
    callback = [deliver_reply = std::move(callback), call_id = command.call_id](Reply reply) {
      reply.call_id = reply.error ? call_id : reply.call_id;
      deliver_reply(reply);
    };
  }
  if (is_refusing_commands_) {
    callback(make_shutdown_refusal());
    return;
  }
  network_loop_.post([this, command = std::move(command), callback = std::move(callback),
                      submission_time = runtime::read_boot_clock()]() mutable {
    if (phase_ != Phase::running) {
      callback(make_shutdown_refusal());
    } else if (command.kind == CommandKind::get_status) {
      callback({.status = get_status()});
    } else if (command.kind == CommandKind::get_call_report) {
      callback(recorder_.get_report(command.call_id, get_status()));
    } else {
      const CommandId id{++command_count_};
      open_commands_.emplace(id, record_reply(command, submission_time, std::move(callback)));
      const TimePoint now = runtime::read_boot_clock();
      peer_.handle_command(now, id, std::move(command), now - submission_time);
      driver_.update_timer();
    }
  });
}

Client::Runner::ReplyCallback Client::Runner::record_reply(const Command& command,
                                                           TimePoint submission_time,
                                                           ReplyCallback callback) {
  if (command.kind == CommandKind::call) {
    // A takeover erases the user's name before the dial's reply.
    recorder_.set_owner(peer_.get_status().user);
    return [=, this](const Reply& reply) {
      recorder_.handle_dial_reply(runtime::read_boot_clock(), command, submission_time, reply,
                                  get_call_origin());
      callback(reply);
    };
  }
  if (command.kind == CommandKind::sign_in) {
    sign_in_time_ = submission_time;
    // On a device without a user, even a refused sign-in shows that somebody else uses it.
    if (peer_.get_status().user.empty()) {
      recorder_.set_owner(crypto::normalize_user_name(command.user).value_or(""));
    }
  }
  if (command.kind == CommandKind::sign_out || command.kind == CommandKind::delete_account) {
    return [=, this](const Reply& reply) {
      if (!reply.error) {
        recorder_.erase_reports();
      }
      callback(reply);
    };
  }
  return callback;
}

client::CallRecorder::Origin Client::Runner::get_call_origin() const {
  return {peer_.get_status().user, runtime::read_wall_clock_offset()};
}

void Client::Runner::post_audio_frame(CallId call_id, Bytes frame) {
  network_loop_.post([this, call_id, frame = std::move(frame)] {
    if (connected_call_ == call_id) {
      sent_audio_frame_count_ +=
          peer_.send_audio(runtime::read_boot_clock(), call_id, frame) ? 1 : 0;
      driver_.update_timer();
    }
  });
}

void Client::Runner::post_handler(std::function<void()> handler) {
  ++queued_handler_count_;
  handler_loop_.post([this, handler = std::move(handler)] {
    --queued_handler_count_;
    handler();
  });
}

audio::PcmVoice& Client::Runner::get_pcm_voice() {
  if (options_.audio.pcm_sample_rate == 0) {
    throw std::logic_error("PCM frames need the option pcm_sample_rate");
  }
  return static_cast<audio::PcmVoice&>(*voice_);
}

Status Client::Runner::get_status() const {
  Status status = peer_.get_status();
  status.local_address = to_string(transport_->get_local_address());
  status.malformed_datagram_count += transport_->get_counters().oversized_datagram_count;
  status.sent_audio_frame_count = sent_audio_frame_count_;
  status.received_audio_frame_count = received_audio_frame_count_;
  if (connected_call_ == media_path_.call_id) {
    status.is_call_direct = media_path_.is_direct;
    for (const Address& relay : media_path_.relays) {
      status.relays.push_back(to_string(relay));
    }
  }
  return status;
}

void Client::Runner::handle_reply(CommandId id, const Reply& reply) {
  const auto entry = open_commands_.extract(id);
  if (!entry) {
    return;
  }
  if (!reply.error) {
    entry.mapped()(reply);
    return;
  }
  Reply refusal = reply;
  explain_timeout(*refusal.error);
  entry.mapped()(refusal);
}

void Client::Runner::explain_timeout(Error& error) const {
  using enum ErrorCode;
  if (error.code == unavailable || error.code == outcome_unknown || error.code == unreachable) {
    if (const std::string cause = network_watcher_.describe_failure(); !cause.empty()) {
      error.message += ": " + cause;
    }
  }
}

void Client::Runner::handle_event(const Event& event) {
  track_call(event);
  if (!options_.on_event) {
    return;
  }
  if (queued_handler_count_ < queued_handlers_for_event_max) {
    is_dropping_events_ = false;
    Event explained = event;
    explain_timeout(explained.error);
    post_handler([this, explained = std::move(explained)] {
      if (runtime::read_boot_clock() < event_deadline_.load()) {
        options_.on_event(explained);
      }
    });
  } else if (!std::exchange(is_dropping_events_, true)) {
    report_warning(
        fmt::format("events were dropped because {} were unread", queued_handlers_for_event_max));
  }
}

void Client::Runner::start_audio(CallId call_id) {
  if (std::exchange(connected_call_, call_id) != call_id && voice_) {
    voice_->start_call(call_id);
  }
}

void Client::Runner::track_call(const Event& event) {
  if (event.kind == EventKind::ringing) {
    recorder_.handle_ring(event, get_call_origin());
  } else {
    recorder_.handle_event(event);
  }
  if (event.kind == EventKind::signed_in && peer_.is_user_name_reused()) {
    // The earlier reports under this name may be those of the deleted account.
    recorder_.erase_reports(sign_in_time_);
  }
  if (event.kind == EventKind::call_connected) {
    start_audio(event.call_id);
  } else if (event.kind == EventKind::call_ended && connected_call_ == event.call_id) {
    connected_call_.reset();
    if (voice_) {
      voice_->stop_call(event.call_id);
    }
  }
}

void Client::Runner::handle_audio(CallId call_id, std::uint32_t sequence, ByteView frame) {
  ++received_audio_frame_count_;
  recorder_.handle_audio(runtime::read_boot_clock(), call_id);
  if (voice_) {
    voice_->receive_frame(call_id, sequence, to_bytes(frame));
  } else if (queued_handler_count_ < queued_handlers_for_audio_max) {
    post_handler([this, call_id, sequence, bytes = to_bytes(frame)] {
      if (!is_refusing_commands_) {
        options_.on_audio_frame(call_id, sequence, bytes);
      }
    });
  }
}

void Client::Runner::handle_trace(const overlay::Trace& trace) {
  recorder_.handle_trace(runtime::read_boot_clock(), trace);
  if (const auto* path = std::get_if<overlay::MediaPathChanged>(&trace)) {
    media_path_ = *path;
  } else if (const auto* activity = std::get_if<overlay::Activity>(&trace)) {
    ++activity_counts_.at(to_underlying(*activity));
  } else if (const auto* answer = std::get_if<overlay::CallAnswered>(&trace)) {
    start_audio(answer->call_id);
  } else if (const auto* refusal = std::get_if<overlay::ServiceRefused>(&trace)) {
    report_warning(refusal->cause == overlay::ServiceRefused::Cause::evicted
                       ? "this peer stops serving for 10 minutes, because other supernodes' probes "
                         "through it have failed or the operator has banned it"
                       : fmt::format("this peer does not serve, because no datagram that the "
                                     "directory sent to its advertised address {} has arrived",
                                     options_.advertised_address));
  } else if (const auto* rate = std::get_if<overlay::AudioRateChanged>(&trace)) {
    if (voice_) {
      voice_->set_frame_size_max(rate->call_id, rate->frame_size_max);
    } else if (options_.on_audio_rate) {
      post_handler([this, rate = *rate] {
        if (!is_refusing_commands_) {
          options_.on_audio_rate(rate.call_id, rate.frame_size_max);
        }
      });
    }
  }
}

void Client::Runner::report_warning(const std::string& message) {
  if (options_.on_warning) {
    post_handler([this, message] { options_.on_warning(message); });
  }
}

}  // namespace cedarline
