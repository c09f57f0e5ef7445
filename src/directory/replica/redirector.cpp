#include "directory/replica/redirector.hpp"

#include "directory/core/epoch_floor.hpp"
#include "directory/recovery/lag_detector.hpp"
#include "directory/replica/recovery_report.hpp"
#include "protocol/directory/network_request.hpp"
#include "protocol/directory/tunnel.hpp"

namespace cedarline::directory {
namespace {

constexpr Duration refresh_interval = 100ms;

/// Whether the log runs a history that release 0.2 has started since the signed one. That release
/// signs nothing, so its `restore` after a downgrade leaves every replica fenced.
bool has_downgrade_history(const recovery::ReplicaStatus& own) {
  const auto signed_history = network::parse_history(as_byte_view(own.signed_history()));
  const std::uint32_t number = own.member().generation().history_number();
  return own.member().has_leader() && signed_history && signed_history->get_version() < number &&
         number < first_history_number && own.member().generation().signed_history().empty();
}

}  // namespace

void Redirector::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  refresh_view(now);
  if (const auto nonce = parse_status_request(datagram)) {
    transport_.send(source,
                    append_status_tag(crypto::get_sodium_suite(), service_.keys.load()->root_secret,
                                      encode_status_reply(*nonce, status_)));
    return;
  }
  if (service_.history_fence->try_handle_request(now, source, datagram, transport_)) {
    return;
  }
  if (const auto request = parse_network_datagram(DatagramType::network_request, datagram)) {
    const wire::Writer reply = encode_network_datagram(
        DatagramType::network_reply, {request->nonce, service_.keys.load()->signed_network});
    if (reply.size() <= datagram.size()) {
      transport_.send(source, reply.get_view());
    }
    return;
  }
  const auto tunnelled = parse_tunnelled_datagram(datagram, TunnelDirection::to_replica);
  // Every request is larger than a redirect, so a forged source gains no amplification.
  if (const auto request = parse_request(tunnelled ? tunnelled->datagram : datagram);
      request && !targets_.empty()) {
    wire::Writer redirect;
    if (tunnelled) {
      write_tunnel_prefix(redirect, TunnelDirection::to_client, tunnelled->route);
    }
    write_redirect(redirect, request->header.nonce, targets_[redirect_count_++ % targets_.size()]);
    transport_.send(source, redirect.get_view());
  }
}

bool Redirector::has_recovery_advice_for(TimePoint now, ByteView datagram) {
  if (!parse_status_request(datagram)) {
    return false;
  }
  refresh_view(now);
  return status_.recovery_advice.has_value();
}

void Redirector::refresh_view(TimePoint now) {
  if (now < next_refresh_time_) {
    return;
  }
  next_refresh_time_ = now + refresh_interval;
  const recovery::ClusterView view = state_.get_view();
  const auto keys = service_.keys.load();
  status_ = {.replica_index = view.own_index,
             .revision = view.get_own_status().store().position().revision(),
             .recovery_advice = find_recovery_advice(view),
             .network_id = view.network_id,
             .network_serial = keys->network_serial,
             .is_network_file_damaged = keys->is_network_file_damaged};
  status_.witnesses = service_.report.load().status.witnesses;
  if (has_downgrade_history(view.get_own_status())) {
    const overlay::History history =
        recovery::get_log_history(view.get_own_status().member().generation());
    status_.history_number = history.number;
    status_.resize_count = history.resize_count;
    status_.replica_count = history.replica_count;
  }
  targets_.clear();
  for (const std::uint32_t index : recovery::list_active_voters(view)) {
    if (index != view.own_index && !view.statuses[index]->is_fenced() &&
        recovery::is_up_to_date(view.statuses[index]->store())) {
      targets_.push_back(static_cast<std::uint8_t>(index));
    }
  }
}

}  // namespace cedarline::directory
