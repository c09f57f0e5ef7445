#include "peer/call/rendezvous.hpp"

#include <tuple>

namespace cedarline::peer {
namespace {

/// The ends normally meet at a spare within this time.
constexpr Duration search_delay = 700ms;
/// The rounds send 8 kbit/s while no target answers, and at most 25. A slow uplink
/// gets a quarter of that.
constexpr Duration round_interval = 250ms;
constexpr std::size_t targets_per_round_max = 4;
/// For a call whose other end has most likely gone.
constexpr Duration slow_round_interval = 2s;
constexpr Duration fast_search_duration = 10s;
/// The other end can reserve at a serving supernode at any moment.
constexpr Duration answered_target_interval = 500ms;
constexpr Duration silent_target_interval = 2s;
constexpr std::size_t targets_max = 48;

enum class TokenUse : std::uint8_t { callee_reservation, caller_reservation, probe };

call::Token derive_token(PathSet& paths, const Address& supernode, TokenUse use) {
  wire::Writer input;
  return call::Token{crypto::compute_short_tag(paths.find_path(PathId::router)->secret,
                                               input.write(supernode, use).get_view())};
}

/// No reservation has it, so every serving supernode answers.
call::Token derive_probe_token(PathSet& paths, const Address& supernode) {
  return derive_token(paths, supernode, TokenUse::probe);
}

}  // namespace

call::Token derive_rendezvous_token(PathSet& paths, const Address& supernode,
                                    bool is_owner_caller) {
  return derive_token(
      paths, supernode,
      is_owner_caller ? TokenUse::caller_reservation : TokenUse::callee_reservation);
}

TimePoint RendezvousSearch::Target::get_due_time() const {
  return send_time + (has_answered ? answered_target_interval : silent_target_interval);
}

// Only this peer's own knowledge names a target, so the other end cannot aim the search.
void RendezvousSearch::update_targets() {
  std::vector<Address> addresses = context_.attachments.sample_supernodes(targets_max);
  std::ranges::copy(context_.attachments.get_attachments(), std::back_inserter(addresses));
  for (const Address& address : addresses) {
    if (std::ranges::find(targets_, address, &Target::address) != targets_.end()) {
      continue;
    }
    if (targets_.size() == targets_max) {
      targets_.erase(std::ranges::min_element(targets_, {}, &Target::has_answered));
    }
    targets_.push_back({address});
  }
}

void RendezvousSearch::update_search(Schedule& schedule, bool is_isolated, bool has_slow_uplink) {
  if (!is_isolated) {
    isolation_time_ = no_deadline;
    targets_.clear();
    return;
  }
  const TimePoint now = schedule.now;
  isolation_time_ = std::min(isolation_time_, now);
  const Duration interval =
      now > isolation_time_ + fast_search_duration ? slow_round_interval : round_interval;
  if (!schedule.is_due(std::max(isolation_time_ + search_delay, round_time_ + interval))) {
    return;
  }
  round_time_ = now;
  schedule.add_deadline(now + interval);
  update_targets();
  if (now >= isolation_time_ + 2 * search_delay &&
      std::ranges::none_of(targets_, &Target::has_answered)) {
    context_.attachments.report_missing_relay(now);
    // A queue has lengthened the timeouts by which dead attachments are otherwise noticed.
    if (paths_.is_paced(now)) {
      for (const Address& address : context_.attachments.get_attachments()) {
        context_.attachments.report_unresponsive(now, address);
      }
    }
  }
  const std::size_t count_max = has_slow_uplink ? 1 : targets_per_round_max;
  for (std::size_t count = 0; count < std::min(count_max, targets_.size()); ++count) {
    // Targets that serve get only every second turn ahead of the rest, because the other end may
    // have reserved at any. Among new ones, the newest is the most likely to serve.
    const bool prefers_answered = sent_count_ % 2 == 0;
    Target& target =
        *std::ranges::min_element(targets_.rbegin(), targets_.rend(), {}, [&](const Target& entry) {
          return std::tuple(entry.get_due_time() > now, entry.has_answered != prefers_answered,
                            entry.get_due_time());
        });
    if (target.get_due_time() > now) {
      break;
    }
    target.send_time = now;
    ++sent_count_;
    // Most targets are dead, and states for all of them would fill a slow uplink.
    const Bytes payload = target.has_answered ? sender_.encode_routed_state(now, false)
                                              : Bytes(call::packet_size_min);
    const call::RelayDatagram datagram{
        .type = call::RelayType::rendezvous,
        .token = target.has_answered
                     ? derive_rendezvous_token(paths_, target.address, !paths_.is_caller())
                     : derive_probe_token(paths_, target.address),
        .payload = payload};
    context_.send_to_supernode(now, link::ServerKind::relay,
                               {target.address, context_.peer.links.get_preferred_protocol()},
                               call::encode_datagram(datagram).get_view(), {});
  }
}

bool RendezvousSearch::handle_notice(const Endpoint& source, const call::MediaDatagram& notice) {
  const auto target = std::ranges::find(targets_, source.address, &Target::address);
  if (target == targets_.end() ||
      (notice.token != derive_probe_token(paths_, source.address) &&
       notice.token != derive_rendezvous_token(paths_, source.address, !paths_.is_caller()))) {
    return false;
  }
  if (!std::exchange(target->has_answered, true)) {
    target->send_time = never;
  }
  return true;
}

}  // namespace cedarline::peer
