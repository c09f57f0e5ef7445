#include "directory/core/takeover_notifier.hpp"

#include "base/backoff.hpp"

namespace cedarline::directory {
namespace {

/// It doubles after every second transmission, so that six fit in 4 s.
constexpr Backoff retransmission_backoff{400ms, 8s};
/// From a transmission that a supernode has taken to the one that asks whether it is stored.
constexpr Backoff check_backoff{1500ms, 8s};
/// After this many unanswered transmissions, the lookups of a batch go to other supernodes, and a
/// lookup is offered to clients.
constexpr int silent_transmission_count = 2;
/// Bounds the signatures for resumes by the number of supernodes, whatever their rate.
constexpr Duration batch_delay = 1s;
/// A replica that has committed no batch for this long may be dead.
constexpr Duration sender_timeout = heartbeat_interval * 3 / 2;
/// A replica that commits this long after a takeover has transmitted its notice three times.
constexpr Duration sending_duration = batch_delay + 1500ms;
/// About 30 MB. Batches may take half. Past it, sessions depend on their own validation.
constexpr std::size_t deliveries_max = 200'000;
/// For each other replica. Only one that replays the log reaches it.
constexpr std::size_t unsent_takeovers_max = 500'000;
/// Lookups that no supernode has acknowledged. Those of the first 4 s also go to partners, at a
/// rate that leaves them free to replace a lost pool.
constexpr int partner_transmissions_max = 6;
constexpr Rate partner_rate{.units_per_second = 100, .burst_units = 100};
/// Their signatures delay the front end's requests by about 1 ms.
constexpr std::size_t transmissions_per_call_max = 64;

/// Returns the old takeovers that a restarted replica repeats each second. Each costs about seven
/// notices and three lookups, and every replica may be repeating the same ones.
double compute_repetition_rate(std::uint32_t supernode_count) {
  // Six replicas then leave two thirds of a supernode's lookups to new takeovers.
  constexpr double rate_per_supernode = 0.3;
  // A small pool has few takeovers, and repeats them at once.
  constexpr double small_pool_rate_per_supernode = 3;
  constexpr std::uint32_t small_pool_size_max = 16;
  return std::max(
      rate_per_supernode * supernode_count,
      small_pool_rate_per_supernode * std::clamp(supernode_count, 1U, small_pool_size_max));
}

/// Returns the rate of the logins without a recent call whose notices every replica sends alone.
/// Above it, batches take fewer datagrams.
Rate compute_unshared_login_rate(std::uint32_t supernode_count) {
  constexpr double rate_min = 64;
  const double rate = std::max(rate_min, supernode_count / (attachments_max + 1.0));
  return {.units_per_second = rate, .burst_units = rate};
}

/// Returns the time between two of a replica's retransmissions of the notices of resumes. A storm
/// has one for each client, and a replica whose link they fill loses their acknowledgements.
Duration compute_resume_retry_interval(std::uint32_t supernode_count) {
  constexpr double rate_min = 100;
  constexpr double rate_per_supernode = 2;
  return from_seconds(1 / std::max(rate_min, rate_per_supernode * supernode_count));
}

std::optional<Address> select_address(const AddressSample& sample, Random& random) {
  return sample.empty() ? std::nullopt : std::optional(sample[random.draw_below(sample.size())]);
}

}  // namespace

TakeoverNotifier::TakeoverNotifier(const crypto::Suite& suite, const Authority& authority,
                                   const ReplicatedState& state, std::uint32_t replica_index,
                                   std::uint64_t seed)
    : suite_(suite),
      authority_(authority),
      state_(state),
      replica_index_(replica_index),
      nonce_key_(SeededRandom(seed).draw_bytes<sizeof(crypto::ShortKey)>()) {}

void TakeoverNotifier::repeat_stored_takeovers(TimePoint now, std::span<const Takeover> takeovers) {
  const std::scoped_lock lock(mutex_);
  for (const Takeover& takeover : takeovers) {
    add_old_takeover(now, takeover);
  }
  publish_timeout();
}

bool TakeoverNotifier::handle_entry(TimePoint now, std::span<const BatchHeader> headers,
                                    std::span<const Takeover> takeovers) {
  const std::scoped_lock lock(mutex_);
  for (const BatchHeader& header : headers) {
    OtherSender& sender = other_senders_[header.replica_index];
    sender.last_batch_time = now;
    while (!sender.takeovers.empty() && (sender.takeovers.front().first + sending_duration < now ||
                                         sender.takeovers.size() > unsent_takeovers_max)) {
      sender.takeovers.pop_front();
    }
  }
  resume_retry_interval_ = compute_resume_retry_interval(state_.get_pool().get_supernode_count());
  const bool is_replay = !takeovers.empty() && !state_.get_clock().is_log_current(now);
  for (const Takeover& takeover : takeovers) {
    if (is_replay && !takeover.sender_index) {
      add_old_takeover(now, takeover);
    } else if (takeover.sender_index || takeover.has_parties ||
               login_limiter_.try_consume(
                   now, compute_unshared_login_rate(state_.get_pool().get_supernode_count()))) {
      add_takeover(now, takeover);
    } else {
      add_shared_login(now, takeover,
                       headers[to_underlying(takeover.recipient) % headers.size()].replica_index);
    }
  }
  const TimePoint previous_timeout = timeout_;
  publish_timeout();
  return timeout_.load() < previous_timeout;
}

// Every replica still sends every notice, but only one sends the lookup at once, unless it falls
// silent. Otherwise a wave of logins would cost each replica more than granting all of them.
void TakeoverNotifier::add_shared_login(TimePoint now, Takeover takeover,
                                        std::uint8_t sender_index) {
  for (const Address& supernode : decode_hint(std::exchange(takeover.hint, {}))) {
    add_to_batch(now + batch_delay, supernode, takeover, false);
  }
  if (sender_index == replica_index_) {
    add_takeover(now, takeover);
  } else {
    other_senders_[sender_index].takeovers.emplace_back(now, takeover);
    add_old_takeover(now, takeover);
  }
}

// Nearly all have been delivered, and the newest are the likeliest exceptions. Only the thread that
// writes the state calls this.
void TakeoverNotifier::add_old_takeover(TimePoint now, const Takeover& takeover) {
  if (old_takeovers_.size() == deliveries_max) {
    old_takeovers_.pop_front();
  }
  old_takeovers_.push_back(takeover);
  old_takeover_time_ = std::max(old_takeover_time_, now);
  old_takeover_interval_ =
      from_seconds(1 / compute_repetition_rate(state_.get_pool().get_supernode_count()));
}

void TakeoverNotifier::add_takeover(TimePoint now, const Takeover& takeover) {
  if (!takeover.sender_index) {
    const TakeoverNotice notice{takeover.recipient, {takeover.session}};
    for (const Address& supernode : decode_hint(takeover.hint)) {
      add_delivery(now, supernode, notice);
    }
    if (Delivery* lookup = add_delivery(now, std::nullopt, notice);
        lookup != nullptr && takeover.has_parties) {
      lookup->is_awaited = true;
      ++unacknowledged_lookup_counts_[takeover.session];
    }
  } else if (*takeover.sender_index == replica_index_) {
    add_to_batches(now + batch_delay, takeover);
  } else if (takeover.hint != LocationHint{} || takeover.lookup_supernode != Address{}) {
    other_senders_[*takeover.sender_index].takeovers.emplace_back(now, takeover);
  }
}

TakeoverNotifier::Delivery* TakeoverNotifier::add_delivery(TimePoint send_time,
                                                           std::optional<Address> supernode,
                                                           TakeoverNotice notice) {
  if (deliveries_.size() >= (notice.recipient ? deliveries_max : deliveries_max / 2)) {
    return nullptr;
  }
  wire::Writer count;
  const std::uint64_t nonce =
      crypto::compute_short_tag(nonce_key_, count.write(++delivery_count_).get_view());
  schedule_.emplace(send_time, nonce);
  return &(deliveries_[nonce] = {nonce, supernode, std::move(notice), send_time + notice_lifetime,
                                 supernode ? 0U : 1U});
}

void TakeoverNotifier::add_to_batches(TimePoint send_time, const Takeover& takeover) {
  for (const Address& supernode : decode_hint(takeover.hint)) {
    add_to_batch(send_time, supernode, takeover, false);
  }
  if (takeover.lookup_supernode != Address{}) {
    add_to_batch(send_time, takeover.lookup_supernode, takeover, true);
  } else {
    add_delivery(send_time, std::nullopt, {std::nullopt, {takeover.session}});
  }
}

void TakeoverNotifier::add_to_batch(TimePoint send_time, const Address& supernode,
                                    const Takeover& takeover, bool needs_lookup) {
  const auto open = open_batches_.find(supernode.to_integer());
  const auto match =
      open == open_batches_.end() ? deliveries_.end() : deliveries_.find(open->second);
  Delivery* batch = match == deliveries_.end() ? nullptr : &match->second;
  if (batch == nullptr || batch->notice.sessions.size() == notice_sessions_max) {
    batch = add_delivery(send_time, supernode, {});
    if (batch == nullptr) {
      return;
    }
    open_batches_[supernode.to_integer()] = batch->nonce;
  }
  batch->lookup_mask |= static_cast<std::uint64_t>(needs_lookup) << batch->notice.sessions.size();
  batch->notice.sessions.push_back(takeover.session);
  batch->has_login |= !takeover.sender_index;
}

void TakeoverNotifier::replace_silent_senders(TimePoint now) {
  for (auto& [index, sender] : other_senders_) {
    if (sender.last_batch_time + sender_timeout <= now) {
      for (const auto& [time, takeover] : sender.takeovers) {
        if (takeover.sender_index) {
          add_to_batches(now, takeover);
        } else {
          add_takeover(now, takeover);
        }
      }
      sender.takeovers.clear();
    }
  }
}

void TakeoverNotifier::handle_acknowledgement(const NoticeAcknowledgement& acknowledgement) {
  const std::scoped_lock lock(mutex_);
  const auto match = deliveries_.find(acknowledgement.nonce);
  if (match == deliveries_.end()) {
    return;
  }
  Delivery& delivery = match->second;
  delivery.lookup_mask &= acknowledgement.unstored_mask;
  if (delivery.lookup_mask == 0) {
    erase_delivery(delivery.nonce);
    return;
  }
  release_grant(delivery);
  offers_.erase(make_offer(delivery));
  delivery.check_count += std::exchange(delivery.transmission_count, 0) > 0 ? 1 : 0;
}

void TakeoverNotifier::release_grant(Delivery& delivery) {
  if (std::exchange(delivery.is_awaited, false)) {
    const NewSession& session = delivery.notice.sessions.front();
    if (--unacknowledged_lookup_counts_.at(session) == 0) {
      unacknowledged_lookup_counts_.erase(session);
    }
  }
}

void TakeoverNotifier::erase_delivery(std::uint64_t nonce) {
  auto node = deliveries_.extract(nonce);
  release_grant(node.mapped());
  offers_.erase(make_offer(node.mapped()));
}

std::vector<Bytes> TakeoverNotifier::take_offered_notices() {
  std::vector<TakeoverNotice> notices;
  for (const std::scoped_lock lock(mutex_);
       !offers_.empty() && notices.size() < polled_notices_max;) {
    const Offer offer = offers_.extract(std::prev(offers_.end())).value();
    notices.push_back(deliveries_.at(std::get<std::uint64_t>(offer)).notice);
  }
  std::vector<Bytes> signed_notices;
  std::ranges::transform(notices, std::back_inserter(signed_notices),
                         std::bind_front(&TakeoverNotifier::sign_notice, this));
  return signed_notices;
}

Bytes TakeoverNotifier::sign_notice(const TakeoverNotice& notice) const {
  return directory::sign_notice(suite_, authority_.get_keys().generations.front().ticket_keys,
                                notice);
}

bool TakeoverNotifier::has_unacknowledged_lookup(const NewSession& session) const {
  const std::scoped_lock lock(mutex_);
  return unacknowledged_lookup_counts_.contains(session);
}

void TakeoverNotifier::reassign_lookups(TimePoint now, const Delivery& batch) {
  for (std::size_t index = 0; index < batch.notice.sessions.size(); ++index) {
    if (((batch.lookup_mask >> index) & 1) == 0) {
      continue;
    }
    if (const TimePoint time = reserve_resume_retry(now, batch.expiry); time < batch.expiry) {
      add_delivery(time, std::nullopt, {std::nullopt, {batch.notice.sessions[index]}});
    }
  }
}

TimePoint TakeoverNotifier::reserve_resume_retry(TimePoint now, TimePoint expiry) {
  if (resume_retry_time_ < expiry) {
    resume_retry_time_ = std::max(resume_retry_time_, now) + resume_retry_interval_;
  }
  return std::min(resume_retry_time_, expiry);
}

// `delivery` is a copy, because the table may move the original.
void TakeoverNotifier::prepare_transmission(TimePoint now, Delivery& delivery) {
  if (const auto open = open_batches_.find(delivery.supernode.value_or(Address{}).to_integer());
      open != open_batches_.end() && open->second == delivery.nonce) {
    open_batches_.erase(open);
  }
  if (now >= delivery.expiry) {
    erase_delivery(delivery.nonce);
    return;
  }
  if (delivery.transmission_count >= silent_transmission_count && delivery.supernode) {
    reassign_lookups(now, delivery);
    delivery.lookup_mask = 0;
  } else if (delivery.transmission_count >= silent_transmission_count) {
    offers_.insert(make_offer(delivery));
  }
  delivery.uses_partner = !delivery.supernode && delivery.notice.recipient &&
                          delivery.transmission_count > 0 &&
                          delivery.transmission_count < partner_transmissions_max &&
                          partner_limiter_.try_consume(now, partner_rate);
  TimePoint retry_time = now + retransmission_backoff.get_limit(delivery.transmission_count / 2);
  if (!delivery.notice.recipient && !delivery.has_login) {
    retry_time = std::max(retry_time, reserve_resume_retry(now, delivery.expiry));
  }
  schedule_.emplace(retry_time, delivery.nonce);
  Delivery& stored = deliveries_.at(delivery.nonce);
  stored.lookup_mask = delivery.lookup_mask;
  stored.send_time = now;
  ++stored.transmission_count;
}

std::vector<TakeoverNotifier::Delivery> TakeoverNotifier::collect_due_deliveries(TimePoint now) {
  const std::scoped_lock lock(mutex_);
  replace_silent_senders(now);
  for (; !old_takeovers_.empty() && old_takeover_time_ <= now; old_takeovers_.pop_back()) {
    add_takeover(now, old_takeovers_.back());
    old_takeover_time_ += old_takeover_interval_;
  }
  std::vector<Delivery> due;
  while (!schedule_.empty() && schedule_.begin()->first <= now &&
         due.size() < transmissions_per_call_max) {
    const auto match = deliveries_.find(schedule_.extract(schedule_.begin()).mapped());
    if (match == deliveries_.end()) {
      continue;
    }
    Delivery& delivery = match->second;
    if (delivery.check_count > 0 && delivery.transmission_count == 0) {
      const TimePoint check_time =
          delivery.send_time + check_backoff.get_limit((delivery.check_count - 1) / 2);
      if (check_time > now) {
        schedule_.emplace(check_time, delivery.nonce);
        continue;
      }
    }
    due.push_back(delivery);
    prepare_transmission(now, due.back());
  }
  publish_timeout();
  return due;
}

// A client chooses its hint, so only an address that a role report has validated is sent to.
std::optional<Address> TakeoverNotifier::select_destination(const Delivery& delivery,
                                                            Random& random) const {
  const auto lock = state_.lock_for_reading();
  const SupernodePool& pool = state_.get_pool();
  if (delivery.supernode) {
    return pool.is_reporting(*delivery.supernode) ? delivery.supernode : std::nullopt;
  }
  // Another supernode would repeat the lookup that this one has taken.
  if (delivery.check_count > 0 && delivery.transmission_count == 0 &&
      pool.is_reporting(delivery.destination)) {
    return delivery.destination;
  }
  return select_address(pool.sample_supernodes(random), random);
}

// It reaches the directory, and may be attached to supernodes that do not.
std::optional<Address> TakeoverNotifier::select_partner(Random& random) const {
  const auto lock = state_.lock_for_reading();
  return select_address(state_.get_pool().sample_partners(random, UserId{}), random);
}

std::size_t TakeoverNotifier::send_due_notices(TimePoint now, Transport& transport,
                                               Random& random) {
  if (now < timeout_.load()) {
    return 0;
  }
  std::size_t sent_count = 0;
  // The deliveries of one takeover follow each other, and in a large pool most have no other.
  const TakeoverNotice* signed_notice = nullptr;
  Bytes notice;
  for (const Delivery& delivery : collect_due_deliveries(now)) {
    const auto destination = select_destination(delivery, random);
    const auto partner = delivery.uses_partner ? select_partner(random) : std::nullopt;
    if (!destination && !partner) {
      continue;
    }
    if (signed_notice == nullptr || signed_notice->recipient != delivery.notice.recipient ||
        signed_notice->sessions != delivery.notice.sessions) {
      signed_notice = &delivery.notice;
      notice = sign_notice(delivery.notice);
    }
    const auto send_notice = [&](const Address& address, std::uint64_t nonce) {
      transport.send({address},
                     encode_notice_datagram({nonce, delivery.lookup_mask, notice}).get_view());
      ++sent_count;
    };
    if (destination && !delivery.supernode) {
      const std::scoped_lock lock(mutex_);
      if (const auto match = deliveries_.find(delivery.nonce); match != deliveries_.end()) {
        match->second.destination = *destination;
      }
    }
    if (destination) {
      send_notice(*destination, delivery.nonce);
    }
    if (partner) {
      send_notice(*partner, 0);  // It may have no supernode, so its acknowledgement ends nothing.
    }
  }
  return sent_count;
}

void TakeoverNotifier::publish_timeout() {
  TimePoint timeout = schedule_.empty() ? no_deadline : schedule_.begin()->first;
  if (!old_takeovers_.empty()) {
    timeout = std::min(timeout, old_takeover_time_);
  }
  for (const auto& [index, sender] : other_senders_) {
    if (!sender.takeovers.empty()) {
      timeout = std::min(timeout, sender.last_batch_time + sender_timeout);
    }
  }
  timeout_ = timeout;
}

}  // namespace cedarline::directory
