#include "peer/attachment/forwarding_check.hpp"

#include "link/link_table.hpp"
#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// A check with a second hop costs a handshake between two supernodes, so these are spread out.
constexpr Duration first_check_delay_max = 2min;
constexpr Duration recheck_interval = 10min;
/// A probe takes 2.5 round trips with the handshake; the rest allows for retransmissions.
constexpr int probe_timeout_count = 7;
constexpr Duration loopback_timeout_min = 300ms;
constexpr int loopback_timeout_count = 2;
/// After a probe that was not even acknowledged, which suggests a congested supernode.
constexpr Duration loopback_pause = 3s;
constexpr std::uint8_t failed_checks_max = 3;

}  // namespace

void ForwardingCheck::schedule_check(TimePoint now, Attachment& entry) {
  if (entry.check_time == no_deadline) {
    entry.check_time =
        now + context_.random.draw_duration(index_convergence_time, first_check_delay_max);
  }
}

TimePoint ForwardingCheck::poll_timeout() const {
  TimePoint deadline = no_deadline;
  for (const Probe& probe : probes_) {
    deadline = std::min(deadline, probe.deadline);
  }
  if (deadline != no_deadline || !context_.config.policy.forwarding_checks) {
    return deadline;
  }
  for (const Attachment& entry : attachments_) {
    deadline = std::min(deadline, entry.is_healthy() ? entry.check_time : no_deadline);
  }
  return deadline;
}

void ForwardingCheck::handle_timeout(TimePoint now) {
  std::erase_if(probes_, [this](const Probe& probe) {
    return attachments_.find_entry(probe.first_hop) == nullptr;
  });
  probes_.shrink_to_fit();  // Most clients have no probe most of the time.
  for (Probe& probe : probes_) {
    if (now >= probe.deadline) {
      handle_probe_timeout(now, probe);
    }
  }
  if (!context_.config.policy.forwarding_checks) {
    return;
  }
  checks_all_attachments_ = checks_all_attachments_ &&
                            !std::ranges::all_of(attachments_, &Attachment::is_forwarding_verified);
  if (now >= earliest_loopback_time_) {
    send_loopback_probes(now);
  }
  const auto target = std::ranges::find_if(attachments_, [&](const Attachment& entry) {
    return entry.is_healthy() && entry.check_time <= now;
  });
  if (target != attachments_.end() && std::ranges::none_of(probes_, &Probe::is_open)) {
    send_probe(now, *target, select_second_hop(*target));
  }
}

bool ForwardingCheck::can_send_probe(const Attachment& target) const {
  return std::ranges::none_of(probes_, [&](const Probe& probe) {
    return probe.is_open() && (!checks_all_attachments_ || probe.first_hop == target.address);
  });
}

// The primary carries presence and lookups, so it is checked even if a standby is verified.
void ForwardingCheck::send_loopback_probes(TimePoint now) {
  const bool is_callable = std::ranges::any_of(attachments_, [&](const Attachment& entry) {
    return entry.is_forwarding_verified && attachments_.is_locatable(now, entry);
  });
  for (const Attachment& entry : attachments_) {
    if (entry.is_healthy() && !entry.is_forwarding_verified && can_send_probe(entry) &&
        (checks_all_attachments_ || entry.is_primary ||
         (!is_callable && attachments_.is_locatable(now, entry)))) {
      send_probe(now, entry, {});
    }
  }
}

Address ForwardingCheck::select_second_hop(const Attachment& target) const {
  AttachmentSet::Addresses second_hops;
  for (const Attachment& entry : attachments_) {
    if (&entry != &target && entry.is_healthy()) {
      second_hops.push_back(entry.address);
    }
  }
  // Failures through one second hop may be the fault of that hop, or of the path to it.
  if (second_hops.size() < 2) {
    second_hops.emplace_back();
  }
  return second_hops[target.failed_check_count % second_hops.size()];
}

void ForwardingCheck::send_probe(TimePoint now, const Attachment& target,
                                 const Address& second_hop) {
  auto probe = std::ranges::find(probes_, target.address, &Probe::first_hop);
  const bool is_new = probe == probes_.end();
  if (is_new) {
    probe = probes_.insert(probe, {.first_hop = target.address});
  }
  // A repeated probe keeps its nonce, so that a late return still verifies its hops.
  if (is_new || target.failed_check_count == 0 || second_hop != probe->second_hop) {
    probe->nonce = context_.random();
  }
  probe->second_hop = second_hop;
  probe->is_acknowledged = false;
  const link::LinkId link = port_.connect(now, target.address);
  const Duration timeout = port_.get_rtt_estimator(link).get_retransmit_timeout();
  const Duration typical_timeout = context_.links.get_typical_rtt().get_retransmit_timeout();
  probe->deadline = now + (second_hop == Address{}
                               ? std::max(loopback_timeout_min, loopback_timeout_count * timeout)
                               : probe_timeout_count * std::max(timeout, typical_timeout));

  attachment::ServerMessage message;
  message.mutable_probe()->set_nonce(probe->nonce);
  message.mutable_probe()->set_next_hop(second_hop.to_integer());
  port_.send_request(now, link, link::Channel::attachment_server, wire::serialize_message(message),
                     attachment::notice_timeout,
                     [this, nonce = probe->nonce](TimePoint, std::optional<ByteView> response) {
                       for (Probe& sent : probes_) {
                         sent.is_acknowledged |= response && sent.nonce == nonce;
                       }
                     });
}

void ForwardingCheck::handle_probe(TimePoint now, std::uint64_t nonce) {
  const auto probe = std::ranges::find(probes_, nonce, &Probe::nonce);
  if (probe == probes_.end()) {
    return;
  }
  for (const Address& address : {probe->first_hop, probe->second_hop}) {
    if (Attachment* entry = attachments_.find_entry(address)) {
      entry->is_forwarding_verified = true;
      entry->failed_check_count = 0;
      entry->check_time =
          now + context_.random.draw_duration(recheck_interval / 2, recheck_interval * 3 / 2);
    }
  }
  probes_.erase(probe);
}

void ForwardingCheck::handle_probe_timeout(TimePoint now, Probe& probe) {
  probe.deadline = no_deadline;
  Attachment* target = attachments_.find_entry(probe.first_hop);
  checks_all_attachments_ |= probe.is_acknowledged;
  // An unreachable supernode is a matter for the keepalives, and the fault may be the client's.
  if (!probe.is_acknowledged) {
    earliest_loopback_time_ = now + loopback_pause;
    target->check_time = now + attachment::standby_keepalive_interval;
  } else if (++target->failed_check_count >= failed_checks_max) {
    target->is_dropping_traffic = true;
  }
  Attachment* unconfirmed_hop =
      probe.is_acknowledged ? attachments_.find_entry(probe.second_hop) : target;
  if (unconfirmed_hop != nullptr && unconfirmed_hop->request_number == 0) {
    unconfirmed_hop->keepalive_time = now;
  }
}

}  // namespace cedarline::peer
