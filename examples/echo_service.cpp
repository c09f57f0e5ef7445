// Signs in, answers every call and returns the caller's own audio, until standard input ends.
#include <fstream>
#include <iostream>
#include <limits>
#include <string>

#include <cedarline/client.hpp>

int main(int argument_count, char** arguments) try {
  if (argument_count != 5) {
    std::cerr << "usage: echo_service NETWORK_FILE STATE_DIRECTORY USER PASSWORD_FILE\n";
    return 2;
  }
  cedarline::Client client({
      .network_file = arguments[1],
      .state_directory = arguments[2],
      .on_event =
          [&client](const cedarline::Event& event) {
            std::cout << to_string(event.kind) << ' ' << event.user << '\n' << std::flush;
            if (event.kind == cedarline::EventKind::ringing) {
              client.answer_call(event.call_id);
            }
          },
      .on_audio_frame = [&client](cedarline::CallId call_id, auto /*sequence*/,
                                  auto frame) { client.send_audio_frame(call_id, frame); },
  });

  std::string password;
  std::getline(std::ifstream(arguments[4]), password);
  client.create_account(arguments[3], password);  // Fails harmlessly if the account exists.
  if (const cedarline::Reply reply = client.sign_in(arguments[3], password); reply.error) {
    std::cerr << "cannot sign in: " << reply.error->message << '\n';
    return 1;
  }
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}
