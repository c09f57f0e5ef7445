#include "harness/swarm/message_codec.hpp"

#include "harness/swarm/host_message.pb.h"

namespace cedarline::harness {
namespace {

using namespace host_message;
using proto::Envelope;

struct BodyEncoder {
  void operator()(const ProbeRequest& body) const {
    Envelope::ProbeRequest& request = *envelope.mutable_probe_request();
    request.set_target(body.target);
    request.set_probe_number(body.probe_number);
    request.set_is_orphan_probe(body.purpose == CallPurpose::orphan_probe);
    request.set_hop_count(body.hop_count);
  }
  void operator()(const ProbeSucceeded& body) const {
    envelope.set_succeeded_probe_number(body.probe_number);
  }
  void operator()(const StopSubscription&) const { envelope.set_stop_subscription(true); }
  void operator()(const StopNotice&) const { envelope.set_stop_notice(true); }
  void operator()(const VictimQuery& body) const {
    envelope.set_queried_event_index(body.event_index);
  }
  void operator()(const VictimReply& body) const {
    envelope.mutable_victim_reply()->set_event_index(body.event_index);
    envelope.mutable_victim_reply()->set_is_victim(body.is_victim);
  }
  void operator()(const RelayCharge& body) const {
    envelope.mutable_relay_charge()->set_duration_ms(body.duration_ms);
    envelope.mutable_relay_charge()->set_low_rate_direction_count(body.low_rate_direction_count);
  }
  void operator()(const PresenceQuery&) const { envelope.set_presence_query(true); }
  void operator()(const PresenceReply& body) const {
    Envelope::PresenceReply& reply = *envelope.mutable_presence_reply();
    if (body.presence) {
      reply.set_presence(to_underlying(*body.presence));
    }
  }

  Envelope& envelope;
};

std::optional<HostMessage::Body> accept_if(bool is_valid, const HostMessage::Body& body) {
  return is_valid ? std::optional(body) : std::nullopt;
}

std::optional<HostMessage::Body> decode_body(const Workload& workload, const Envelope& envelope) {
  const std::size_t event_count = workload.scenario.events.size();
  switch (envelope.body_case()) {
    case Envelope::kProbeRequest: {
      const Envelope::ProbeRequest& request = envelope.probe_request();
      const CallPurpose purpose =
          request.is_orphan_probe() ? CallPurpose::orphan_probe : CallPurpose::start_probe;
      return accept_if(request.target() < workload.population.get_host_count(),
                       ProbeRequest{request.target(), request.probe_number(), purpose,
                                    static_cast<std::uint8_t>(request.hop_count())});
    }
    case Envelope::kSucceededProbeNumber:
      return ProbeSucceeded{envelope.succeeded_probe_number()};
    case Envelope::kStopSubscription:
      return StopSubscription{};
    case Envelope::kStopNotice:
      return StopNotice{};
    case Envelope::kQueriedEventIndex:
      return accept_if(envelope.queried_event_index() < event_count,
                       VictimQuery{envelope.queried_event_index()});
    case Envelope::kVictimReply: {
      const Envelope::VictimReply& reply = envelope.victim_reply();
      return accept_if(reply.event_index() < event_count,
                       VictimReply{reply.event_index(), reply.is_victim()});
    }
    case Envelope::kRelayCharge:
      return RelayCharge{envelope.relay_charge().duration_ms(),
                         envelope.relay_charge().low_rate_direction_count()};
    case Envelope::kPresenceQuery:
      return PresenceQuery{};
    case Envelope::kPresenceReply: {
      const Envelope::PresenceReply& reply = envelope.presence_reply();
      return accept_if(reply.presence() < enum_names<Presence>.size(),
                       reply.has_presence() ? PresenceReply{static_cast<Presence>(reply.presence())}
                                            : PresenceReply{});
    }
    case Envelope::BODY_NOT_SET:
      break;
  }
  return std::nullopt;
}

}  // namespace

std::string encode_host_message(std::uint64_t run_id, const AddressedMessage& addressed) {
  Envelope envelope;
  envelope.set_run_id(run_id);
  envelope.set_sender(addressed.message.sender);
  envelope.set_receiver(addressed.receiver);
  std::visit(BodyEncoder{envelope}, addressed.message.body);
  return envelope.SerializeAsString();
}

std::optional<AddressedMessage> decode_host_message(std::uint64_t run_id, const Workload& workload,
                                                    ByteView datagram) {
  Envelope envelope;
  if (!envelope.ParseFromArray(datagram.data(), static_cast<int>(datagram.size())) ||
      envelope.run_id() != run_id ||
      std::max(envelope.sender(), envelope.receiver()) >= workload.population.get_host_count()) {
    return std::nullopt;
  }
  const std::optional<HostMessage::Body> body = decode_body(workload, envelope);
  if (!body) {
    return std::nullopt;
  }
  return AddressedMessage{envelope.receiver(), {envelope.sender(), *body}};
}

}  // namespace cedarline::harness
