#include "peer/session/password_proofs.hpp"

#include "peer/session/errors.hpp"

namespace cedarline::peer {

void derive_password_proof(const overlay::Context& context, const std::string& user_name,
                           const std::string& password, std::uint64_t network_salt,
                           overlay::PasswordHasher::Callback callback) {
  directory::PasswordInput input =
      directory::prepare_password(context.suite, user_name, password, network_salt);
  context.password_hasher.hash_password(std::move(input.password), input.salt,
                                        context.config.network.password_cost, std::move(callback));
}

void derive_proof_by_deadline(const overlay::Context& context, TimerQueue& timers,
                              const std::string& user_name, const std::string& password,
                              std::uint64_t network_salt, TimePoint deadline,
                              overlay::Callback<crypto::Key> callback) {
  const auto finish = [deadline,
                       pending = std::make_shared<decltype(callback)>(std::move(callback))](
                          TimePoint now, const Result<crypto::Key>& proof) {
    if (const auto first = std::exchange(*pending, nullptr)) {
      first(now, now < deadline ? proof : make_hashing_timeout_error());
    }
  };
  timers.schedule_callback(deadline,
                           [finish](TimePoint now) { finish(now, make_hashing_timeout_error()); });
  derive_password_proof(context, user_name, password, network_salt, finish);
}

std::optional<directory::PasswordProof> PasswordProofs::request_proof(std::uint64_t network_salt) {
  const auto [entry, is_new] = proofs_.try_emplace(network_salt);
  if (is_new) {
    derive_password_proof(context_, user_name_, password_, network_salt,
                          [weak_self = weak_from_this(), network_salt](
                              TimePoint now, const Result<crypto::Key>& proof) {
                            if (const auto self = weak_self.lock()) {
                              if (proof) {
                                self->proofs_[network_salt] = *proof;
                              } else {
                                self->proofs_.erase(network_salt);
                                self->failure_ = proof.error();
                              }
                              self->handle_proof_(now);
                            }
                          });
  }
  return entry->second;
}

bool PasswordProofs::try_add_proofs(std::uint64_t account_salt,
                                    directory::proto::PasswordSignIn& request) {
  if (token_proof_) {
    request.set_proof(token_proof_->data(), token_proof_->size());
    return true;
  }
  const std::uint64_t network_salt = context_.config.network.password_salt;
  const auto proof = request_proof(account_salt);
  const auto new_proof = request_proof(network_salt);
  if (!proof || !new_proof) {
    return false;
  }
  request.set_proof(proof->data(), proof->size());
  if (network_salt != account_salt) {
    request.set_new_proof(new_proof->data(), new_proof->size());
    request.set_new_salt(network_salt);
  }
  return true;
}

}  // namespace cedarline::peer
