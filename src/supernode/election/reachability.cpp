#include "supernode/election/reachability.hpp"

#include <absl/algorithm/container.h>

#include "link/link_table.hpp"
#include "link/uplink_scheduler.hpp"
#include "protocol/directory/evidence.hpp"
#include "supernode/election/reachability.pb.h"
#include "supernode/pool/timeout.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::supernode {
namespace {

constexpr std::size_t padding_size = reachability::DialBackRequest::PADDING_SIZE;
constexpr std::size_t dialers_max = 4;
constexpr std::size_t intermediaries_max = 2;
/// An unproven peer is unreachable after this many dial-backs have not arrived, and a proven one
/// after this many rounds with none, so dialers that disagree or die change nothing.
constexpr std::uint8_t silent_count_max = 4;
/// The directory names up to 8 peers. With fewer than this, hardly a stranger will try this one.
constexpr std::size_t sufficient_partner_count = 7;
constexpr std::uint8_t untestable_round_count = 2;
/// In probe timeouts. A request may need a handshake, and a round has two in a row.
constexpr int request_timeout_count = 4;
constexpr int round_timeout_count = 6;
constexpr Duration request_timeout_min = 1500ms;
constexpr Duration round_timeout_min = 2s;
constexpr Duration recheck_interval = 10min;
constexpr Duration unreachable_recheck_interval = 20min;
/// Retries back off from 1 s to about 17 min.
constexpr Duration retry_delay_min = 1s;
constexpr int retry_exponent_max = 10;
/// The directory lists a partner for 90 s after its report. A peer that lacks partners so stays
/// listed, and the next newcomer is tested with it.
constexpr int unpartnered_retry_exponent_max = 5;
/// After this long, the directory no longer lists a partner that had stopped before a round.
constexpr Duration partner_expiry_delay = 92s;
constexpr Rate assistance_rate{.units_per_second = 50, .burst_units = 200};

}  // namespace

Reachability::Reachability(overlay::Context& context)
    : context_(context), port_(context.links, link::Channel::reachability, *this) {
  set_reachable(false);
}

Reachability::~Reachability() {
  if (context_.uplink != nullptr) {
    context_.uplink->set_send_observer({});
  }
}

// A reachable peer may serve, and then sends far too much for a record of each datagram.
void Reachability::set_reachable(bool is_reachable) {
  is_reachable_ = is_reachable;
  is_unreachable_ = false;
  silent_count_ = 0;
  witness_.reset();
  directory_nonce_ = 0;
  if (context_.uplink == nullptr) {
    return;
  }
  context_.uplink->set_send_observer({});
  if (!is_reachable) {
    context_.uplink->set_send_observer(
        [this](TimePoint now, const Endpoint& destination, ByteView datagram) {
          contact_log_.add_sent_datagram(now, destination, datagram);
        });
  }
}

bool Reachability::is_untestable() const {
  return !is_reachable_ && !is_unreachable_ &&
         ((lacks_partners_ && !contact_log_.has_unknown_contacts()) ||
          (has_few_partners_ &&
           (lacks_partners_ || undelivered_round_count_ >= untestable_round_count)));
}

void Reachability::reset_verdict(TimePoint now, bool is_reachable) {
  dial_backs_.clear();
  set_reachable(is_reachable);
  lacks_partners_ = false;
  retry_count_ = undelivered_round_count_ = 0;
  next_round_time_ = now;
}

void Reachability::set_unreachable(TimePoint now) {
  set_reachable(false);
  is_unreachable_ = true;
  retry_count_ = 0;
  next_round_time_ = now + context_.random.draw_duration(unreachable_recheck_interval / 2,
                                                         unreachable_recheck_interval * 3 / 2);
}

bool Reachability::is_contacted(const Address& peer) const {
  return contact_log_.contains_address(peer) || context_.links.has_link_to(peer);
}

