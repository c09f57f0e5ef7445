#include "sip/session.hpp"

#include <future>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include "runtime/files.hpp"
#include "runtime/log_output.hpp"

namespace cedarline::sip {
namespace {

constexpr Duration start_poll_interval = 50ms;
constexpr Duration session_check_interval = 2s;
/// The directory allows one wrong password per 30 s.
constexpr Duration refusal_retry_delay = 60s;

/// Returns after the handlers of all earlier events, so a takeover that it reflects is known.
Status get_ordered_status(Client& client) {
  const auto promise = std::make_shared<std::promise<Status>>();
  std::future<Status> future = promise->get_future();
  client.submit_command({.kind = CommandKind::get_status},
                        [promise](const Reply& reply) { promise->set_value(reply.status); });
  return future.get();
}

}  // namespace

Session::Session(const GatewayConfig& config, const client::Account& account, SipStack& stack,
                 SignInSlots& sign_in_slots, Callbacks callbacks)
    : config_(config),
      account_(account),
      stack_(stack),
      sign_in_slots_(sign_in_slots),
      callbacks_(std::move(callbacks)),
      takeover_file_(config.state_directory / (account.user + ".superseded")),
      state_directory_(config.state_directory / (account.user + ".state")),
      state_(std::filesystem::exists(takeover_file_) ? State::superseded : State::starting),
      thread_([this] { run_thread(); }) {}

Session::~Session() {
  {
    const std::lock_guard lock(mutex_);
    is_active_ = false;
    should_exit_ = true;
  }
  changed_.notify_all();
  thread_.join();
}

void Session::set_active(bool is_active) {
  const std::lock_guard lock(mutex_);
  if (std::exchange(is_active_, is_active) != is_active) {
    state_ = state_ == State::callable ? State::starting : state_;
    changed_.notify_all();
  }
}

Session::State Session::get_state() {
  const std::lock_guard lock(mutex_);
  return state_;
}

void Session::clear_takeover() {
  const std::lock_guard lock(mutex_);
  should_clear_takeover_ = true;
  changed_.notify_all();
}

bool Session::is_takeover_cleared(bool should_clear) {
  std::error_code error;
  if (should_clear) {
    marker_.acknowledge_takeover();
    std::filesystem::remove(takeover_file_, error);
    has_unrecorded_takeover_ = false;
  }
  return !has_unrecorded_takeover_ && !std::filesystem::exists(takeover_file_, error) && !error;
}

void Session::submit_command(Command command, std::function<void(const Reply&)> handle_reply) {
  const auto post_reply = [this, handle_reply = std::move(handle_reply)](const Reply& reply) {
    if (handle_reply) {
      stack_.post([handle_reply, reply] { handle_reply(reply); });
    }
  };
  const std::lock_guard lock(mutex_);
  if (client_ != nullptr) {
    client_->submit_command(std::move(command), post_reply);
  } else {
    post_reply({.error = Error{ErrorCode::not_signed_in, "the account is not signed in"}});
  }
}

void Session::set_media_stream(std::weak_ptr<MediaStream> stream) {
  const std::lock_guard lock(mutex_);
  media_stream_ = std::move(stream);
}

std::shared_ptr<MediaStream> Session::get_media_stream() {
  const std::lock_guard lock(mutex_);
  return media_stream_.lock();
}

void Session::send_audio_frame(CallId call_id, ByteView frame) {
  const std::lock_guard lock(mutex_);
  if (client_ != nullptr) {
    client_->send_audio_frame(call_id, frame);
  }
}

void Session::run_thread() {
  std::unique_lock lock(mutex_);
  while (!should_exit_) {
    if (state_ == State::superseded) {
      sign_in_.reset();
      changed_.wait_for(lock, session_check_interval,
                        [this] { return should_clear_takeover_ || should_exit_; });
      const bool should_clear = std::exchange(should_clear_takeover_, false);
      // The SIP thread takes the mutex of every session, and must not wait for the disk.
      lock.unlock();
      const bool is_cleared = is_takeover_cleared(should_clear);
      lock.lock();
      if (is_cleared) {
        state_ = State::starting;
        should_clear_takeover_ = false;
      }
      continue;
    }
    state_ = State::starting;
    if (!is_active_) {
      changed_.wait(lock);
      continue;
    }
    lock.unlock();
    try {
      Client client(create_client_options());
      maintain_session(client);
    } catch (const std::exception& error) {
      log_message(account_.user, fmt::format("cannot start: {}", error.what()));
      set_state(State::refused);
      sleep_while_active(refusal_retry_delay);
    }
    lock.lock();
  }
}

ClientOptions Session::create_client_options() {
  return {.network_file = config_.network_file,
          .state_directory = state_directory_,
          .supernode = {.mode = SupernodeMode::never},
          .allows_direct_media = !config_.is_relay_only,
          .on_event = [this](const Event& event) { handle_event(event); },
          .on_warning = [this](const std::string& message) { log_message(account_.user, message); },
          .on_audio_frame =
              [this](CallId call_id, std::uint32_t sequence, ByteView frame) {
                if (const auto stream = get_media_stream()) {
                  stream->receive_frame(call_id, sequence, frame);
                }
              },
          .on_audio_rate =
              [this](CallId, std::size_t frame_size_max) {
                if (const auto stream = get_media_stream()) {
                  stream->set_frame_size_max(frame_size_max);
                }
              },
          .application_version = config_.application_version};
}

void Session::maintain_session(Client& client) {
  const auto publish_client = [this](Client* published) {
    const std::lock_guard lock(mutex_);
    client_ = published;
  };
  publish_client(&client);
  const absl::Cleanup withdraw_client = [&] { publish_client(nullptr); };
  for (Duration delay{}; sleep_while_active(delay);) {
    const Status status = get_ordered_status(client);
    if (status.user != account_.user) {
      delay = try_sign_in(client);
      continue;
    }
    sign_in_.reset();
    if (status.is_callable) {
      set_state(State::callable);
      delay = session_check_interval;
    } else {
      // The client is resuming, retrying or attaching by itself.
      set_state(State::starting);
      delay = std::clamp(delay + delay / 8, start_poll_interval, session_check_interval);
    }
  }
}

Duration Session::try_sign_in(Client& client) {
  if (!sign_in_) {
    sign_in_.emplace(&marker_);
  }
  if (!sleep_while_active({}) || !sign_in_slots_.try_acquire()) {
    return start_poll_interval;
  }
  const TimePoint start_time = runtime::read_boot_clock();
  const std::optional<Error> error = sign_in_->try_sign_in(client, account_);
  sign_in_slots_.release();
  if (!error) {
    return {};
  }
  log_message(account_.user, fmt::format("cannot sign in: {}", error->message));
  if (error->code == ErrorCode::account_suspended) {
    // The account has no login now, so only a later one could be displaced.
    sign_in_.emplace(&marker_);
  }
  if (client::is_final_refusal(error->code, runtime::read_boot_clock() - start_time) ||
      error->code == ErrorCode::upgrade_required) {
    set_state(State::refused);
    return refusal_retry_delay;
  }
  return std::max<Duration>(error->retry_after, session_check_interval);
}

void Session::record_takeover() {
  log_message(account_.user,
              fmt::format("another login or the operator has ended the session; delete {} to "
                          "sign in again",
                          takeover_file_.string()));
  try {
    runtime::write_file_atomically(takeover_file_, "");
    marker_.acknowledge_takeover();
  } catch (const std::system_error& error) {
    log_message(account_.user, error.what());
    has_unrecorded_takeover_ = true;
  }
  set_state(State::superseded);
}

void Session::handle_event(const Event& event) {
  try {
    marker_.handle_event(event);
  } catch (const std::system_error& error) {
    log_message(account_.user, error.what());
  }
  if (client::is_takeover(event)) {
    record_takeover();
  }
  // The gateway has no use for presence, which can come in thousands of events.
  if (event.kind != EventKind::presence_changed) {
    stack_.post([this, event] { callbacks_.handle_event(event); });
  }
}

void Session::set_state(State state) {
  {
    const std::lock_guard lock(mutex_);
    if (state_ == State::superseded || (state == State::callable && !is_active_) ||
        std::exchange(state_, state) == state) {
      return;
    }
  }
  if (state == State::callable) {
    log_message(account_.user, "signed in");
  }
  changed_.notify_all();
  stack_.post(callbacks_.handle_state_change);
}

bool Session::sleep_while_active(Duration duration) {
  std::unique_lock lock(mutex_);
  return !changed_.wait_for(lock, duration,
                            [this] { return !is_active_ || state_ == State::superseded; });
}

void log_message(std::string_view subject, std::string_view message) {
  runtime::write_log(fmt::format("{}: {}\n", subject, message));
}

}  // namespace cedarline::sip
