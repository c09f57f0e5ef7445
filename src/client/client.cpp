#include "cedarline/client.hpp"

#include <future>
#include <utility>

#include <fmt/format.h>

#include "client/runner.hpp"

namespace cedarline {

// Handlers may call the client, so they run only while runner_ is set.
Client::Client(ClientOptions options) : runner_(std::make_unique<Runner>(std::move(options))) {
  runner_->start_threads();
}

Client::~Client() { runner_->shut_down(); }

Reply Client::create_account(std::string user, std::string password) {
  return execute_command({.kind = CommandKind::create_account,
                          .user = std::move(user),
                          .password = std::move(password)});
}

Reply Client::create_account(std::string user, std::string password, std::string token) {
  return execute_command({.kind = CommandKind::create_account,
                          .user = std::move(user),
                          .password = std::move(password),
                          .token = std::move(token)});
}

Reply Client::sign_in(std::string user, std::string password) {
  return execute_command(
      {.kind = CommandKind::sign_in, .user = std::move(user), .password = std::move(password)});
}

Reply Client::sign_in(std::string user, std::string password, Presence presence) {
  return execute_command({.kind = CommandKind::sign_in,
                          .user = std::move(user),
                          .password = std::move(password),
                          .initial_presence = presence});
}

Reply Client::sign_in_with_token(std::string user, std::string token) {
  return execute_command(
      {.kind = CommandKind::sign_in, .user = std::move(user), .token = std::move(token)});
}

Reply Client::sign_out() { return execute_command({.kind = CommandKind::sign_out}); }

Reply Client::get_status() { return execute_command({.kind = CommandKind::get_status}); }

Reply Client::change_password(std::string old_password, std::string new_password) {
  return execute_command({.kind = CommandKind::change_password,
                          .password = std::move(old_password),
                          .new_password = std::move(new_password)});
}

Reply Client::reset_password(std::string user, std::string token, std::string new_password) {
  return execute_command({.kind = CommandKind::reset_password,
                          .user = std::move(user),
                          .new_password = std::move(new_password),
                          .token = std::move(token)});
}

Reply Client::delete_account(std::string password) {
  return execute_command({.kind = CommandKind::delete_account, .password = std::move(password)});
}

Reply Client::update_profile(std::string display_name) {
  return execute_command(
      {.kind = CommandKind::update_profile, .display_name = std::move(display_name)});
}

Reply Client::get_profile() { return execute_command({.kind = CommandKind::get_profile}); }

Reply Client::add_contact(std::string user) {
  return execute_command({.kind = CommandKind::add_contact, .user = std::move(user)});
}

Reply Client::remove_contact(std::string user) {
  return execute_command({.kind = CommandKind::remove_contact, .user = std::move(user)});
}

Reply Client::block_user(std::string user) {
  return execute_command({.kind = CommandKind::block_user, .user = std::move(user)});
}

Reply Client::unblock_user(std::string user) {
  return execute_command({.kind = CommandKind::unblock_user, .user = std::move(user)});
}

Reply Client::list_contacts() { return execute_command({.kind = CommandKind::list_contacts}); }

Reply Client::set_presence(Presence presence) {
  return execute_command({.kind = CommandKind::set_presence, .presence = presence});
}

Reply Client::place_call(std::string user) {
  return execute_command({.kind = CommandKind::call, .user = std::move(user)});
}

Reply Client::answer_call(CallId call_id) {
  return execute_command({.kind = CommandKind::answer, .call_id = call_id});
}

Reply Client::reject_call(CallId call_id) {
  return execute_command({.kind = CommandKind::reject, .call_id = call_id});
}

Reply Client::hang_up(CallId call_id) {
  return execute_command({.kind = CommandKind::hang_up, .call_id = call_id});
}

Reply Client::execute_command(Command command) {
  const auto promise = std::make_shared<std::promise<Reply>>();
  std::future<Reply> future = promise->get_future();
  // It bypasses the handler thread, which may be the one that waits here.
  runner_->post_command(std::move(command),
                        [promise](const Reply& reply) { promise->set_value(reply); });
  return future.get();
}

void Client::submit_command(Command command, std::function<void(const Reply&)> on_reply) {
  runner_->post_command(std::move(command),
                        [this, on_reply = std::move(on_reply)](const Reply& reply) {
                          if (on_reply) {
                            runner_->post_handler([on_reply, reply] { on_reply(reply); });
                          }
                        });
}

void Client::send_audio_frame(CallId call_id, std::span<const std::uint8_t> frame) {
  if (frame.empty() || frame.size() > audio_frame_size_max) {
    throw std::length_error(fmt::format("an audio frame has 1 to {} bytes, not {}",
                                        audio_frame_size_max, frame.size()));
  }
  runner_->post_audio_frame(call_id, to_bytes(frame));
}

}  // namespace cedarline
