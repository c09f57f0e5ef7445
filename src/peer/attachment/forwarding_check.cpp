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
  if (probe_deadline_ != no_deadline || !context_.config.policy.forwarding_checks) {
    return probe_deadline_;
  }
  TimePoint deadline = no_deadline;
  for (const Attachment& entry : attachments_) {
    deadline = std::min(deadline, entry.is_healthy() ? entry.check_time : no_deadline);
  }
  return deadline;
}

void ForwardingCheck::handle_timeout(TimePoint now) {
  if (now >= probe_deadline_) {
    handle_probe_timeout(now);
  }
  if (probe_deadline_ != no_deadline || !context_.config.policy.forwarding_checks) {
    return;
  }
  if (const Attachment* loopback_target = select_loopback_target(now)) {
    send_probe(now, *loopback_target, {});
    return;
  }
  const auto target = std::ranges::find_if(attachments_, [&](const Attachment& entry) {
    return entry.is_healthy() && entry.check_time <= now;
  });
  if (target != attachments_.end()) {
    send_probe(now, *target, select_second_hop(*target));
  }
}

// The primary carries presence and lookups, so it is checked even if a standby is verified.
const Attachment* ForwardingCheck::select_loopback_target(TimePoint now) const {
  const bool is_callable = std::ranges::any_of(attachments_, [&](const Attachment& entry) {
    return entry.is_forwarding_verified && attachments_.is_locatable(now, entry);
  });
  const auto target = std::ranges::find_if(attachments_, [&](const Attachment& entry) {
    return entry.is_healthy() && !entry.is_forwarding_verified &&
           (entry.is_primary || (!is_callable && attachments_.is_locatable(now, entry)));
  });
  return target == attachments_.end() || now < earliest_loopback_time_ ? nullptr : &*target;
}

Address ForwardingCheck::select_second_hop(const Attachment& target) const {
  AttachmentSet::Addresses second_hops;
  for (const Attachment& entry : attachments_) {
    if (&entry != &target && entry.is_healthy()) {
      second_hops.push_back(entry.address);
    }
  }
  return second_hops.empty() ? Address{}
                             : second_hops[target.failed_check_count % second_hops.size()];
}

void ForwardingCheck::send_probe(TimePoint now, const Attachment& target,
                                 const Address& second_hop) {
  // A repeated probe keeps its nonce, so that a late return still verifies its hops.
  if (target.failed_check_count == 0 || target.address != first_hop_ || second_hop != second_hop_) {
    nonce_ = context_.random();
  }
  first_hop_ = target.address;
  second_hop_ = second_hop;
  is_acknowledged_ = false;
  const link::LinkId link = port_.connect(now, first_hop_);
  const Duration timeout = port_.get_rtt_estimator(link).get_retransmit_timeout();
  const Duration typical_timeout = context_.links.get_typical_rtt().get_retransmit_timeout();
  probe_deadline_ = now + (second_hop == Address{}
                               ? std::max(loopback_timeout_min, loopback_timeout_count * timeout)
                               : probe_timeout_count * std::max(timeout, typical_timeout));

  attachment::ServerMessage message;
  message.mutable_probe()->set_nonce(nonce_);
  message.mutable_probe()->set_next_hop(second_hop_.to_integer());
  port_.send_request(now, link, link::Channel::attachment_server, wire::serialize_message(message),
                     attachment::notice_timeout,
                     [this, nonce = nonce_](TimePoint, std::optional<ByteView> response) {
                       is_acknowledged_ |= response && nonce == nonce_;
                     });
}

void ForwardingCheck::handle_probe(TimePoint now, std::uint64_t nonce) {
  if (probe_deadline_ == no_deadline || nonce != nonce_) {
    return;
  }
  probe_deadline_ = no_deadline;
  for (const Address& address : {first_hop_, second_hop_}) {
    if (Attachment* entry = attachments_.find_entry(address)) {
      entry->is_forwarding_verified = true;
      entry->failed_check_count = 0;
      entry->check_time =
          now + context_.random.draw_duration(recheck_interval / 2, recheck_interval * 3 / 2);
    }
  }
}

void ForwardingCheck::handle_probe_timeout(TimePoint now) {
  probe_deadline_ = no_deadline;
  Attachment* target = attachments_.find_entry(first_hop_);
  if (target == nullptr) {
    return;
  }
  // An unreachable supernode is a matter for the keepalives, and the fault may be the client's.
  if (!is_acknowledged_) {
    earliest_loopback_time_ = now + loopback_pause;
    target->check_time = now + attachment::standby_keepalive_interval;
  } else if (++target->failed_check_count >= failed_checks_max) {
    target->is_dropping_traffic = true;
  }
  Attachment* unconfirmed_hop = is_acknowledged_ ? attachments_.find_entry(second_hop_) : target;
  if (unconfirmed_hop != nullptr && unconfirmed_hop->request_number == 0) {
    unconfirmed_hop->keepalive_time = now;
  }
}

}  // namespace cedarline::peer
