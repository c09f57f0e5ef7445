#pragma once

#include <vector>

#include "link/port.hpp"
#include "overlay/component.hpp"
#include "peer/attachment/attachment_set.hpp"

namespace cedarline::peer {

/// Tests that supernodes forward: a probe goes to one attachment, from there to a second, and back
/// to the client. Its return verifies both. Repeated failures through different second hops, or
/// without one, set Attachment::is_dropping_traffic on the first. Normally one probe is open at a
/// time.
///
/// A client is callable only if a locatable attachment forwards. While none is known to, those are
/// checked at once with loopback probes, which have no second hop.
///
/// Supernodes that forward nothing are lightly loaded and so are recommended together. After a
/// failed check, all attachments get loopback probes in parallel, until each is verified.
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
  /// The latest probe of an attachment, until it returns.
  struct Probe {
    Address first_hop;
    Address second_hop;
    std::uint64_t nonce = 0;
    TimePoint deadline = no_deadline;
    bool is_acknowledged = false;

    bool is_open() const { return deadline != no_deadline; }
  };

  bool can_send_probe(const Attachment& target) const;
  void send_loopback_probes(TimePoint now);
  Address select_second_hop(const Attachment& target) const;
  /// An empty `second_hop` makes it a loopback probe.
  void send_probe(TimePoint now, const Attachment& target, const Address& second_hop);
  void handle_probe_timeout(TimePoint now, Probe& probe);

  overlay::Context& context_;
  link::Port& port_;
  AttachmentSet& attachments_;
  std::vector<Probe> probes_;
  TimePoint earliest_loopback_time_ = TimePoint::min();
  bool checks_all_attachments_ = false;
};

}  // namespace cedarline::peer
