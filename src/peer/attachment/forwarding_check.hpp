#pragma once

#include "link/port.hpp"
#include "overlay/component.hpp"
#include "peer/attachment/attachment_set.hpp"

namespace cedarline::peer {

/// Tests that supernodes forward: a probe goes to one attachment, from there to a second, and back
/// to the client. Its return verifies both. Repeated failures through different second hops set
/// Attachment::is_dropping_traffic on the first. One probe is open at a time.
///
/// A client is callable only if a locatable attachment forwards. While none is known to, those are
/// checked at once with loopback probes, which have no second hop.
class ForwardingCheck {
 public:
  ForwardingCheck(overlay::Context& context, link::Port& port, AttachmentSet& attachments)
      : context_(context), port_(port), attachments_(attachments) {}

  /// Schedules the first check of an attachment that is new.
  void schedule_check(TimePoint now, Attachment& entry);
  void handle_probe(TimePoint now, std::uint64_t nonce);

  /// May be called at any time.
  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const;

 private:
  const Attachment* select_loopback_target(TimePoint now) const;
  Address select_second_hop(const Attachment& target) const;
  /// An empty `second_hop` makes it a loopback probe.
  void send_probe(TimePoint now, const Attachment& target, const Address& second_hop);
  void handle_probe_timeout(TimePoint now);

  overlay::Context& context_;
  link::Port& port_;
  AttachmentSet& attachments_;
  std::uint64_t nonce_ = 0;
  TimePoint probe_deadline_ = no_deadline;
  TimePoint earliest_loopback_time_ = TimePoint::min();
  Address first_hop_;
  Address second_hop_;
  bool is_acknowledged_ = false;
};

}  // namespace cedarline::peer
