#include "supernode/pool/pool_gossip.hpp"

#include <cmath>

#include "supernode/pool/pool_gossip.pb.h"
#include "supernode/pool/quota.hpp"
#include "supernode/pool/timeout.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

constexpr int exchange_entries_max = 24;
/// Stands for the transit time, so that an entry cannot stay fresh by circulating.
constexpr Duration hop_age = 100ms;
/// These bound what one false entry adds to a mean, and one false response to a promotion.
constexpr double slot_load_max = 8;
constexpr std::uint32_t uplink_kbps_max = 16'000;
constexpr double target_count_max = 200;
constexpr double waiting_load_max = 200;
constexpr Duration candidate_interval_max = 30s;
/// With a third of the view listed, one of these is listed in 96% of the draws.
constexpr std::size_t partner_draw_count = 8;
/// An honest introducer passes on a few that are new, or cut off from the directory.
constexpr int unknown_address_count_max = 3;
/// About 1 Mbit/s. Only the first supernodes of a cold start are asked this often.
constexpr Rate response_rate{.units_per_second = 200, .burst_units = 200};

std::uint32_t to_permille(double value) {
  return static_cast<std::uint32_t>(std::lround(std::clamp(value, 0.0, waiting_load_max) * 1000));
}

double from_permille(std::uint32_t permille, double value_max) {
  return std::min(permille / 1000.0, value_max);
}

void encode_load(const PoolLoad& load, pool::Load& message) {
  message.set_slot_permille(to_permille(load.slot_load));
  message.set_uplink_permille(to_permille(load.uplink_utilization));
  message.set_has_primary_slot(load.has_primary_slot);
  message.set_reserve_permille(to_permille(load.shortage_slot_load - 1));
  message.set_uplink_kbps(std::min(load.uplink_kbps, uplink_kbps_max));
  message.set_target_count(static_cast<std::uint32_t>(std::lround(load.target_count)));
}

PoolLoad decode_load(const pool::Load& message) {
  return {from_permille(message.slot_permille(), slot_load_max),
          from_permille(message.uplink_permille(), 1),
          message.has_primary_slot(),
          std::clamp(message.uplink_kbps(), 1U, uplink_kbps_max),
          std::clamp<double>(message.target_count(), 1, target_count_max),
          1 + from_permille(message.reserve_permille(), slot_load_max)};
}

Candidacy decode_candidacy(const pool::Exchange& request) {
  if (request.is_cold_standby()) {
    return Candidacy::cold_standby;
  }
  return request.is_candidate() ? Candidacy::qualified : Candidacy::unqualified;
}

}  // namespace

PoolGossip::PoolGossip(overlay::Context& context, AnswerHandler handle_answer,
                       ObservationHandler handle_observation)
    : context_(context),
      port_(context.links, link::Channel::pool_gossip, *this),
      handle_answer_(std::move(handle_answer)),
      handle_observation_(std::move(handle_observation)) {}

void PoolGossip::discard_entries_before(TimePoint time) {
  update_time_min_ = time;
  view_.erase_entries([&](const PoolView::Entry& entry) { return entry.update_time < time; });
}

void PoolGossip::set_own_load(const std::optional<PoolLoad>& load, double waiting_load) {
  own_load_ = load;
  waiting_load_ = waiting_load;
  if (own_load_) {
    const SupernodeConfig limits = get_current_limits(context_);
    own_load_->shortage_slot_load = compute_shortage_count(limits) / compute_target_count(limits);
  } else {
    candidate_request_time_.reset();
  }
}

void PoolGossip::erase_expired_entries(TimePoint now) {
  view_.erase_expired_entries(now);
  filter_.erase_expired_entries(now);
}

void PoolGossip::suspect_supernode(TimePoint now, const Address& supernode) {
  if (view_.contains_address(supernode)) {
    view_.merge_entry({supernode, now, std::nullopt});
  }
}

std::vector<Address> PoolGossip::sample_partner(TimePoint now) const {
  std::vector<Address> addresses = view_.sample_addresses(
      context_.random, filter_.checks_introducers(now) ? partner_draw_count : 1);
  std::ranges::stable_partition(
      addresses, [&](const Address& address) { return filter_.admit_introducer(now, address); });
  addresses.resize(std::min<std::size_t>(addresses.size(), 1));
  return addresses;
}

std::vector<Address> PoolGossip::select_listing_queries(TimePoint now) const {
  std::vector<Address> queries;
  for (const PoolView::Entry& entry : view_.get_entries()) {
    if (entry.load && filter_.needs_listing(now, entry.address)) {
      queries.push_back(entry.address);
    }
  }
  std::ranges::copy(filter_.list_stale_evictions(now), std::back_inserter(queries));
  queries.resize(std::min(queries.size(), directory::listing_queries_max));
  return queries;
}

void PoolGossip::add_listings(TimePoint now, std::span<const Address> queries,
                              std::span<const directory::Listing> listings) {
  absl::btree_map<Address, int> unknown_counts;
  for (std::size_t index = 0; index < std::min(queries.size(), listings.size()); ++index) {
    filter_.set_listing(now, queries[index], listings[index]);
    const auto entry =
        std::ranges::find(view_.get_entries(), queries[index], &PoolView::Entry::address);
    if (listings[index] == directory::Listing::unknown && entry != view_.get_entries().end() &&
        entry->introducer != Address{} &&
        ++unknown_counts[entry->introducer] > unknown_address_count_max) {
      filter_.distrust_introducer(now, entry->introducer);
    }
  }
  view_.erase_entries([&](const PoolView::Entry& entry) {
    return filter_.is_disproved(entry.address, entry.introducer);
  });
}

