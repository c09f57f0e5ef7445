// Times calls of the client library for tools/measure_commands.py. Each line of input is a JSON
// array of requests, and each line of output has the time that the library took to answer them all.
#include <iostream>
#include <latch>

#include <nlohmann/json.hpp>

#include "base/time.hpp"
#include "cedarline/client.hpp"
#include "client/json_protocol.hpp"

namespace cedarline {
namespace {

std::vector<Reply> execute_commands(Client& client, const std::vector<Command>& commands) {
  if (commands.size() == 1) {
    return {client.execute_command(commands.front())};
  }
  std::vector<Reply> replies;
  const auto completion = std::make_shared<std::latch>(std::ssize(commands));
  for (const Command& command : commands) {
    client.submit_command(command, [&replies, completion](const Reply& reply) {
      replies.push_back(reply);
      completion->count_down();
    });
  }
  completion->wait();
  return replies;
}

nlohmann::json time_requests(Client& client, const nlohmann::json& requests) {
  std::vector<Command> commands;
  for (const nlohmann::json& request : requests) {
    commands.push_back(client::parse_json_request(request.dump()).command.value());
  }
  const auto start_time = std::chrono::steady_clock::now();
  const std::vector<Reply> replies = execute_commands(client, commands);
  const Duration elapsed = std::chrono::steady_clock::now() - start_time;
  for (const Reply& reply : replies) {
    if (reply.error) {
      throw std::runtime_error(reply.error->message);
    }
  }
  return {{"seconds", to_seconds(elapsed)}, {"contact_count", replies.back().contacts.size()}};
}

}  // namespace
}  // namespace cedarline

int main(int argument_count, char** arguments) try {
  if (argument_count != 3) {
    throw std::invalid_argument("usage: bench_library NETWORK_FILE STATE_DIRECTORY");
  }
  cedarline::Client client({.network_file = arguments[1],
                            .state_directory = arguments[2],
                            .supernode = {.mode = cedarline::SupernodeMode::never}});
  for (std::string line; std::getline(std::cin, line);) {
    std::cout << cedarline::time_requests(client, nlohmann::json::parse(line)) << '\n'
              << std::flush;
  }
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
