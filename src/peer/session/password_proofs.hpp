#pragma once

#include <functional>
#include <map>
#include <memory>

#include "peer/session/timer_queue.hpp"
#include "protocol/directory/messages.pb.h"
#include "protocol/directory/password.hpp"

namespace cedarline::peer {

void derive_password_proof(const overlay::Context& context, const std::string& user_name,
                           const std::string& password, std::uint64_t network_salt,
                           overlay::PasswordHasher::Callback callback);

/// Fails with `unavailable` if the hash is not ready by `deadline`.
void derive_proof_by_deadline(const overlay::Context& context, TimerQueue& timers,
                              const std::string& user_name, const std::string& password,
                              std::uint64_t network_salt, TimePoint deadline,
                              overlay::Callback<crypto::Key> callback);

/// The proofs of one password sign-in. Destroying it discards the hashes in progress.
class PasswordProofs : public std::enable_shared_from_this<PasswordProofs> {
 public:
  /// `handle_proof` is called after each hash.
  PasswordProofs(const overlay::Context& context, const Command& command,
                 std::function<void(TimePoint now)> handle_proof)
      : context_(context),
        user_name_(command.user),
        password_(command.password),
        handle_proof_(std::move(handle_proof)) {}

  /// For a sign-in with a token, whose use has registered `proof`. Nothing is hashed.
  void set_token_proof(const directory::PasswordProof& proof) { token_proof_ = proof; }

  /// Returns the proof if it is ready. The first call for a salt starts the hash.
  std::optional<directory::PasswordProof> request_proof(std::uint64_t network_salt);

  /// Adds the proof with `account_salt`, and the one that migrates the account if the network's
  /// salt is another. Returns false until they are ready.
  bool try_add_proofs(std::uint64_t account_salt, directory::proto::PasswordSignIn& request);

  /// Returns the error of a hash that has failed since the last call. The next request repeats it.
  std::optional<Error> take_failure() { return std::exchange(failure_, std::nullopt); }

 private:
  const overlay::Context& context_;
  std::string user_name_;
  std::string password_;
  std::function<void(TimePoint now)> handle_proof_;
  std::map<std::uint64_t, std::optional<directory::PasswordProof>> proofs_;
  std::optional<directory::PasswordProof> token_proof_;
  std::optional<Error> failure_;
};

}  // namespace cedarline::peer
