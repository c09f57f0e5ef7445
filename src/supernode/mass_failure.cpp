// How a candidate prepares for the failure of the pool, notices it, and takes its place.
#include "supernode/mass_failure.hpp"

#include "supernode/pool/quota.hpp"
#include "supernode/pool/timeout.hpp"
#include "supernode/supernode.hpp"

namespace cedarline::supernode {
namespace {

/// A later answer of the directory may only mean that this peer's own network has returned.
constexpr Duration mass_failure_answer_timeout_min = 700ms;
/// From a client's report of its total loss.
constexpr Duration reported_loss_lifetime = 1s;

}  // namespace

bool Supernode::is_cold_standby(TimePoint now) {
  return context_.config.policy.cold_standby && !service_ && may_serve() &&
         reachability_.is_reachable() && election_.is_replacement(now);
}

Candidacy Supernode::evaluate_candidacy(TimePoint now) {
  if (is_cold_standby(now) &&
      cold_clients_.get_client_count() < compute_cold_capacity(get_current_limits(context_))) {
    return Candidacy::cold_standby;
  }
  return !service_ && election_.is_qualified(now) ? Candidacy::qualified : Candidacy::unqualified;
}

void Supernode::register_cold_client(TimePoint now, const link::Message& message) {
  attachment::ColdRegistrationResponse response;
  response.set_is_accepted(
      is_cold_standby(now) &&
      cold_clients_.try_register_client(now, message.session->user, message.link,
                                        compute_cold_capacity(get_current_limits(context_))));
  attachment_port_.send_response(now, *message.request, wire::serialize_message(response));
}

void Supernode::handle_attachments_silent(TimePoint now) {
  if (is_recovering_from_stall(now)) {
    return;
  }
  mass_failure_time_ = now;
  election_.get_replacement_budget().add_mass_failure(now);
  mass_failure_deadline_ = now + compute_timeout(context_, 2, mass_failure_answer_timeout_min);
  // The first response promotes this peer, well before any client has checked its attachments.
  if (is_cold_standby(now)) {
    cold_clients_.activate_clients(now, attachment_port_,
                                   [this](TimePoint time, std::optional<ByteView> response) {
                                     if (response) {
                                       handle_contact(time);
                                     }
                                   });
  }
}

void Supernode::evaluate_mass_failure(TimePoint now) {
  if (now < std::exchange(mass_failure_deadline_, TimePoint::min()) && !service_ && may_serve() &&
      reachability_.is_reachable() &&
      election_.evaluate_mass_failure(now, reporter_.get_sample().candidate_count > 0)) {
    start_serving(now);
  }
}

void Supernode::update_candidate_count() {
  election_.get_replacement_budget().set_candidate_count(
      reporter_.count_candidates(attachments_.list_candidates().size()));
}

// A link may come up long after the process, and the timeouts until then say nothing of the pool.
void Supernode::handle_first_datagram(TimePoint now) {
  if (std::exchange(has_heard_network_, true)) {
    return;
  }
  observation_time_ = now;
  if (!reporter_.has_reported() && reporter_.is_directory_silent(now)) {
    reporter_.expedite_report();
    expedite_tick(now);
  }
}

void Supernode::handle_contact(TimePoint now) {
  handle_first_datagram(now);
  contact_time_ = now;
  evaluate_mass_failure(now);
}

bool Supernode::lacks_sample(TimePoint now) const {
  return reporter_.is_directory_silent(now) ||
         (now < mass_failure_time_ + pool_replacement_duration &&
          !reporter_.has_sample_since(mass_failure_time_));
}

bool Supernode::is_replacing_pool(TimePoint now) const {
  return now < mass_failure_time_ + pool_replacement_duration && lacks_sample(now);
}

bool Supernode::is_bootstrapping_pool(TimePoint now) const {
  return now < mass_failure_time_ + bootstrap_duration;
}

void Supernode::start_replacement(TimePoint now) {
  const bool has_lost_attachments = now < mass_failure_time_ + pool_replacement_duration;
  if (has_lost_attachments || now < probe_time_ + reported_loss_lifetime) {
    cold_clients_.activate_clients(now, attachment_port_, {});
  }
  if (!has_lost_attachments) {
    return;
  }
  gossip_.discard_entries_before(mass_failure_time_ - total_loss_delay_min);
  // If the whole pool has failed, these are the only peers through which its replacements can meet.
  for (const Address& candidate : attachments_.list_candidates()) {
    gossip_.start_exchange(now, candidate, Candidacy::unqualified);
  }
  tick_time_ = now + bootstrap_tick_interval;
}

}  // namespace cedarline::supernode
