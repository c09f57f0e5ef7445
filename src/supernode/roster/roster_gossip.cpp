#include "supernode/roster/roster_gossip.hpp"

#include "protocol/witness/publication.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

using witness::proto::GossipRequest;

constexpr Duration request_timeout = 3s;
/// Queries that bring no new roster. Enough for the pages of a full map.
constexpr int idle_queries_max = 48;
/// In bytes. One requester, which fetches a roster in each round trip, takes about a third.
constexpr Rate response_rate{.units_per_second = 20'000, .burst_units = 200'000};

constexpr Duration fetch_retransmit_interval = 500ms;
constexpr int fetch_attempts_max = 10;
constexpr Duration refetch_interval = 20s;

}  // namespace

RosterGossip::RosterGossip(overlay::Context& context, RosterCache& cache,
                           PartnerSampler sample_partner)
    : context_(context),
      cache_(cache),
      sample_partner_(std::move(sample_partner)),
      port_(context.links, link::Channel::roster_gossip, *this) {}

void RosterGossip::handle_message(TimePoint now, const link::Message& message) {
  const auto request = wire::parse_message<GossipRequest>(message.payload);
  const auto response = request && message.request ? build_response(*request) : std::nullopt;
  if (!response) {
    ++context_.drops.malformed;
  } else if (response_limiter_.try_consume(now, response_rate, message.source.address.ip,
                                           static_cast<double>(response->size()))) {
    port_.send_response(now, *message.request, *response);
  }
}

std::optional<Bytes> RosterGossip::build_response(const GossipRequest& request) {
  if (request.has_roster_query()) {
    const auto reply = cache_.get_rosters().answer_query(as_byte_view(request.roster_query()));
    return reply ? std::optional(to_bytes(reply->get_view())) : std::nullopt;
  }
  if (request.has_known_changes()) {
    return cache_.encode_missing_changes(as_byte_view(request.known_changes()));
  }
  if (request.has_address_change()) {
    wire::Reader reader(as_byte_view(request.address_change()));
    const auto change = witness::read_address_change(reader);
    if (!change) {
      return std::nullopt;
    }
    cache_.add_change(*change);
    return Bytes();
  }
  witness::proto::Summary summary;
  summary.set_roster_digest(cache_.get_rosters().get_digest());
  summary.set_change_digest(cache_.compute_change_digest());
  return wire::serialize_message(summary);
}

void RosterGossip::send_request(TimePoint now, const Address& partner, const GossipRequest& request,
                                std::function<void(TimePoint, ByteView)> handle_response) {
  port_.send_request(now, port_.connect(now, partner), link::Channel::roster_gossip,
                     wire::serialize_message(request), request_timeout,
                     [handle_response = std::move(handle_response)](
                         TimePoint now, std::optional<ByteView> response) {
                       if (response) {
                         handle_response(now, *response);
                       }
                     });
}

void RosterGossip::exchange_summaries(TimePoint now, Duration interval) {
  if (now < exchange_time_ + interval) {
    return;
  }
  if (const auto partner = sample_partner_(now)) {
    exchange_time_ = now;
    send_request(now, *partner, {}, std::bind_front(&RosterGossip::handle_summary, this, *partner));
  }
}

void RosterGossip::handle_summary(const Address& partner, TimePoint now, ByteView response) {
  const auto summary = wire::parse_message<witness::proto::Summary>(response);
  if (!summary) {
    ++context_.drops.malformed;
    return;
  }
  if (summary->roster_digest() != 0 &&
      summary->roster_digest() != cache_.get_rosters().get_digest()) {
    query_partner(now, partner, {}, 0);
  }
  if (summary->change_digest() != 0 && summary->change_digest() != cache_.compute_change_digest()) {
    GossipRequest request;
    request.set_known_changes(std::string(as_string_view(cache_.encode_change_fingerprints())));
    send_request(now, partner, request, [this](TimePoint /*now*/, ByteView changes) {
      wire::Reader reader(changes);
      while (const auto change = witness::read_address_change(reader)) {
        cache_.add_change(*change);
      }
    });
  }
}

void RosterGossip::query_partner(TimePoint now, const Address& partner, UserId first_user,
                                 int idle_count) {
  GossipRequest request;
  request.set_roster_query(
      std::string(as_string_view(cache_.get_rosters().encode_query(0, first_user).get_view())));
  send_request(now, partner, request, [=, this](TimePoint now, ByteView response) {
    const auto reply = witness::parse_roster_reply(response);
    const bool is_added = reply && reply->roster && cache_.add_roster(*reply->roster);
    if (reply && reply->next_user > first_user && idle_count < idle_queries_max) {
      query_partner(now, partner, *reply->next_user, is_added ? idle_count : idle_count + 1);
    }
  });
}

void RosterGossip::announce_change(TimePoint now, const witness::AddressChange& change) {
  GossipRequest request;
  request.set_address_change(
      std::string(as_string_view(witness::encode_address_change(change).get_view())));
  if (const auto partner = sample_partner_(now)) {
    send_request(now, *partner, request, [](TimePoint /*now*/, ByteView /*response*/) {});
  }
}

void RosterGossip::handle_directory_digest(TimePoint now, std::uint64_t digest,
                                           std::uint32_t supernode_count) {
  if (digest == 0 || digest == cache_.get_rosters().get_digest()) {
    fetch_.reset();
  } else if (!fetch_ && (digest != fetched_digest_ || now >= refetch_time_)) {
    const Duration delay_max = witness::compute_fetch_window(supernode_count);
    fetch_ = {digest, now + context_.random.draw_duration({}, delay_max), context_.random()};
  }
}

void RosterGossip::query_directory(TimePoint now) {
  if (!fetch_ || now < fetch_->send_time) {
    return;
  }
  if (++fetch_->attempt_count > fetch_attempts_max) {
    fetch_.reset();
    return;
  }
  fetch_->send_time = now + fetch_retransmit_interval;
  const std::vector<Address>& replicas = context_.config.network.replicas;
  const Address& replica = replicas.at(context_.random.draw_below(replicas.size()));
  if (replica.ip != 0) {
    context_.transport.send_in_class(
        {replica}, cache_.get_rosters().encode_query(fetch_->nonce, fetch_->next_user).get_view(),
        TrafficClass::attachment);
  }
}

void RosterGossip::handle_directory_reply(TimePoint now, ByteView datagram) {
  const auto reply = witness::parse_roster_reply(datagram);
  if (!reply) {
    ++context_.drops.malformed;
    return;
  }
  if (!fetch_ || reply->nonce != fetch_->nonce) {
    return;
  }
  if (reply->roster) {
    cache_.add_roster(*reply->roster);
  }
  if (reply->next_user > fetch_->next_user) {
    fetch_ = {fetch_->digest, now, context_.random(), *reply->next_user};
    query_directory(now);
  } else {
    fetched_digest_ = fetch_->digest;
    refetch_time_ = now + refetch_interval;
    fetch_.reset();
  }
}

}  // namespace cedarline::supernode
