#include <atomic>

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>

#include "api/event_table.hpp"
#include "api/replies.hpp"
#include "client/call_recorder.hpp"
#include "config/values.hpp"
#include "console/command_pipeline.hpp"
#include "console/command_syntax.hpp"
#include "console/consoles.hpp"
#include "console/output.hpp"
#include "crypto/secure_random.hpp"
#include "peer/call/call_id.hpp"

namespace cedarline::console {
namespace {

constexpr std::string_view byte_order_mark = "\xef\xbb\xbf";

class InteractiveConsole {
 public:
  InteractiveConsole(ClientOptions options, LineReader& input)
      : input_(input), client_(add_event_handler(std::move(options))), pipeline_(client_) {}

  void run_commands() {
    print_line("Type help for the list of commands.");
    while (const std::optional<std::string> raw_line = input_.read_line()) {
      // Commands run one at a time, so the buffered lines could take minutes.
      if (input_.is_interrupted()) {
        break;
      }
      const std::string line = config::trim_text(
          raw_line->substr(raw_line->starts_with(byte_order_mark) ? byte_order_mark.size() : 0));
      const std::string name =
          absl::AsciiStrToLower(line.substr(0, line.find_first_of(word_separators)));
      if (name == "quit" || name == "exit") {
        break;
      }
      if (name == "help") {
        wait_for_dial();
        pipeline_.print_all_replies();
        print_line(format_help());
      } else if (!name.empty()) {
        run_command(absl::StrReplaceAll(name, {{"-", "_"}}),
                    config::trim_text(line.substr(name.size())));
      }
      if (!input_.has_buffered_line()) {
        pipeline_.print_all_replies();
      }
    }
    wait_for_dial();
    pipeline_.print_all_replies();
  }

 private:
  ClientOptions add_event_handler(ClientOptions options) {
    options.on_event = [this](const Event& event) {
      if (event.kind == EventKind::ringing || event.kind == EventKind::call_connected) {
        latest_call_ = event.call_id;
      }
      print_line(api::format_text_event(event));
    };
    return options;
  }

  void run_command(const std::string& name, const std::string& argument) {
    const bool is_pipelined = input_.get_line_offset() < pipelined_size_;
    Result<Command> command = read_command(input_, name, argument, latest_call_);
    if (command) {
      command->is_pipelined = is_pipelined;
    }
    if (command && is_dial_control(*command)) {
      print_line(api::format_text_reply(command->kind, client_.execute_command(*command)));
      return;
    }
    wait_for_dial();
    if (command && api::get_description(command->kind).is_batched) {
      pipeline_.submit_command(*command);
      return;
    }
    pipeline_.print_all_replies();
    if (command && command->kind == CommandKind::call) {
      start_dial(*command);
      return;
    }
    const CommandKind kind = command ? command->kind : CommandKind{};
    const Reply reply =
        command ? client_.execute_command(*command) : Reply{.error = command.error()};
    if (name == to_string(CommandKind::sign_in)) {
      if (!command) {
        client_.execute_command(api::make_invalid_sign_in());
      }
      pipelined_size_ = input_.get_written_size();
    }
    print_line(api::format_text_reply(kind, reply));
  }

  bool is_dialling() const {
    return dial_.valid() && dial_.wait_for(0s) != std::future_status::ready;
  }

  bool is_dial_control(const Command& command) const {
    return is_dialling() &&
           (command.kind == CommandKind::hang_up || command.kind == CommandKind::set_mute);
  }

  /// A script's next line waits for the ring, unless the script has chosen the call's id.
  void start_dial(Command command) {
    const bool is_cancellable = input_.is_terminal() || command.call_id != CallId{};
    if (command.call_id == CallId{}) {
      crypto::SecureRandom random;
      command.call_id = peer::draw_call_id(random);
    }
    const CallId call_id = command.call_id;
    const CallId previous_call = latest_call_.exchange(call_id);
    const auto completion = std::make_shared<std::promise<void>>();
    dial_ = completion->get_future();
    client_.submit_command(std::move(command), [=, this](const Reply& reply) {
      // A call that has rung meanwhile stays the latest, and so does one that refuses the dial.
      if (CallId expected = call_id; reply.error && client::is_dial_refusal(*reply.error)) {
        latest_call_.compare_exchange_strong(expected, previous_call);
      } else if (!reply.error) {
        latest_call_ = reply.call_id;
      }
      print_line(api::format_text_reply(CommandKind::call, reply));
      completion->set_value();
    });
    if (!is_cancellable) {
      wait_for_dial();
    }
  }

  void wait_for_dial() {
    if (dial_.valid()) {
      dial_.get();
    }
  }

  LineReader& input_;
  /// Ready once the reply to the latest `call` has been printed.
  std::future<void> dial_;
  /// The input that was written before the reply to the latest sign_in.
  std::size_t pipelined_size_ = 0;
  /// It precedes `client_`, whose events set it.
  std::atomic<CallId> latest_call_{};
  Client client_;
  CommandPipeline pipeline_;
};

}  // namespace

void run_interactive_console(ClientOptions options, LineReader& input) {
  InteractiveConsole(std::move(options), input).run_commands();
}

}  // namespace cedarline::console