void PoolGossip::start_exchange(TimePoint now, const Address& partner, Candidacy candidacy) {
  if (partner == own_address_) {
    return;
  }
  pool::Exchange request = own_load_ ? build_exchange(now) : pool::Exchange{};
  request.set_is_candidate(candidacy >= Candidacy::qualified);
  request.set_is_cold_standby(candidacy == Candidacy::cold_standby);
  request.set_is_directory_silent(is_directory_silent_);
  const Duration exchange_timeout = compute_timeout(context_, 5, 3s);
  port_.send_request(now, port_.connect(now, partner), link::Channel::pool_gossip,
                     wire::serialize_message(request), exchange_timeout,
                     [this, partner](TimePoint now, std::optional<ByteView> payload) {
                       handle_response(now, partner, payload);
                     });
}

void PoolGossip::handle_response(TimePoint now, const Address& partner,
                                 std::optional<ByteView> payload) {
  const auto response = payload ? wire::parse_message<pool::Exchange>(*payload) : std::nullopt;
  if (!response) {
    context_.drops.malformed += payload ? 1 : 0;
    ++unanswered_count_;
    suspect_supernode(now, partner);
    return;
  }
  unanswered_count_ = 0;
  merge_entries(now, partner, *response);
  merge_sender(now, partner, *response);
  handle_answer_(now, {partner,
                       wire::to_address(response->observed_address()),
                       {response->supernode_count(), response->candidate_count()}});
  if (response->has_load() && !filter_.is_evicted(partner)) {
    const std::uint32_t waiting_permille =
        is_recovering_from_stall_ ? 0 : response->waiting_permille();
    handle_observation_(
        now, {compute_mean_load(), from_permille(waiting_permille, waiting_load_max),
              std::min<Duration>(response->candidate_interval_us() * 1us, candidate_interval_max)});
  }
}

void PoolGossip::handle_message(TimePoint now, const link::Message& message) {
  const auto request = wire::parse_message<pool::Exchange>(message.payload);
  if (!request || !message.request) {
    ++context_.drops.malformed;
    return;
  }
  merge_request(now, message, *request);
  if (request->has_load()) {
    unanswered_count_ =
        0;  // Congestion delays the answers, but the overlay still reaches this peer.
  }
  if (!response_limiter_.try_consume(now, response_rate)) {
    return;
  }
  pool::Exchange response = build_exchange(now);
  response.set_waiting_permille(is_recovering_from_stall_ ? 0 : to_permille(waiting_load_));
  if (own_load_ && request->is_candidate()) {
    const Duration interval = now - std::exchange(candidate_request_time_, now).value_or(now);
    response.set_candidate_interval_us(std::min(interval, candidate_interval_max) / 1us);
  }
  if (request->is_directory_silent() && message.source.protocol == Protocol::udp) {
    response.set_observed_address(message.source.address.to_integer());
    response.set_supernode_count(counts_.supernode_count);
    response.set_candidate_count(counts_.candidate_count);
  }
  port_.send_response(now, *message.request, wire::serialize_message(response));
}

pool::Exchange PoolGossip::build_exchange(TimePoint now) const {
  pool::Exchange exchange;
  if (own_load_) {
    encode_load(*own_load_, *exchange.mutable_load());
  }
  for (const PoolView::Entry& entry : view_.get_entries()) {
    const Duration age = now - entry.update_time;
    if (entry.load && age <= PoolView::entry_lifetime &&
        exchange.entries_size() < exchange_entries_max) {
      pool::Entry& message = *exchange.add_entries();
      message.set_address(entry.address.to_integer());
      message.set_age_ms(age / 1ms);
      encode_load(*entry.load, *message.mutable_load());
    }
  }
  return exchange;
}

void PoolGossip::merge_request(TimePoint now, const link::Message& message,
                               const pool::Exchange& request) {
  // Over TCP, the source is not the address on which the sender listens.
  const Address& sender = message.source.address;
  if (message.source.protocol != Protocol::udp || !message.session) {
    return;
  }
  if (request.has_load()) {
    const GossipFilter::Verdict verdict = filter_.admit_request(now, message.session->user, sender);
    if (verdict == GossipFilter::Verdict::nothing) {
      return;
    }
    if (verdict == GossipFilter::Verdict::all_entries) {
      merge_entries(now, sender, request);
    }
  } else if (own_load_) {
    candidates_.add_candidate(now, message.session->user, sender, decode_candidacy(request));
  }
  merge_sender(now, sender, request);
}

void PoolGossip::merge_sender(TimePoint now, const Address& sender,
                              const pool::Exchange& exchange) {
  if (exchange.has_load() && sender != own_address_ && !filter_.is_evicted(sender)) {
    filter_.confirm_address(now, sender);
    view_.merge_entry({sender, now, decode_load(exchange.load())});
  } else {
    suspect_supernode(now, sender);
  }
}

void PoolGossip::merge_entries(TimePoint now, const Address& sender,
                               const pool::Exchange& exchange) {
  if (!filter_.admit_introducer(now, sender)) {
    return;
  }
  for (int index = 0; index < std::min(exchange.entries_size(), exchange_entries_max); ++index) {
    const pool::Entry& entry = exchange.entries(index);
    const Address address = wire::to_address(entry.address());
    const TimePoint update_time = now - hop_age - entry.age_ms() * 1ms;
    if (address != own_address_ && update_time >= update_time_min_ &&
        filter_.admit_address(address)) {
      view_.merge_entry({address, update_time, decode_load(entry.load()), sender});
    }
  }
  view_.erase_expired_entries(now);
}

}  // namespace cedarline::supernode
