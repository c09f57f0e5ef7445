#include <semaphore.h>

#include <atomic>

#include <absl/cleanup/cleanup.h>

#include "client/json_protocol.hpp"
#include "console/consoles.hpp"
#include "console/output.hpp"
#include "runtime/clock.hpp"

namespace cedarline::console {
namespace {

/// Beyond this, input waits in its pipe, so unread replies cannot exhaust the memory.
constexpr unsigned open_requests_max = 16'384;

/// Finds the requests that were written before the reply to their sign_in.
class SignInTracker {
 public:
  explicit SignInTracker(const LineReader& input) : input_(input) {}

  /// Takes the command of the latest line, and returns its Command::is_pipelined.
  bool add_command(CommandKind kind) {
    open_count_ += kind == CommandKind::sign_in ? 1 : 0;
    // The count is read after the size, which so includes no reaction to the reply.
    if (const std::size_t written_size = input_.get_written_size(); open_count_ > 0) {
      pipelined_size_ =
          kind == CommandKind::sign_in ? written_size : std::max(pipelined_size_, written_size);
    }
    return input_.get_line_offset() < pipelined_size_;
  }

  /// Called on any thread, before the reply is printed.
  void handle_reply(CommandKind kind) { open_count_ -= kind == CommandKind::sign_in ? 1 : 0; }

 private:
  const LineReader& input_;
  std::atomic<int> open_count_ = 0;
  std::size_t pipelined_size_ = 0;
};

}  // namespace

void run_json_console(ClientOptions options, LineReader& input) {
  sem_t free_slots{};
  sem_init(&free_slots, 0, open_requests_max);
  const absl::Cleanup destroy_semaphore = [&] { sem_destroy(&free_slots); };

  options.on_event = [](const Event& event) { print_line(client::format_json_event(event)); };
  options.on_warning = [](const std::string& message) {
    print_warning(message);
    print_line(client::format_json_warning(runtime::read_boot_clock().time_since_epoch(), message));
  };
  SignInTracker sign_ins(input);
  Client client(std::move(options));
  while (const std::optional<std::string> line = input.read_line()) {
    if (line->size() <= line_size_max && line->find_first_not_of(" \t") == std::string::npos) {
      continue;
    }
    client::JsonRequest request = client::parse_json_request(*line);
    std::optional<Command> command = request.take_command();
    if (!command) {
      print_line(request.format_reply({}));
      continue;
    }
    const CommandKind kind = command->kind;
    command->is_pipelined = sign_ins.add_command(kind);
    TEMP_FAILURE_RETRY(sem_wait(&free_slots));
    client.submit_command(std::move(*command), [&, request, kind](const Reply& reply) {
      sign_ins.handle_reply(kind);
      print_line(request.format_reply(reply));
      sem_post(&free_slots);
    });
  }
}

}  // namespace cedarline::console
