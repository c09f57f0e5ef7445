#include "supernode/index/index_node.hpp"

#include "link/uplink_scheduler.hpp"

namespace cedarline::presence {

IndexNode::IndexNode(TimePoint now, overlay::Context& context, overlay::SupernodeHost& host)
    : context(context),
      host(host),
      maintenance_time(now),
      sweep_time(now),
      messenger(context, host.get_public_address(), *this),
      membership(now, context, host, messenger),
      member(context, messenger, membership),
      clients(context, host, messenger, membership) {
  messenger.get_budget().update_rate(now, context.get_uplink_kbps(), 0);
  clients.get_sessions().run_maintenance(now, loading_delay);
}

std::optional<pb::Response> IndexNode::handle_supernode_request(TimePoint now, const Sender& sender,
                                                                const pb::Request& request) {
  switch (request.body_case()) {
    case pb::Request::kUpdates:
      return clients.get_sessions().handle_updates(now, sender.address, request.updates());
    case pb::Request::kCheck:
      clients.get_sessions().handle_check(now, sender.address, request.check());
      return std::nullopt;
    case pb::Request::kNewerTicket:
      clients.handle_newer_ticket(now, sender, request.newer_ticket());
      return pb::Response{};
    case pb::Request::kRevocation:
      if (const auto session =
              member.get_revocations().handle_notice(now, sender, request.revocation())) {
        if (request.revocation().purpose() == pb::Revocation::REFUSAL) {
          host.detach_superseded(now, *session);
        }
        return pb::Response{};
      }
      return std::nullopt;
    case pb::Request::BODY_NOT_SET:
      ++context.drops.malformed;
      return std::nullopt;
    default:
      return member.handle_request(now, sender, request);
  }
}

std::optional<pb::Response> IndexNode::handle_client_request(TimePoint now,
                                                             const link::Message& message,
                                                             const pb::Request& request) {
  // A pool that keeps restarting would otherwise never report a record absent.
  if (request.subscribe().is_overdue()) {
    member.get_anti_entropy().end_cold_start();
  }
  return clients.handle_request(now, message, request);
}

void IndexNode::send_pending(TimePoint now) {
  constexpr Duration cpu_shortage_delay = 20ms;
  UplinkBudget& budget = messenger.get_budget();
  for (bool has_work = true; has_work;) {
    if (messenger.deliver_loopback_request(now)) {
      continue;
    }
    if (context.uplink != nullptr && context.uplink->has_backlog(TrafficClass::presence)) {
      send_time = context.uplink->poll_timeout();
      return;
    }
    if (host.should_defer_presence(now)) {
      send_time = now + cpu_shortage_delay;
      return;
    }
    if (!budget.is_available(now)) {
      send_time = budget.get_refill_time();
      return;
    }
    has_work = send_next(now);
  }
  budget.record_idle(now);
  send_time = no_deadline;
}

bool IndexNode::send_next(TimePoint now) {
  // These are small or few, and keep the rest flowing.
  if (member.get_feed().send_check(now) || clients.get_feed().send_check(now) ||
      clients.get_sessions().send_next(now)) {
    return true;
  }
  // The rest take turns. Broadcasts have two, because lookups and every watcher wait for them, and
  // so have the requests for repairs, which are small.
  constexpr std::uint32_t turn_count = 6;
  for (std::uint32_t count = 0; count < turn_count; ++count) {
    turn = (turn + 1) % turn_count;
    if ((turn <= 1 && member.send_broadcast(now)) ||
        (turn == 2 && member.get_feed().send_updates(now)) ||
        (turn == 3 && clients.get_feed().send_updates(now)) ||
        (turn >= 4 && member.get_anti_entropy().send_repair(now))) {
      return true;
    }
  }
  return false;
}

void IndexNode::run_maintenance(TimePoint now) {
  maintenance_time = round_down_to_maintenance(now + maintenance_interval);
  const bool is_sweep_due = now >= sweep_time;
  UplinkBudget& budget = messenger.get_budget();
  membership.run_maintenance(
      now, std::max(budget.get_delay(), member.get_anti_entropy().get_staleness()));
  member.run_maintenance(now, is_sweep_due);
  clients.run_maintenance(now, is_sweep_due, member.get_anti_entropy().get_staleness());
  if (is_sweep_due) {
    sweep_time = round_down_to_maintenance(now + sweep_interval);
    messenger.erase_full_limiters(now);
    (++sweep_count % 2 == 0 ? member.get_feed() : clients.get_feed()).recompute_digests();
  }
  member.get_feed().release_updates(now);
  clients.get_feed().release_updates(now);
  budget.update_rate(now, context.get_uplink_kbps(),
                     member.estimate_backlog() + clients.get_feed().estimate_backlog() +
                         clients.get_sessions().estimate_backlog(),
                     std::max(member.get_feed().get_wait_duration(now),
                              clients.get_feed().get_wait_duration(now)));
  if (context.uplink != nullptr) {
    context.uplink->set_presence_demand_kbps(budget.get_demand_kbps());
  }
}

void IndexNode::handle_timeout(TimePoint now) {
  clients.get_lookups().handle_timeout(now);
  if (now >= maintenance_time) {
    run_maintenance(now);
  }
  send_pending(now);
}

}  // namespace cedarline::presence
