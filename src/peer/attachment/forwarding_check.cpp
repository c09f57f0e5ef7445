#include "peer/attachment/forwarding_check.hpp"

#include "protocol/attachment/protocol.hpp"

namespace cedarline::peer {
namespace {

/// Each check costs a handshake between two supernodes, so only a new primary is checked at once.
constexpr Duration standby_check_delay_max = 2min;
constexpr Duration recheck_interval = 10min;
constexpr Duration probe_timeout_min = 1500ms;
/// A probe takes 2.5 round trips with the handshake; the rest allows for retransmissions.
constexpr int probe_timeout_round_trips = 8;
constexpr std::uint8_t failed_checks_max = 3;

}  // namespace

void ForwardingCheck::schedule_check(TimePoint now, Attachment& entry) {
  if (!entry.is_forwarding_verified) {
    entry.check_time =
        entry.is_primary
            ? now
            : now + context_.random.draw_duration(index_convergence_time, standby_check_delay_max);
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
  if (now < poll_timeout()) {
    return;
  }
  send_probe(now, *std::ranges::find_if(attachments_, [&](const Attachment& entry) {
               return entry.is_healthy() && entry.check_time <= now;
             }));
}

void ForwardingCheck::send_probe(TimePoint now, const Attachment& target) {
  AttachmentSet::Addresses second_hops;
  for (const Attachment& entry : attachments_) {
    if (&entry != &target && entry.is_healthy()) {
      second_hops.push_back(entry.address);
    }
  }
  first_hop_ = target.address;
  second_hop_ =
      second_hops.empty() ? Address{} : second_hops[target.failed_check_count % second_hops.size()];
  nonce_ = context_.random();
  is_acknowledged_ = false;
  const link::LinkId link = port_.connect(now, first_hop_);
  probe_deadline_ =
      now + std::max(probe_timeout_min, probe_timeout_round_trips * port_.get_rtt(link));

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
