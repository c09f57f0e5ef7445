// An application with its own codec, for tests/e2e/test_library.py. It answers every call through a
// relay, sends a frame every 20 ms, and prints its events as JSON lines until it is killed.
#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <iostream>
#include <string>
#include <thread>

#include <cedarline/client.hpp>

int main(int argument_count, char** arguments) try {
  if (argument_count != 5) {
    std::cerr << "usage: frame_client NETWORK_FILE STATE_DIRECTORY USER follow|ignore\n";
    return 2;
  }
  constexpr std::array<std::uint8_t, 100> frame{};
  std::atomic<std::size_t> frame_size_max = frame.size();
  std::atomic<cedarline::CallId> connected_call_id{};
  std::function<void(cedarline::CallId, std::size_t)> rate_handler;
  if (std::string(arguments[4]) == "follow") {
    rate_handler = [&](cedarline::CallId call_id, std::size_t size) {
      frame_size_max = std::min(size, frame.size());
      std::cout << R"({"event":"audio_rate","call_id":)" << static_cast<std::uint64_t>(call_id)
                << R"(,"frame_size_max":)" << size << "}\n"
                << std::flush;
    };
  }
  cedarline::Client client({
      .network_file = arguments[1],
      .state_directory = arguments[2],
      .allows_direct_media = false,
      .on_event =
          [&](const cedarline::Event& event) {
            std::cout << R"({"event":")" << to_string(event.kind) << "\"}\n" << std::flush;
            if (event.kind == cedarline::EventKind::ringing) {
              client.answer_call(event.call_id);
            } else if (event.kind == cedarline::EventKind::call_connected) {
              connected_call_id = event.call_id;
            }
          },
      .on_audio_frame = [](auto /*call_id*/, auto /*sequence*/, auto /*frame*/) {},
      .on_audio_rate = rate_handler,
  });
  client.create_account(arguments[3], "secret");
  client.sign_in(arguments[3], "secret");
  for (auto time = std::chrono::steady_clock::now();; time += std::chrono::milliseconds(20)) {
    std::this_thread::sleep_until(time);
    client.send_audio_frame(connected_call_id, std::span(frame).first(frame_size_max));
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
