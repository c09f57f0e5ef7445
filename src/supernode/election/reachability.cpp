#include "supernode/election/reachability.hpp"

#include <absl/algorithm/container.h>

#include "link/link_table.hpp"
#include "supernode/election/reachability.pb.h"
#include "supernode/pool/timeout.hpp"
#include "wire/datagram.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

/// The only datagram of the family: the header and the nonce.
constexpr std::uint8_t dial_back_type = 0;
constexpr std::size_t padding_size = reachability::DialBackRequest::PADDING_SIZE;
constexpr std::size_t dialers_max = 4;
constexpr std::size_t intermediaries_max = 2;
/// Gaining the verdict takes two dial-backs in one round, and losing it four rounds with none, so
/// dialers that disagree or die change nothing.
constexpr std::size_t confirming_arrival_count = 2;
constexpr std::uint8_t silent_rounds_max = 4;
/// In probe timeouts. A request may need a handshake, and a round has two in a row.
constexpr int request_timeout_count = 4;
constexpr int round_timeout_count = 6;
constexpr Duration request_timeout_min = 1500ms;
constexpr Duration round_timeout_min = 2s;
constexpr Duration recheck_interval = 10min;
/// Retries back off from 1 s to about 17 min.
constexpr Duration retry_delay_min = 1s;
constexpr int retry_exponent_max = 10;
/// RFC 4787 requires a NAT to keep an idle UDP mapping for 2 min, and recommends 5 min.
constexpr Duration contact_lifetime = 5min;
constexpr Rate assistance_rate{.units_per_second = 50, .burst_units = 200};

}  // namespace

Reachability::Reachability(overlay::Context& context)
    : context_(context), port_(context.links, link::Channel::reachability, *this) {}

bool Reachability::is_unreachable() const { return silent_round_count_ >= silent_rounds_max; }

void Reachability::record_contact(TimePoint now, const Address& peer) {
  contact_times_[peer] = now;
}

void Reachability::reset_verdict(TimePoint now, bool is_reachable) {
  dial_backs_.clear();
  is_reachable_ = is_reachable;
  lacks_partners_ = false;
  retry_count_ = silent_round_count_ = 0;
  next_round_time_ = now;
}

void Reachability::start_round(TimePoint now, std::vector<Address> partners,
                               std::span<const Address> contacted) {
  std::ranges::sort(partners);
  partners.erase(std::unique(partners.begin(), partners.end()), partners.end());
  std::shuffle(partners.begin(), partners.end(), context_.random);
  std::vector<Address> dialers;
  std::vector<Address> intermediaries;
  for (const Address& partner : partners) {
    const bool is_contacted = contact_times_.contains(partner) ||
                              context_.links.has_link_to(partner) ||
                              absl::c_linear_search(contacted, partner);
    (is_contacted ? intermediaries : dialers).push_back(partner);
  }
  while (intermediaries.size() < intermediaries_max &&
         dialers.size() > (intermediaries.empty() ? 1 : dialers_max)) {
    intermediaries.push_back(dialers.back());
    dialers.pop_back();
  }
  lacks_partners_ = dialers.empty() || intermediaries.empty();
  is_round_delivered_ = false;
  round_deadline_ = now + compute_timeout(context_, round_timeout_count, round_timeout_min);
  if (lacks_partners_) {
    finish_round(now);
    return;
  }
  intermediaries.resize(std::min(intermediaries.size(), intermediaries_max));
  for (std::size_t index = 0; index < std::min(dialers.size(), dialers_max); ++index) {
    request_dial_back(now, intermediaries[index % intermediaries.size()], dialers[index]);
  }
}

void Reachability::request_dial_back(TimePoint now, const Address& intermediary,
                                     const Address& dialer) {
  dial_backs_.push_back({dialer, context_.random()});
  record_contact(now, intermediary);
  reachability::DialBackRequest request;
  request.set_nonce(dial_backs_.back().nonce);
  request.set_dialer(dialer.to_integer());
  request.mutable_padding()->resize(padding_size);
  port_.send_request(now, port_.connect(now, intermediary), link::Channel::reachability,
                     wire::serialize_message(request),
                     compute_timeout(context_, request_timeout_count, request_timeout_min),
                     [this](TimePoint, std::optional<ByteView> response) {
                       is_round_delivered_ |= response.has_value();
                     });
}

