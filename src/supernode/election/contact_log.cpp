#include "supernode/election/contact_log.hpp"

#include <algorithm>

#include "link/messages.hpp"
#include "protocol/witness/datagram_type.hpp"

namespace cedarline::supernode {
namespace {

/// Past it, every address counts as contacted.
constexpr std::size_t contacts_max = 16'384;

bool is_responder_datagram(ByteView datagram) {
  const auto header = wire::parse_header(datagram);
  if (!header || header->family != wire::Family::link) {
    return witness::open_datagram(datagram, witness::DatagramType::attestation).has_value();
  }
  using enum link::DatagramType;
  const auto type = static_cast<link::DatagramType>(header->type);
  return type != hello && type != open && type != to_responder && type != ping;
}

}  // namespace

void ContactLog::add_contact(TimePoint now, const Address& peer) {
  if (contact_times_.size() < contacts_max) {
    contact_times_[peer] = now;
  } else {
    add_unknown_contacts(now);
  }
}

void ContactLog::add_sent_datagram(TimePoint now, const Endpoint& destination, ByteView datagram) {
  if (destination.protocol == Protocol::udp &&
      (!is_responder_datagram(datagram) || contact_times_.contains(destination.address))) {
    add_contact(now, destination.address);
  }
}

void ContactLog::add_unknown_contacts(TimePoint time) {
  unknown_contact_time_ = std::max(unknown_contact_time_.value_or(time), time);
}

void ContactLog::erase_expired_contacts(TimePoint now) {
  absl::erase_if(contact_times_,
                 [&](const auto& contact) { return now - contact.second > contact_lifetime; });
  if (unknown_contact_time_ && now - *unknown_contact_time_ > contact_lifetime) {
    unknown_contact_time_.reset();
  }
}

bool ContactLog::contains_address(const Address& peer) const {
  return has_unknown_contacts() || contact_times_.contains(peer);
}

bool ContactLog::contains_ip(std::uint32_t ip) const {
  const auto contact = contact_times_.lower_bound({ip, 0});
  return has_unknown_contacts() || (contact != contact_times_.end() && contact->first.ip == ip);
}

}  // namespace cedarline::supernode
