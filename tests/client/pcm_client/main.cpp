// An application with its own devices, for tests/e2e/test_voice.py. It answers every call, sends
// back the PCM frames that it receives, and prints its events as JSON lines until it is killed.
#include <array>
#include <atomic>
#include <iostream>
#include <thread>

#include <cedarline/client.hpp>

int main(int argument_count, char** arguments) try {
  if (argument_count != 4) {
    std::cerr << "usage: pcm_client NETWORK_FILE STATE_DIRECTORY USER\n";
    return 2;
  }
  std::atomic<cedarline::CallId> call_id{};
  cedarline::Client client({
      .network_file = arguments[1],
      .state_directory = arguments[2],
      .audio = {.pcm_sample_rate = 16'000, .cancels_echo = false},
      .on_event =
          [&](const cedarline::Event& event) {
            std::cout << R"({"event":")" << to_string(event.kind) << "\"}\n" << std::flush;
            if (event.kind == cedarline::EventKind::ringing) {
              call_id = event.call_id;
              client.answer_call(event.call_id);
            }
          },
  });
  client.create_account(arguments[3], "secret");
  client.sign_in(arguments[3], "secret");
  std::array<std::int16_t, 320> frame{};
  for (auto time = std::chrono::steady_clock::now();; time += std::chrono::milliseconds(20)) {
    std::this_thread::sleep_until(time);
    client.receive_pcm_frame(call_id, frame);
    client.send_pcm_frame(call_id, frame);
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
