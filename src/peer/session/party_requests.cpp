// The requests of a Session that name the other end of a call.
#include "peer/session/session.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

void Session::add_party_proof(const std::shared_ptr<overlay::PartyProof>& proof) {
  party_proofs_.erase_if([](const auto& other) { return other.expired(); });
  party_proofs_.get_mutable().push_back(proof);
}

void Session::send_party_request(TimePoint now, const link::SessionId& party,
                                 proto::SessionRequest request, TimePoint deadline,
                                 DirectoryResponseCallback callback, const RequestPaths& paths) {
  std::shared_ptr<overlay::PartyProof> proof;
  for (const auto& entry : *party_proofs_) {
    if (auto other = entry.lock();
        other && other->session.user == party.user &&
        (party.epoch == Epoch{} || other->session.epoch == party.epoch)) {
      proof = std::move(other);
    }
  }
  if (proof && proof->is_required) {
    *request.mutable_party_proof()->mutable_signal() = as_string_view(proof->signal);
    if (proof->invite_key) {
      *request.mutable_party_proof()->mutable_invite_key() = as_string_view(*proof->invite_key);
    }
  } else if (proof) {
    callback = [=, this, deliver = std::move(callback)](TimePoint time,
                                                        const Result<proto::Response>& result) {
      if (result && result->accepts_party_proof() &&
          Epoch{result->epoch()} <= proof->session.epoch) {
        proof->is_required = true;
        send_party_request(time, party, request, deadline, deliver, paths);
      } else {
        deliver(time, result);
      }
    };
  }
  send_request(now, std::move(request), deadline, std::move(callback), paths);
}

}  // namespace cedarline::peer