void Reachability::handle_message(TimePoint now, const link::Message& message) {
  auto request = wire::parse_message<reachability::DialBackRequest>(message.payload);
  if (!request || !message.request || !message.session ||
      request->hop_case() == reachability::DialBackRequest::HOP_NOT_SET ||
      (request->has_dialer() && request->padding().size() < padding_size)) {
    ++context_.drops.malformed;
    return;
  }
  // Over TCP, the source is not the address on which the tested peer listens.
  if ((request->has_dialer() && message.source.protocol != Protocol::udp) ||
      !assistance_limiter_.try_consume(now, assistance_rate)) {
    return;
  }
  port_.send_response(now, *message.request, {});
  const Address next_hop =
      wire::to_address(request->has_target() ? request->target() : request->dialer());
  record_contact(now, next_hop);
  if (request->has_target()) {
    wire::Writer dial_back;
    wire::write_header(dial_back, wire::Family::reachability, dial_back_type);
    context_.transport.send({next_hop}, dial_back.write(request->nonce()).get_view());
    return;
  }
  reachability::DialBackRequest forwarded;
  forwarded.set_nonce(request->nonce());
  forwarded.set_target(message.source.address.to_integer());
  port_.send_request(now, port_.connect(now, next_hop), link::Channel::reachability,
                     wire::serialize_message(forwarded),
                     compute_timeout(context_, request_timeout_count, request_timeout_min), {});
}

void Reachability::handle_datagram(const Endpoint& source, ByteView datagram) {
  wire::Reader reader(datagram);
  reader.read_bytes(wire::header_size - sizeof(dial_back_type));
  const auto type = reader.read<std::uint8_t>();
  const auto nonce = reader.read<std::uint64_t>();
  if (!reader.is_complete() || type != dial_back_type) {
    ++context_.drops.malformed;
    return;
  }
  const auto dial_back = std::ranges::find(dial_backs_, nonce, &DialBack::nonce);
  // The intermediary knows the nonce too, and a NAT admits its datagrams.
  if (dial_back == dial_backs_.end() || source != Endpoint{dial_back->dialer}) {
    ++context_.drops.unauthenticated;
    return;
  }
  // Another component, or a dial-back of this one, may have contacted the dialer since the round
  // began.
  dial_back->has_arrived |=
      !contact_times_.contains(dial_back->dialer) && !context_.links.has_link_to(dial_back->dialer);
  if (count_arrivals() >= get_required_arrival_count()) {
    is_reachable_ = true;
    silent_round_count_ = 0;
  }
}

void Reachability::handle_tick(TimePoint now) {
  absl::erase_if(contact_times_,
                 [&](const auto& contact) { return now - contact.second > contact_lifetime; });
  if (!dial_backs_.empty() && now >= round_deadline_) {
    finish_round(now);
  }
}

std::size_t Reachability::count_arrivals() const {
  return std::ranges::count_if(dial_backs_, &DialBack::has_arrived);
}

std::size_t Reachability::get_required_arrival_count() const {
  return std::min(confirming_arrival_count, dial_backs_.size());
}

void Reachability::finish_round(TimePoint now) {
  const bool has_arrival = count_arrivals() > 0;
  dial_backs_.clear();
  if (has_arrival) {
    silent_round_count_ = 0;
  } else if (is_round_delivered_ && !is_unreachable()) {
    ++silent_round_count_;
  }
  is_reachable_ = is_reachable_ && !is_unreachable();
  const bool is_settled = is_reachable_ && (has_arrival || lacks_partners_);
  const Duration delay = is_settled ? recheck_interval : retry_delay_min * (1 << retry_count_);
  retry_count_ = is_settled ? 0 : std::min(retry_count_ + 1, retry_exponent_max);
  next_round_time_ = now + context_.random.draw_duration(delay / 2, delay * 3 / 2);
}

}  // namespace cedarline::supernode