void Reachability::start_round(TimePoint now, const Partners& partners) {
  // Supernodes come first in both lists, because they are likely to accept a link.
  std::vector<Address> dialers;
  std::vector<Address> intermediaries;
  for (std::vector<Address> group : {partners.supernodes, partners.others}) {
    std::shuffle(group.begin(), group.end(), context_.random);
    for (const Address& partner : group) {
      auto& list = is_contacted(partner) || absl::c_linear_search(partners.contacted, partner)
                       ? intermediaries
                       : dialers;
      if (!absl::c_linear_search(list, partner)) {
        list.push_back(partner);
      }
    }
  }
  // After a round without result, the intermediaries that are already contacted may be the cause.
  if (undelivered_round_count_ > 0 && dialers.size() > 1) {
    intermediaries.resize(std::min(intermediaries.size(), intermediaries_max - 1));
    intermediaries.push_back(dialers.back());
    dialers.pop_back();
  }
  while (intermediaries.size() < intermediaries_max &&
         dialers.size() > (intermediaries.empty() ? 1 : dialers_max)) {
    // One more supernode does not reduce the dialers, while enough others remain.
    const bool takes_supernode = intermediaries.empty() && partners.supernodes.size() > dialers_max;
    const auto next = takes_supernode ? dialers.begin() : std::prev(dialers.end());
    intermediaries.push_back(*next);
    dialers.erase(next);
  }
  lacks_partners_ = dialers.empty() || intermediaries.empty();
  has_few_partners_ = partners.others.size() < sufficient_partner_count;
  if (undelivered_round_count_ == 0) {
    partner_expiry_time_ = now + partner_expiry_delay;
  }
  awaits_partner_expiry_ =
      partners.supernodes.empty() && !has_few_partners_ && now < partner_expiry_time_;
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
  contact_log_.add_contact(now, intermediary);
  reachability::DialBackRequest request;
  request.set_nonce(dial_backs_.back().nonce);
  request.set_sender(own_address_.to_integer());
  request.set_dialer(dialer.to_integer());
  request.mutable_padding()->resize(padding_size);
  port_.send_request(now, port_.connect(now, intermediary), link::Channel::reachability,
                     wire::serialize_message(request),
                     compute_timeout(context_, request_timeout_count, request_timeout_min), {});
}

void Reachability::handle_message(TimePoint now, const link::Message& message) {
  auto request = wire::parse_message<reachability::DialBackRequest>(message.payload);
  if (request && request->is_dialed()) {
    const auto dial_back = std::ranges::find(dial_backs_, request->nonce(), &DialBack::nonce);
    if (dial_back != dial_backs_.end()) {
      dial_back->is_dialed = true;
    }
    return;
  }
  if (!request || !message.request || !message.session ||
      !(request->has_dialer() || request->has_target()) ||
      (request->has_dialer() && request->padding().size() < padding_size)) {
    ++context_.drops.malformed;
    return;
  }
  handle_inbound_request(message, wire::to_address(request->sender()));
  // Over TCP, the source is not the address on which the tested peer listens.
  if ((request->has_dialer() && message.source.protocol != Protocol::udp) ||
      !assistance_limiter_.try_consume(now, assistance_rate)) {
    return;
  }
  port_.send_response(now, *message.request, {});
  if (request->has_dialer()) {
    forward_request(now, message, *request);
    return;
  }
  const Address target = wire::to_address(request->target());
  contact_log_.add_contact(now, target);
  context_.transport.send({target}, directory::encode_reachability_datagram(
                                        {directory::ReachabilityType::dial_back, request->nonce()})
                                        .get_view());
}

void Reachability::forward_request(TimePoint now, const link::Message& message,
                                   const reachability::DialBackRequest& request) {
  const Address dialer = wire::to_address(request.dialer());
  contact_log_.add_contact(now, dialer);
  reachability::DialBackRequest forwarded;
  forwarded.set_nonce(request.nonce());
  forwarded.set_sender(own_address_.to_integer());
  forwarded.set_target(message.source.address.to_integer());
  port_.send_request(now, port_.connect(now, dialer), link::Channel::reachability,
                     wire::serialize_message(forwarded),
                     compute_timeout(context_, request_timeout_count, request_timeout_min),
                     [this, link = message.link, nonce = request.nonce()](
                         TimePoint now, std::optional<ByteView> response) {
                       if (response) {
                         reachability::DialBackRequest report;
                         report.set_nonce(nonce);
                         report.set_is_dialed(true);
                         port_.send_message(now, link, link::Channel::reachability,
                                            wire::serialize_message(report));
                       }
                     });
}

