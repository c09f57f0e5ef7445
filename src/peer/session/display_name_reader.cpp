#include "peer/session/display_name_reader.hpp"

#include <deque>

#include "peer/session/errors.hpp"
#include "protocol/directory/inbox.hpp"

namespace cedarline::peer {
namespace {

namespace proto = directory::proto;

/// One window fits a default socket buffer.
constexpr std::size_t outstanding_count_max = 48;

/// Its open requests own it.
struct Read : std::enable_shared_from_this<Read> {
  Read(SessionChannel& channel, const std::vector<UserId>& users, TimePoint deadline,
       overlay::DisplayNameCallback callback)
      : channel(channel),
        deadline(deadline),
        callback(std::move(callback)),
        unsent_users(users.begin(), users.end()) {}

  void send_requests(TimePoint now) {
    // A tunnel drops what exceeds its rate.
    while (!unsent_users.empty() &&
           outstanding_count < (channel.is_tunnelled() ? 1 : outstanding_count_max)) {
      const auto end = unsent_users.begin() + std::min(query_size, std::ssize(unsent_users));
      const std::vector<UserId> users(unsent_users.begin(), end);
      unsent_users.erase(unsent_users.begin(), end);
      proto::SessionRequest request;
      for (const UserId user : users) {
        request.mutable_get_display_names()->add_users(to_underlying(user));
      }
      ++outstanding_count;
      channel.send_request(now, std::move(request), std::min(deadline, now + command_timeout),
                           std::bind_front(&Read::handle_reply, shared_from_this(), users));
    }
  }

  void handle_reply(const std::vector<UserId>& users, TimePoint now,
                    const Result<proto::Response>& reply) {
    --outstanding_count;
    if (!callback) {
      return;
    }
    const auto name_count =
        reply ? std::min<std::ptrdiff_t>(reply->display_names_size(), std::ssize(users)) : 0;
    if (name_count == 0) {
      std::exchange(callback, nullptr)(
          now, names,
          reply ? make_directory_error(ErrorCode::unavailable) : tl::unexpected(reply.error()));
      return;
    }
    for (int index = 0; index < name_count; ++index) {
      names[users[index]] = reply->display_names(index);
    }
    unsent_users.insert(unsent_users.begin(), users.begin() + name_count, users.end());
    // Otherwise the last long names would take one round trip for each reply.
    if (name_count < std::ssize(users)) {
      query_size = name_count;
    }
    send_requests(now);
    if (outstanding_count == 0) {
      callback(now, names, {});
    }
  }

  SessionChannel& channel;
  const TimePoint deadline;
  /// Empty after a failure.
  overlay::DisplayNameCallback callback;
  std::deque<UserId> unsent_users;
  overlay::DisplayNames names;
  std::size_t outstanding_count = 0;
  std::ptrdiff_t query_size = directory::display_names_per_query_max;
};

}  // namespace

void read_display_names(TimePoint now, SessionChannel& channel, const std::vector<UserId>& users,
                        TimePoint deadline, overlay::DisplayNameCallback callback) {
  CEDARLINE_CHECK(!users.empty());
  std::make_shared<Read>(channel, users, deadline, std::move(callback))->send_requests(now);
}

}  // namespace cedarline::peer
