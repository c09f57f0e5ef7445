#include <atomic>
#include <map>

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

/// Returns the command's name and its arguments.
std::pair<std::string, std::string> split_line(std::string_view raw_line) {
  const std::string line = config::trim_text(std::string(
      raw_line.substr(raw_line.starts_with(byte_order_mark) ? byte_order_mark.size() : 0)));
  const std::string name = line.substr(0, line.find_first_of(word_separators));
  return {absl::StrReplaceAll(absl::AsciiStrToLower(name), {{"-", "_"}}),
          config::trim_text(line.substr(name.size()))};
}

bool is_exit(std::string_view name) { return name == "quit" || name == "exit"; }

bool is_call_control(CommandKind kind) {
  using enum CommandKind;
  return kind == answer || kind == reject || kind == hang_up || kind == set_mute ||
         kind == set_hold;
}

bool is_ready(const auto& future) { return future.wait_for(0s) == std::future_status::ready; }

class InteractiveConsole {
 public:
  InteractiveConsole(ClientOptions options, LineReader& input)
      : input_(input),
        client_(add_event_handler(std::move(options))),
        pipeline_(client_, [this] { start_later_controls(); }) {}

  void run_commands() {
    print_line("Type help for the list of commands.");
    while (const std::optional<std::string> raw_line = input_.read_line()) {
      // Commands run one at a time, so the buffered lines could take minutes.
      if (input_.is_interrupted()) {
        break;
      }
      const auto [name, arguments] = split_line(*raw_line);
      if (is_exit(name)) {
        break;
      }
      if (auto control = early_controls_.extract(input_.get_line_offset())) {
        can_overtake_ = input_.is_terminal() || is_ready(control.mapped());
        print_reply(std::move(control.mapped()));
      } else if (name == "help") {
        wait_for_dial();
        pipeline_.print_all_replies();
        print_line(format_help());
      } else if (!name.empty()) {
        run_command(name, arguments);
      }
      can_overtake_ = true;
      if (!input_.has_buffered_line()) {
        pipeline_.print_all_replies();
      }
    }
    can_overtake_ = false;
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
    // A script reads no reply, however late it writes its next line.
    const bool is_pipelined = !input_.is_terminal() || input_.get_line_offset() < pipelined_size_;
    Result<Command> command = read_command(input_, name, argument, latest_call_);
    if (command) {
      command->is_pipelined = is_pipelined;
    }
    if (command && is_dial_control(*command)) {
      print_line(api::format_text_reply(command->kind, client_.execute_command(*command)));
      return;
    }
    if (command && is_call_control(command->kind)) {
      can_overtake_ = false;
      wait_for_dial();
      can_overtake_ = may_be_overtaken(command->kind);
      print_reply(pipeline_.start_command(*command));
      return;
    }
    can_overtake_ = command && may_be_overtaken(command->kind);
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
    std::string reply;
    if (command) {
      std::future<std::string> text = pipeline_.start_command(*command);
      pipeline_.wait_until_ready(text);
      reply = text.get();
    } else {
      reply = api::format_text_reply({}, {.error = command.error()});
    }
    if (name == to_string(CommandKind::sign_in)) {
      if (!command) {
        client_.execute_command(api::make_invalid_sign_in());
      }
      pipelined_size_ = input_.get_written_size();
    }
    print_line(reply);
  }

  void print_reply(std::future<std::string> reply) {
    pipeline_.wait_until_ready(reply);
    can_overtake_ = true;
    pipeline_.print_all_replies();
    print_line(reply.get());
  }

  /// A script's commands about the call keep their order. A dial changes what a control refers to.
  bool may_be_overtaken(CommandKind kind) const {
    return kind != CommandKind::call &&
           (input_.is_terminal() ||
            api::get_description(kind).prerequisite != api::Prerequisite::none);
  }

  /// Starts the call controls in the unread input, so that no slow command delays them. Each reply
  /// is printed when run_commands reaches its line.
  void start_later_controls() {
    if (!can_overtake_ || latest_call_ == CallId{} || input_.is_interrupted()) {
      return;
    }
    const std::string_view text = input_.peek_input();
    for (std::size_t start = 0, end = 0; (end = text.find('\n', start)) != std::string_view::npos;
         start = end + 1) {
      if (!try_pass_line(input_.get_unread_offset() + start, text.substr(start, end - start))) {
        return;
      }
    }
  }

  /// Starts `line` if it is a call control. Returns whether a later one may start.
  bool try_pass_line(std::size_t offset, std::string_view line) {
    const auto [name, arguments] = split_line(line);
    const auto description = api::find_command(name);
    if (!description) {
      return name.empty() || (input_.is_terminal() && !is_exit(name));
    }
    const CommandKind kind = (*description)->kind;
    if (!is_call_control(kind)) {
      // The next line may be a password.
      return may_be_overtaken(kind) &&
             std::ranges::none_of((*description)->parameters, &api::Parameter::is_secret);
    }
    if (!early_controls_.contains(offset)) {
      const Result<Command> command = read_command(input_, name, arguments, latest_call_);
      if (!command) {
        return true;
      }
      if (is_dialling() && !is_dial_control(*command)) {
        return false;
      }
      early_controls_[offset] = pipeline_.start_command(*command);
    }
    return input_.is_terminal() || is_ready(early_controls_[offset]);
  }

  bool is_dialling() const { return dial_.valid() && !is_ready(dial_); }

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
    if (is_cancellable) {
      // The handler of an immediate refusal precedes this one, so the next line refers to the right
      // call.
      const auto barrier = std::make_shared<std::promise<void>>();
      const std::future<void> has_passed = barrier->get_future();
      client_.submit_command({CommandKind::get_status},
                             [barrier](const Reply& /*reply*/) { barrier->set_value(); });
      has_passed.wait();
    } else {
      wait_for_dial();
    }
  }

  void wait_for_dial() {
    if (dial_.valid()) {
      pipeline_.wait_until_ready(dial_);
      dial_.get();
    }
  }

  LineReader& input_;
  /// Ready once the reply to the latest `call` has been printed.
  std::future<void> dial_;
  /// The replies of the lines that start_later_controls has started, by their offsets.
  std::map<std::size_t, std::future<std::string>> early_controls_;
  /// Whether a later control may precede the current line.
  bool can_overtake_ = false;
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
