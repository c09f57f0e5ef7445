#include "directory/replica/connection_rejecter.hpp"

#include <utility>

#include "base/constants.hpp"

namespace cedarline::directory {

void ConnectionRejecter::send(const Endpoint& destination, ByteView datagram) {
  remove_request(destination);
  transport_.send(destination, datagram);
}

void ConnectionRejecter::add_request(TimePoint now, const Endpoint& source) {
  if (source.protocol != Protocol::udp) {
    PendingReplies& replies = pending_replies_[source];
    replies = {replies.count + 1, now + reply_deadline};
  }
}

void ConnectionRejecter::remove_request(const Endpoint& source) {
  if (source.protocol == Protocol::udp) {
    return;
  }
  if (const auto entry = pending_replies_.find(source);
      entry != pending_replies_.end() && --entry->second.count == 0) {
    pending_replies_.erase(entry);
  }
}

void ConnectionRejecter::erase_expired_requests(TimePoint now) {
  absl::erase_if(pending_replies_, [now](const auto& entry) { return entry.second.expiry <= now; });
}

void ConnectionRejecter::reject_connection(const Endpoint& source, Duration accept_delay) {
  if (std::exchange(rejected_source_, source) == source) {
    return;
  }
  loop_.post([this, source, accept_delay] {
    rejected_source_.reset();
    if (!pending_replies_.contains(source)) {
      transport_.reject_connection(source, accept_delay);
    }
  });
}

}  // namespace cedarline::directory
