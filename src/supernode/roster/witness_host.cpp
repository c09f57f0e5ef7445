#include "supernode/roster/witness_host.hpp"

#include "base/backoff.hpp"

namespace cedarline::supernode {
namespace {

constexpr Duration urgent_gossip_interval = 2s;
constexpr Duration supernode_gossip_interval = 10s;
constexpr Duration candidate_gossip_interval = 30s;
/// Each announcement goes to one supernode, which may fail before it has passed the change on.
constexpr Backoff announcement_backoff{1s, 10min};
/// Every member repeats its notice throughout an outage of the directory.
constexpr Backoff notice_backoff{2s, 16s};

}  // namespace

WitnessHost::WitnessHost(TimePoint now, overlay::Context& context,
                         RosterGossip::PartnerSampler sample_partner)
    : context_(context),
      witness_(now, context, context.config.network, context.drops,
               context.suite.derive_key(context.keys.signing.seed, "witness key", {})),
      cache_(context),
      gossip_(context, cache_, std::move(sample_partner)) {}

bool WitnessHost::is_own_datagram(ByteView datagram) {
  const auto header = wire::parse_header(datagram);
  return header &&
         (header->family == wire::Family::witness || witness::Witness::is_request(datagram));
}

void WitnessHost::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (witness::Witness::is_request(datagram)) {
    witness_.handle_datagram(now, source, datagram);
  } else if (witness::open_datagram(datagram, witness::DatagramType::roster_reply)) {
    gossip_.handle_directory_reply(now, datagram);
  } else if (gatherer_) {
    gatherer_->handle_answer(now, datagram);
  }
}

void WitnessHost::handle_sample(TimePoint now, const overlay::PoolSample& sample) {
  directory_digest_ = sample.roster_digest;
  witness_.handle_directory_contact(now);
  if (gatherer_) {
    gossip_.handle_directory_digest(now, sample.roster_digest, sample.supernode_count);
  }
}

void WitnessHost::set_serving(bool is_serving) {
  if (!is_serving) {
    gatherer_.reset();
  } else if (!gatherer_) {
    gatherer_.emplace(context_, cache_, gossip_);
  }
}

void WitnessHost::handle_tick(TimePoint now, bool is_reachable, const Address& address) {
  witness_.set_uplink_kbps(context_.get_uplink_kbps());
  const bool is_usable = is_reachable || gatherer_;
  offered_key_ = is_usable ? witness_.offer_key(now) : std::nullopt;
  if (gatherer_) {
    gatherer_->erase_expired_polls(now);
  }
  if (is_usable || witness_.is_member()) {
    exchange_summaries(now);
  }
  gossip_.query_directory(now);
  if (witness_.is_member()) {
    announce_address(now, address);
  }
  notify_replicas(now);
  cache_.store_changes(now);
}

void WitnessHost::notify_replicas(TimePoint now) {
  const auto kind = witness_.find_due_notice(now);
  if (!kind) {
    notice_count_ = 0;
  } else if (now >= notice_time_) {
    notice_time_ = now + notice_backoff.get_limit(notice_count_++);
    const Bytes notice = witness_.sign_notice(*kind);
    for (const Address& replica : context_.config.network.replicas) {
      if (replica.ip != 0) {
        context_.transport.send_in_class({replica}, notice, TrafficClass::attachment);
      }
    }
  }
}

void WitnessHost::exchange_summaries(TimePoint now) {
  const bool is_serving = gatherer_.has_value();
  const bool is_empty = cache_.get_rosters().get_digest() == 0;
  // A supernode hears of the first roster within seconds, from the directory or from an inquiry.
  if (is_serving && is_empty && directory_digest_ == 0) {
    return;
  }
  const Duration interval = is_serving ? supernode_gossip_interval : candidate_gossip_interval;
  gossip_.exchange_summaries(
      now, is_empty && directory_digest_.value_or(0) != 0 ? urgent_gossip_interval : interval);
}

void WitnessHost::announce_address(TimePoint now, const Address& address) {
  const crypto::SigningKeyPair& keys = witness_.get_keys();
  const witness::MemberId id = witness::compute_member_id(context_.suite, keys.public_key);
  const auto member = cache_.find_member(id);
  if (!member) {
    return;
  }
  const witness::AddressChange* change = cache_.find_change(id);
  if (address != Address{} && address != cache_.get_address(*member) &&
      cache_.add_change(witness::sign_address_change(
          context_.suite, keys, change != nullptr ? change->sequence + 1 : 1, address))) {
    announcement_time_ = now;
    announcement_count_ = 0;
  }
  change = cache_.find_change(id);
  if (change != nullptr && now >= announcement_time_) {
    announcement_time_ = now + announcement_backoff.get_limit(announcement_count_++);
    gossip_.announce_change(now, *change);
  }
}

}  // namespace cedarline::supernode
