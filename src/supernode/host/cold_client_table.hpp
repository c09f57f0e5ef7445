#pragma once

#include <absl/container/btree_map.h>

#include "link/port.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::supernode {

/// The clients whose cold standby this candidate is. An account has one entry.
class ColdClientTable {
 public:
  std::size_t get_client_count() const { return entries_.size(); }

  /// Renews the entry of `user`, or adds one if there are fewer than `count_max`.
  bool try_register_client(TimePoint now, UserId user, link::LinkId link, std::size_t count_max) {
    if (entries_.size() >= count_max && !entries_.contains(user)) {
      return false;
    }
    entries_[user] = {link, now + attachment::standby_client_timeout};
    return true;
  }

  void erase_expired_clients(TimePoint now) {
    absl::erase_if(entries_, [&](const auto& entry) { return entry.second.expiry <= now; });
  }

  /// Tells every client that this peer is replacing the pool, and forgets them.
  void activate_clients(TimePoint now, link::Port& port, const link::ResponseCallback& callback) {
    attachment::ClientMessage message;
    message.mutable_activation();
    const Bytes payload = wire::serialize_message(message);
    for (const auto& [user, entry] : std::exchange(entries_, {})) {
      port.send_request(now, entry.link, link::Channel::attachment_client, payload,
                        attachment::notice_timeout, callback);
    }
  }

 private:
  struct Entry {
    link::LinkId link{};
    TimePoint expiry;
  };

  absl::btree_map<UserId, Entry> entries_;
};

}  // namespace cedarline::supernode
