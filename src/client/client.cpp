#include "cedarline/client.hpp"

#include <future>
#include <utility>

#include <fmt/format.h>

#include "client/runner.hpp"

namespace cedarline {

// Handlers may call the client, so they run only while runner_ is set.
Client::Client(ClientOptions options) : runner_(std::make_unique<Runner>(std::move(options))) {
  runner_->start_threads();
}

Client::~Client() { runner_->shut_down(); }

Reply Client::execute_command(Command command) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  std::future<Reply> future = promise->get_future();
  // It bypasses the handler thread, which may be the one that waits here.
  runner_->post_command(std::move(command),
                        [promise](const Reply& reply) { promise->set_value(reply); });
  return future.get();
}

void Client::submit_command(Command command, std::function<void(const Reply&)> on_reply) {
  // Only the handler thread may destroy its captures, whose destructors may call the client.
  const auto handler = std::make_shared<std::function<void(const Reply&)>>(std::move(on_reply));
  runner_->post_command(std::move(command), [this, handler](const Reply& reply) {
    if (*handler) {
      runner_->post_handler(
          [on_reply = std::exchange(*handler, nullptr), reply] { on_reply(reply); });
    }
  });
}

void Client::send_audio_frame(CallId call_id, std::span<const std::uint8_t> frame) {
  if (frame.empty() || frame.size() > audio_frame_size_max) {
    throw std::length_error(fmt::format("an audio frame has 1 to {} bytes, not {}",
                                        audio_frame_size_max, frame.size()));
  }
  runner_->post_audio_frame(call_id, to_bytes(frame));
}

bool Client::send_pcm_frame(CallId call_id, std::span<const std::int16_t> captured_samples) {
  return runner_->get_pcm_voice().write_captured_frame(call_id, captured_samples);
}

bool Client::receive_pcm_frame(CallId call_id, std::span<std::int16_t> samples_to_play) {
  return runner_->get_pcm_voice().read_playback_frame(call_id, samples_to_play);
}

}  // namespace cedarline
