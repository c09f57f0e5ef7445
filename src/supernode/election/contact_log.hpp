#pragma once

#include <optional>

#include <absl/container/btree_map.h>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/time.hpp"

namespace cedarline::supernode {

/// The addresses that this peer has sent to lately. A NAT or firewall admits their datagrams, so
/// these say nothing of the peer's reachability.
class ContactLog {
 public:
  /// RFC 4787 requires a NAT to keep an idle UDP mapping for 2 min, and recommends 5 min.
  static constexpr Duration contact_lifetime = 5min;

  void add_contact(TimePoint now, const Address& peer);
  /// Takes each datagram that the peer sends. An answer on an accepted link only renews a contact.
  void add_sent_datagram(TimePoint now, const Endpoint& destination, ByteView datagram);
  /// The peer may have sent to any address until `time`, as in its previous run.
  void add_unknown_contacts(TimePoint time);
  void erase_expired_contacts(TimePoint now);

  bool has_unknown_contacts() const { return unknown_contact_time_.has_value(); }
  bool contains_address(const Address& peer) const;
  bool contains_ip(std::uint32_t ip) const;

 private:
  absl::btree_map<Address, TimePoint> contact_times_;
  std::optional<TimePoint> unknown_contact_time_;
};

}  // namespace cedarline::supernode
