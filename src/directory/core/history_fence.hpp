// Keeps a replica from serving data that an operator's command has abandoned or outgrown.
//
// Invariants (models/signed_history.pml):
// - A replica serves only while its log has the newest signed history that it has verified.
// - It serves no request that names a higher version than that history's.
// So a client that holds a signed history is served only by a log that has it. The fence changes
// neither the log nor the store.
#pragma once

#include <atomic>
#include <mutex>

#include "base/node.hpp"
#include "base/rate_limiter.hpp"
#include "overlay/config.hpp"

namespace cedarline::directory {

/// Thread-safe.
class HistoryFence {
 public:
  explicit HistoryFence(const crypto::Suite& suite) : suite_(suite) {}

  /// Returns the version under which requests are served, or nothing if none may be. It takes no
  /// lock.
  std::optional<std::uint32_t> get_serving_version() const {
    const std::int64_t version = serving_version_;
    return version >= 0 ? std::optional<std::uint32_t>(version) : std::nullopt;
  }
  /// Its version is 0 until one has been verified.
  overlay::History get_signed_history() const;
  overlay::History get_log_history() const;
  /// Whether the log lacks the signed history.
  bool is_log_outdated() const;

  /// Forgets a signed history that does not verify under `key`. All zeros stand for the key of a
  /// damaged network file: add_history then checks no signature, and clients can add nothing.
  void set_signing_key(const crypto::PublicKey& key);
  /// Adopts `signed_form` if it verifies and is newer. It is from a file or another replica.
  void add_history(ByteView signed_form);
  /// With `is_suspended`, the replica serves nothing, whatever the histories are.
  void set_log_history(const overlay::History& history, bool is_suspended);

  /// Returns false unless `datagram` is a history_request, tunnelled or not.
  bool try_handle_request(TimePoint now, const Endpoint& source, ByteView datagram,
                          Transport& transport);

 private:
  bool is_newer(ByteView signed_form) const;
  bool lacks_signed_history() const;
  void adopt_history(ByteView signed_form);
  void update_serving_version();

  const crypto::Suite& suite_;
  mutable std::mutex mutex_;
  crypto::PublicKey signing_key_{};
  overlay::History signed_history_;
  overlay::History log_history_;
  bool is_suspended_ = false;
  RateLimiter verification_limiter_;
  std::atomic<std::int64_t> serving_version_ = 0;
};

}  // namespace cedarline::directory
