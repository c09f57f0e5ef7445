#include "peer/inbox/deletion_checker.hpp"

#include "peer/inbox/retry_delay.hpp"
#include "peer/session/request_key.hpp"
#include "protocol/directory/inbox.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::peer {

void DeletionChecker::start_round(TimePoint now) {
  if (request_ != 0) {
    session_.get_directory_client().cancel_request(std::exchange(request_, 0));
  }
  checked_user_ = {};
  failure_count_ = 0;
  check_time_ = now;
  handle_timeout(now);
}

void DeletionChecker::handle_timeout(TimePoint now) {
  if (now < check_time_) {
    return;
  }
  const std::map<UserId, TimePoint> users = owner_.list_former_users();
  const auto next = users.upper_bound(checked_user_);
  if (next == users.end()) {
    checked_user_ = {};
    check_time_ = users.empty()
                      ? no_deadline
                      : now + context_.random.draw_duration(round_interval / 2, round_interval);
    return;
  }
  check_time_ = no_deadline;
  directory::proto::PasswordRequest request;
  request.mutable_check_deletion()->set_user(to_underlying(next->first));
  request.mutable_check_deletion()->set_age_seconds(
      std::min<Duration>(now - next->second, directory::report_age_max) / 1s);
  const auto derive_key = [this, seed = context_.random.draw_bytes<sizeof(crypto::Key)>()] {
    return derive_request_key(context_, seed);
  };
  request_ = session_.get_directory_client().send_request(
      now,
      {.key = derive_key(),
       .refresh_key = derive_key,
       .plaintext = wire::serialize_message(request),
       .deadline = now + command_timeout},
      [this, entry = *next](TimePoint time, const DirectoryAnswer& answer) {
        handle_answer(time, entry.first, entry.second, answer);
      });
}

void DeletionChecker::handle_answer(TimePoint now, UserId user, TimePoint data_time,
                                    const DirectoryAnswer& answer) {
  request_ = 0;
  if (answer.failure && answer.failure->code != ErrorCode::unknown_user) {
    check_time_ = now + draw_retry_delay(context_.random, session_, answer.get_error().value(),
                                         failure_count_++);
    return;
  }
  if (answer.failure) {
    owner_.handle_deletion(user, data_time);
  }
  checked_user_ = user;
  failure_count_ = 0;
  check_time_ = now;
}

}  // namespace cedarline::peer
