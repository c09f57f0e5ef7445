#include "supernode/index/presence_index.hpp"

#include "link/uplink_scheduler.hpp"
#include "supernode/index/client_service.hpp"
#include "supernode/index/fair_scheduler.hpp"
#include "supernode/index/group_replica.hpp"

namespace cedarline::supernode {
namespace {

using presence::garbage_collection_interval;
using presence::pb::Request;
using presence::pb::Response;

std::optional<Response> acknowledge_if(bool is_accepted) {
  return is_accepted ? std::optional(Response{}) : std::nullopt;
}

}  // namespace

struct PresenceIndex::Components final : presence::Messenger::Owner {
  Components(TimePoint now, overlay::Context& context, overlay::SupernodeHost& host)
      : context(context),
        host(host),
        budget(context.config.supernode.uplink_kbps),
        messenger(context, host.get_public_address(), *this, budget),
        membership(now, context, host, messenger),
        replica(now, context, messenger, membership),
        clients(context, host, messenger, membership),
        maintenance_time(now),
        garbage_collection_time(now + garbage_collection_interval) {
    clients.get_sessions().update_groups(now);
  }

  std::optional<Response> handle_supernode_request(TimePoint now, const Address& sender,
                                                   link::LinkId link,
                                                   const Request& request) override {
    if (context.drops_forwarded_traffic && !request.has_ping()) {
      return std::nullopt;
    }
    switch (request.body_case()) {
      case Request::kPing:
        return membership.handle_ping(now, sender, request.ping());
      case Request::kSubscribe:
        return replica.handle_poll(now, link, request.subscribe());
      case Request::kUpdates:
        return clients.get_sessions().handle_updates(now, request.updates());
      case Request::kOffer:
        return replica.handle_offer(now, sender, request);
      case Request::kPublication:
        return acknowledge_if(
            replica.handle_batch(now, sender, as_byte_view(request.publication()), true));
      case Request::kGossip:
        return acknowledge_if(
            replica.handle_batch(now, sender, as_byte_view(request.gossip()), false));
      case Request::kDetachments:
        replica.handle_detachments(now, sender, request.detachments());
        return Response{};
      case Request::kLookup:
        return replica.handle_lookup(now, UserId{request.lookup()});
      case Request::kForgeryAlert:
        replica.handle_forgery_alert(now, sender, UserId{request.forgery_alert()});
        return Response{};
      case Request::kNewerTicket:
        clients.handle_newer_ticket(now, request.newer_ticket());
        return Response{};
      default:
        ++context.drops.malformed;
        return std::nullopt;
    }
  }

  std::optional<Response> handle_client_request(TimePoint now, const link::Message& message,
                                                const Request& request) override {
    return context.drops_forwarded_traffic ? std::nullopt
                                           : clients.handle_request(now, message, request);
  }

  /// Serves the four kinds of bulk traffic, so that each can get a quarter of a scarce budget.
  void send_pending(TimePoint now) override {
    constexpr Duration cpu_shortage_delay = 20ms;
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
        budget.record_backlog(now);
        send_time = budget.get_refill_time();
        return;
      }
      has_work = send_urgent(now) || send_background(now);
    }
    send_time = clients.get_sessions().poll_timeout();
  }

  bool send_urgent(TimePoint now) {
    return scheduler.serve_next([&](std::size_t source_index) {
      const std::uint64_t previous_size = budget.get_charged_size();
      return send_from_source(now, source_index)
                 ? std::optional(budget.get_charged_size() - previous_size)
                 : std::nullopt;
    });
  }

  /// Outside a storm, table transfers use only spare budget, and never raise the rate.
  bool send_background(TimePoint now) {
    budget.record_idle();
    presence::Gossip& gossip = replica.get_gossip();
    return gossip.send_next(now, /*includes_background_transfers=*/true) ||
           gossip.continue_passes(now);
  }

  bool send_from_source(TimePoint now, std::size_t source_index) {
    switch (source_index) {
      case 0:
        return clients.get_sessions().send_next(now);
      case 1:
        if (budget.is_raised()) {
          replica.get_gossip().continue_passes(now);
        }
        return replica.get_gossip().send_next(now, budget.is_raised());
      case 2:
        return replica.get_feed().send_next(now);
      default:
        return clients.send_next(now);
    }
  }

  void handle_timeout(TimePoint now) {
    clients.get_lookups().handle_timeout(now);
    if (now >= maintenance_time) {
      maintenance_time = presence::round_down_to_maintenance(now + presence::maintenance_interval);
      membership.run_maintenance(now);
      budget.update_rate(now, membership.compute_churn_level());
      clients.get_sessions().update_groups(now);
      clients.run_maintenance(now);
      replica.get_gossip().update_neighbors(now);
    }
    if (now >= expiry_time) {
      expiry_time = now + presence::expiry_interval;
      replica.expire_state(now);
    }
    if (now >= garbage_collection_time) {
      garbage_collection_time = now + garbage_collection_interval;
      replica.collect_garbage(now);
      clients.get_feed().collect_garbage(now);
    }
    send_pending(now);
  }

  overlay::Context& context;
  overlay::SupernodeHost& host;
  presence::UplinkBudget budget;
  presence::Messenger messenger;
  presence::Membership membership;
  presence::GroupReplica replica;
  presence::ClientService clients;
  TimePoint maintenance_time;
  TimePoint garbage_collection_time;
  TimePoint expiry_time = TimePoint::min();
  TimePoint send_time = no_deadline;
  presence::FairScheduler<4> scheduler;
};

PresenceIndex::PresenceIndex(overlay::Context& context, overlay::SupernodeHost& host)
    : context_(context), host_(host) {}

PresenceIndex::~PresenceIndex() = default;

void PresenceIndex::handle_change(TimePoint now, overlay::Change change) {
  if (change == overlay::Change::started && !components_) {
    components_ = std::make_unique<Components>(now, context_, host_);
  }
}

void PresenceIndex::handle_client_attached(TimePoint now, const overlay::AttachedClient& client) {
  components_->clients.handle_client_attached(now, client);
}

void PresenceIndex::handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                                           overlay::DetachReason reason) {
  components_->clients.handle_client_detached(now, client.session, reason);
}

void PresenceIndex::handle_supernode_suspected(TimePoint now, const Address& supernode) {
  components_->membership.verify_member(now, supernode);
}

void PresenceIndex::handle_timeout(TimePoint now) { components_->handle_timeout(now); }

TimePoint PresenceIndex::poll_timeout() const {
  if (!components_) {
    return no_deadline;
  }
  return std::min({components_->maintenance_time, components_->send_time,
                   components_->clients.get_lookups().poll_timeout()});
}

void PresenceIndex::prefetch_state(PrefetchBatch& batch) const {
  if (components_) {
    batch.add_bytes(components_.get(), 4 * cache_line_size);
    batch.add_object(&components_->clients.get_lookups());
    batch.add_object(&components_->send_time);
  }
}

void PresenceIndex::prefetch_queues(int depth, PrefetchBatch& batch) const {
  if (depth == 0) {
    batch.add_object(components_.get());
  } else if (components_) {
    components_->replica.get_gossip().prefetch_neighbors(batch);
    components_->clients.get_sessions().prefetch_timers(batch);
  }
}

PresenceIndex::Statistics PresenceIndex::get_statistics() const {
  return {.group_count = std::size_t{1} << components_->membership.get_depth(),
          .supernode_count = components_->membership.get_member_count(),
          .record_count = components_->replica.get_record_count(),
          .poller_count = components_->replica.get_feed().get_stream_count()};
}

}  // namespace cedarline::supernode
