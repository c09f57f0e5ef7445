#include "console/command_pipeline.hpp"

#include "api/replies.hpp"
#include "console/output.hpp"
#include "protocol/directory/plaintext.hpp"

namespace cedarline::console {
namespace {

/// One batch in flight and one waiting. A command's deadline includes its wait, so a longer queue
/// would time out on a slow link.
constexpr std::size_t open_commands_max = 2 * directory::changes_per_write_max;

}  // namespace

void CommandPipeline::submit_command(Command command) {
  if (replies_.size() == open_commands_max) {
    print_oldest_reply();
  }
  replies_.push(start_command(std::move(command)));
}

std::future<std::string> CommandPipeline::start_command(Command command) {
  const auto promise = std::make_shared<std::promise<std::string>>();
  std::future<std::string> text = promise->get_future();
  const CommandKind kind = command.kind;
  client_.submit_command(std::move(command), [promise, kind](const Reply& reply) {
    promise->set_value(api::format_text_reply(kind, reply));
  });
  return text;
}

void CommandPipeline::print_all_replies() {
  while (!replies_.empty()) {
    print_oldest_reply();
  }
}

void CommandPipeline::print_oldest_reply() {
  wait_until_ready(replies_.front());
  print_line(replies_.front().get());
  replies_.pop();
}

}  // namespace cedarline::console
