#include "client/metrics_page.hpp"

#include "base/enum_names.hpp"
#include "base/ids.hpp"
#include "link/oversized_payloads.hpp"
#include "monitoring/metric_list.hpp"

namespace cedarline::client {
namespace {

using overlay::Activity;

void add_activities(monitoring::MetricList& list, const ActivityCounts& counts) {
  const auto add_family = [&](const char* name, const char* help, const char* label,
                              std::initializer_list<std::pair<const char*, Activity>> values) {
    for (const auto& [value, activity] : values) {
      list.add_counter(name, help, counts.at(to_underlying(activity)));
      list.add_label(label, value);
    }
  };
  add_family("attach_requests", "Attach requests while serving.", "result",
             {{"accepted", Activity::attach_accepted}, {"refused", Activity::attach_refused}});
  add_family("detached_clients", "Attachments that have ended.", "reason",
             {{"moved", Activity::client_moved},
              {"signed_out", Activity::client_signed_out},
              {"timed_out", Activity::client_timed_out},
              {"superseded", Activity::client_superseded}});
  add_family(
      "relay_requests", "Requests for a relay reservation.", "result",
      {{"granted", Activity::reservation_granted}, {"refused", Activity::reservation_refused}});
  add_family("witness_permits", "Signed answers to requests for a ring permit.", "result",
             {{"granted", Activity::permit_granted}, {"refused", Activity::permit_refused}});
  add_family(
      "witness_confirmations", "Signed answers to requests to confirm a session.", "result",
      {{"granted", Activity::confirmation_granted}, {"refused", Activity::confirmation_refused}});
  list.add_counter("witness_dropped_requests", "Requests beyond the witness's rate limit.",
                   counts.at(to_underlying(Activity::witness_request_dropped)));
}

}  // namespace

std::string format_metrics(const MetricsSnapshot& snapshot) {
  const Status& status = snapshot.status;
  const overlay::ServiceMetrics& service = snapshot.service;
  monitoring::MetricList list("cedarline_peer_");
  list.add_gauge("signed_in", "1 if the peer has a session.", status.is_signed_in);
  list.add_gauge("callable", "1 if a supernode of this peer answers.", status.is_callable);
  for (const std::string_view role : enum_names<Role>) {
    list.add_gauge("role", "1 for the current role.", role == to_string(status.role));
    list.add_label("role", role);
  }
  list.add_gauge("primary_clients", "Clients whose primary supernode this is.",
                 status.primary_client_count);
  list.add_gauge("standby_clients", "Clients whose standby supernode this is.",
                 service.attached_client_count - status.primary_client_count);
  list.add_gauge("capacity", "The configured limit of primary clients.", snapshot.capacity);
  list.add_gauge("free_slots", "Further primary clients that the supernode would accept.",
                 service.free_slot_count);
  list.add_gauge("known_supernodes", "Supernodes that this peer knows to serve.",
                 service.known_supernode_count);
  list.add_gauge("relay_reservations", "Relay reservations, standbys included.",
                 service.reservation_count);
  list.add_gauge("relayed_calls", "Calls in progress on this relay.", service.relayed_call_count);
  list.add_gauge("uplink_bytes_per_second", "The estimate of the uplink that the role may use.",
                 status.uplink_kbps * 1000.0 / 8);
  list.add_gauge("socket_queue_delay_seconds", "How long datagrams wait before they are read.",
                 to_seconds(service.socket_queue_delay));
  list.add_gauge("witness", "1 if the peer is a member of a roster.", service.is_witness);
  add_activities(list, snapshot.activity_counts);
  list.add_counter("sent_bytes", "Bytes that an eligible peer has sent, with IP headers.",
                   service.sent_byte_count);
  list.add_counter("relayed_bytes", "The part of the sent bytes that is relayed audio.",
                   service.relayed_byte_count);
  list.add_counter("sent_datagrams", "Datagrams passed to the transport.",
                   snapshot.transport.sent_datagram_count);
  list.add_counter("received_datagrams", "Datagrams received.",
                   snapshot.transport.received_datagram_count);
  for (const auto& [reason, count] : {std::pair("malformed", status.malformed_datagram_count),
                                      {"unauthenticated", status.unauthenticated_datagram_count},
                                      {"uplink_full", service.shed_datagram_count},
                                      {"oversized", link::oversized_payload_count.load()},
                                      {"send_failed", snapshot.transport.dropped_send_count}}) {
    list.add_counter("dropped_datagrams", "Datagrams dropped on arrival or departure.", count);
    list.add_label("reason", reason);
  }
  return list.format_text();
}

}  // namespace cedarline::client
