#include "supernode/service.hpp"

#include "base/prefetch.hpp"
#include "protocol/call/handshake.hpp"
#include "supernode/index/presence_index.hpp"
#include "supernode/relay/call_router.hpp"
#include "supernode/relay/relay.hpp"

namespace cedarline::supernode {
namespace {

bool is_invite(ByteView signal) {
  return signal.size() > call::signal_prefix_size &&
         signal[call::signal_prefix_size] == to_underlying(call::SignalType::invite);
}

}  // namespace

struct Service::Components {
  Components(overlay::Context& context, overlay::SupernodeHost& host)
      : observer(context.observer),
        relay(context, host),
        call_router(context, host, relay,
                    [this](UserId user) { return presence_index.find_unlisted_attachments(user); }),
        presence_index(context, host) {}

  overlay::Observer& observer;
  Relay relay;
  CallRouter call_router;
  PresenceIndex presence_index;
  std::array<overlay::SupernodeComponent*, 3> by_priority{&relay, &call_router, &presence_index};
};

Service::Service(overlay::Context& context, link::Port& attachment_port, PoolGossip& gossip,
                 const AttachmentHost::Parameters& parameters)
    : host_(context, attachment_port, gossip, *this, parameters),
      components_(std::make_unique<Components>(context, host_)) {}

Service::~Service() = default;

void Service::start_draining(TimePoint now) {
  host_.start_draining();
  for (auto* component : components_->by_priority) {
    component->handle_drain_started(now);
  }
}

void Service::set_pool_utilization(double utilization) {
  components_->relay.set_pool_utilization(utilization);
}

void Service::read_metrics(TimePoint now, overlay::ServiceMetrics& metrics) {
  metrics.attached_client_count = host_.get_clients().get_client_count();
  metrics.free_slot_count = host_.get_free_slot_count();
  metrics.socket_queue_delay = host_.get_queue_delay_meter().get_delay(now);
  metrics.reservation_count = components_->relay.get_reservation_count();
  metrics.relayed_call_count = components_->relay.get_call_count();
}

void Service::set_pool_exhausted(bool is_exhausted) {
  components_->relay.set_pool_exhausted(is_exhausted);
}

void Service::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  if (!CallRouter::is_signal(datagram)) {
    components_->relay.handle_datagram(now, source, datagram);
  } else if (source.protocol != Protocol::udp ||
             host_.get_queue_delay_meter().try_admit_signal(now, is_invite(datagram))) {
    components_->call_router.handle_datagram(now, source, datagram);
  }
}

bool Service::try_handle_proxied_reply(TimePoint now, const Endpoint& source, ByteView datagram) {
  return components_->relay.try_handle_proxied_reply(now, source, datagram);
}

void Service::handle_change(TimePoint now, overlay::Change change) {
  for (auto* component : components_->by_priority) {
    component->handle_change(now, change);
  }
}

void Service::handle_session_seen(TimePoint now, const overlay::SeenSession& session) {
  for (auto* component : components_->by_priority) {
    component->handle_session_seen(now, session);
  }
  host_.detach_superseded(now, session);
}

std::vector<link::SessionId> Service::select_session_queries() {
  return components_->presence_index.select_session_queries();
}

void Service::handle_session_answer(TimePoint now, const std::string& signed_notice) {
  components_->presence_index.handle_session_answer(now, signed_notice);
}

void Service::prefetch_state(int depth, std::optional<UserId> sender, PrefetchBatch& batch) const {
  if (depth == 0) {
    batch.add_object(components_.get());
  }
  if (sender) {
    host_.prefetch_client(depth - 1, *sender, batch);
  }
}

void Service::handle_timeout(TimePoint now) {
  host_.send_heartbeats(now);
  for (auto* component : components_->by_priority) {
    if (component->poll_timeout() <= now) {
      component->handle_timeout(now);
    }
  }
}

TimePoint Service::poll_timeout() const {
  TimePoint deadline = host_.get_heartbeat_time();
  for (const auto* component : components_->by_priority) {
    deadline = std::min(deadline, component->poll_timeout());
  }
  return deadline;
}

bool Service::is_ready_to_exit() const {
  return host_.get_clients().get_client_count() == 0 &&
         std::ranges::all_of(components_->by_priority, &overlay::Component::is_ready_to_exit);
}

void Service::handle_client_attached(TimePoint now, const overlay::AttachedClient& client) {
  for (auto* component : components_->by_priority) {
    component->handle_client_attached(now, client);
  }
}

void Service::handle_client_detached(TimePoint now, const overlay::AttachedClient& client,
                                     overlay::DetachReason reason) {
  components_->observer.handle_trace(static_cast<overlay::Activity>(
      to_underlying(overlay::Activity::client_moved) + to_underlying(reason)));
  for (auto* component : components_->by_priority) {
    component->handle_client_detached(now, client, reason);
  }
}

void Service::handle_supernode_suspected(TimePoint now, const Address& supernode) {
  for (auto* component : components_->by_priority) {
    component->handle_supernode_suspected(now, supernode);
  }
}

}  // namespace cedarline::supernode
