#include <semaphore.h>

#include <absl/cleanup/cleanup.h>

#include "console/consoles.hpp"
#include "console/json_protocol.hpp"
#include "console/output.hpp"

namespace cedarline::console {
namespace {

/// Beyond this, input waits in its pipe, so unread replies cannot exhaust the memory.
constexpr unsigned open_requests_max = 16'384;

}  // namespace

void run_json_console(ClientOptions options, LineReader& input) {
  sem_t free_slots{};
  sem_init(&free_slots, 0, open_requests_max);
  const absl::Cleanup destroy_semaphore = [&] { sem_destroy(&free_slots); };

  options.on_event = [](const Event& event) { print_line(format_json_event(event)); };
  Client client(std::move(options));
  while (const std::optional<std::string> line = input.read_line()) {
    if (line->size() <= line_size_max && line->find_first_not_of(" \t") == std::string::npos) {
      continue;
    }
    JsonRequest request = parse_json_request(*line);
    if (!request.command) {
      print_line(format_json_error(request.id, request.command.error()));
      continue;
    }
    TEMP_FAILURE_RETRY(sem_wait(&free_slots));
    const CommandKind kind = request.command->kind;
    client.submit_command(std::move(*request.command),
                          [&free_slots, id = request.id, kind](const Reply& reply) {
                            print_line(format_json_reply(id, kind, reply));
                            sem_post(&free_slots);
                          });
  }
}

}  // namespace cedarline::console
