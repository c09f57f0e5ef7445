// Times calls of the client library for tools/measure_commands.py. Each line of input is a JSON
// array of requests, and each line of output has the time that the library took to answer them all.
#include <iostream>
#include <latch>

#include <nlohmann/json.hpp>

#include "base/time.hpp"
#include "cedarline/client.hpp"
#include "console/json_protocol.hpp"

namespace cedarline {
namespace {

Reply call_function(Client& client, const Command& command) {
  switch (command.kind) {
    case CommandKind::create_account:
      return command.token.empty()
                 ? client.create_account(command.user, command.password)
                 : client.create_account(command.user, command.password, command.token);
    case CommandKind::sign_in:
      return command.token.empty() ? client.sign_in(command.user, command.password)
                                   : client.sign_in_with_token(command.user, command.token);
    case CommandKind::sign_out:
      return client.sign_out();
    case CommandKind::get_status:
      return client.get_status();
    case CommandKind::change_password:
      return client.change_password(command.password, command.new_password);
    case CommandKind::reset_password:
      return client.reset_password(command.user, command.token, command.new_password);
    case CommandKind::delete_account:
      return client.delete_account(command.password);
    case CommandKind::update_profile:
      return client.update_profile(command.display_name);
    case CommandKind::get_profile:
      return client.get_profile();
    case CommandKind::add_contact:
      return client.add_contact(command.user);
    case CommandKind::remove_contact:
      return client.remove_contact(command.user);
    case CommandKind::block_user:
      return client.block_user(command.user);
    case CommandKind::unblock_user:
      return client.unblock_user(command.user);
    case CommandKind::list_contacts:
      return client.list_contacts();
    case CommandKind::set_presence:
      return client.set_presence(command.presence);
    case CommandKind::call:
      return client.place_call(command.user);
    case CommandKind::answer:
      return client.answer_call(command.call_id);
    case CommandKind::reject:
      return client.reject_call(command.call_id);
    case CommandKind::hang_up:
      return client.hang_up(command.call_id);
  }
  throw std::invalid_argument("unknown command kind");
}

std::vector<Reply> execute_commands(Client& client, const std::vector<Command>& commands) {
  if (commands.size() == 1) {
    return {call_function(client, commands.front())};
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
    commands.push_back(console::parse_json_request(request.dump()).command.value());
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