// A symmetric NAT shows the sender with another port than the one that this peer may have
// contacted. Without one, other peers at the same IP do not matter.
void Reachability::handle_inbound_request(const link::Message& message,
                                          const Address& listed_address) {
  // A verdict is about the public address, without which this peer must not serve.
  if (own_address_ == Address{}) {
    return;
  }
  const Address& sender = message.source.address;
  if (!is_reachable_ && !is_unreachable_ && message.source.protocol == Protocol::udp &&
      (sender == listed_address || !contact_log_.contains_ip(sender.ip)) && !is_contacted(sender)) {
    add_witness(sender);
  }
}

void Reachability::add_witness(const Address& stranger) {
  silent_count_ = 0;
  if (is_reachable_) {
    return;
  }
  if (witness_ && witness_ != stranger) {
    set_reachable(true);
  } else {
    witness_ = stranger;
  }
}

std::uint64_t Reachability::get_directory_nonce() const {
  return is_reachable_ || is_unreachable_ ? 0 : directory_nonce_;
}

void Reachability::handle_dial_back(const Endpoint& source, std::uint64_t nonce) {
  if (source.protocol == Protocol::tcp_accepted && nonce != 0 && nonce == get_directory_nonce()) {
    set_reachable(true);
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
  if (is_contacted(dial_back->dialer)) {
    return;
  }
  dial_back->has_arrived = true;
  add_witness(dial_back->dialer);
  if (dial_backs_.size() == 1) {
    set_reachable(true);  // The network has no second stranger.
  }
}

void Reachability::handle_tick(TimePoint now) {
  contact_log_.erase_expired_contacts(now);
  if (!dial_backs_.empty() && now >= round_deadline_) {
    finish_round(now);
  }
}

void Reachability::finish_round(TimePoint now) {
  const bool has_arrival = absl::c_any_of(dial_backs_, std::mem_fn(&DialBack::has_arrived));
  const auto silent_count = std::ranges::count_if(dial_backs_, [this](const DialBack& dial_back) {
    return dial_back.is_dialed && !is_contacted(dial_back.dialer);
  });
  dial_backs_.clear();
  const bool is_delivered = has_arrival || silent_count > 0;
  undelivered_round_count_ =
      is_delivered ? 0 : std::min<int>(undelivered_round_count_ + 1, untestable_round_count);
  if (!is_delivered && directory_nonce_ == 0) {
    directory_nonce_ = context_.random();
  }
  if (is_delivered && !has_arrival) {
    silent_count_ += is_reachable_ ? 1 : silent_count;
  }
  if (!has_arrival && (is_unreachable_ || silent_count_ >= silent_count_max)) {
    set_unreachable(now);
    return;
  }
  const bool is_settled = is_reachable_ && (has_arrival || lacks_partners_);
  const Duration delay = is_settled ? recheck_interval : retry_delay_min * (1 << retry_count_);
  const int exponent_max =
      lacks_partners_ && has_few_partners_ ? unpartnered_retry_exponent_max : retry_exponent_max;
  retry_count_ = is_settled ? 0 : std::min(retry_count_ + 1, exponent_max);
  next_round_time_ = now + context_.random.draw_duration(delay / 2, delay * 3 / 2);
  // This advances at most one round in a series of undelivered ones.
  if (awaits_partner_expiry_ && !is_delivered && !is_reachable_) {
    next_round_time_ = std::min(next_round_time_, partner_expiry_time_);
  }
}

}  // namespace cedarline::supernode
