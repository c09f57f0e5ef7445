// The content of the signed-in user's record, and the keys that it was encrypted with.
//
// Invariants (models/presence_keys.pml):
// - A presence is published only under the key that was the latest when the
//   presence was adopted. While the adoption of a key is deferred, so is that of a presence.
// - A watcher is given no key from before its access.
// - While the outcome of a revocation is unknown, the latest key is a local one, which the
// directory
//   cannot give out.
#pragma once

#include <map>
#include <vector>

#include "base/lazy.hpp"
#include "base/random.hpp"
#include "protocol/presence/record.hpp"

namespace cedarline::presence {

/// What the directory reports to a user about that user's own account.
struct OwnAccess {
  std::uint32_t epoch_floor = 0;
  std::uint32_t list_version = 0;
  overlay::PresenceKey key;
};

/// Each new key version makes every watcher read a key, which must complete before the next.
inline constexpr Duration key_adoption_interval_min = 2s;

class OwnRecord {
 public:
  /// Discards all state of the previous session.
  void start_session(const std::optional<OwnAccess>& access);

  /// These three return whether the record has changed.
  bool set_access(TimePoint now, const OwnAccess& access);
  bool set_presence(Presence presence);
  bool handle_timeout(TimePoint now);
  TimePoint poll_timeout() const { return is_deferred() ? next_adoption_time_ : no_deadline; }

  /// Returns the latest that the directory has reported, or nothing before the first.
  const std::optional<OwnAccess>& get_latest_access() const { return latest_access_; }
  /// `tags` are those of the lists at `list_version`.
  void fill_record_body(const crypto::Suite& suite, const Version& version,
                        std::uint32_t list_version, ChangeTags tags, RecordBody& body) const;

  /// The change that set_access has just reported may have given `watcher` access.
  void record_grant(UserId watcher);
  /// The changes that set_access has just reported may have given any watcher access.
  void record_unknown_grants();
  /// For a watcher that has access now. Returns the two earliest keys from `key_version` on that it
  /// may have. The latest key stands for any that is missing.
  std::array<overlay::PresenceKey, 2> select_keys(UserId watcher, std::uint32_t key_version) const;

  /// `proof` is compute_key_proof of the key that the directory has given to `watcher`, whom the
  /// lists lack. If that is the next of the chain, the reply to a grant was lost, and this advances
  /// the key. Returns whether the record has changed.
  bool accept_key_proof(TimePoint now, UserId watcher, std::uint64_t proof);

  /// Replaces the latest key with a random one of the same version, until the directory's next
  /// report. Watchers get it from the owner. Returns whether the record has changed.
  bool draw_local_key(TimePoint now, Random& random);
  /// The same, once for each `watcher` whose grant is unconfirmed, who then gets only the latest
  /// key.
  bool admit_unconfirmed_watcher(TimePoint now, Random& random, UserId watcher);

 private:
  /// Allocated at the first change of the key.
  struct History {
    /// The first adopted key of each version, and the key that preceded them. The oldest is first.
    std::vector<OwnAccess> keys;
    /// The list version from which each recently admitted watcher has access.
    std::map<UserId, std::uint32_t> grant_versions;
  };

  bool is_deferred() const {
    return adopted_access_ && adopted_access_->key.version != latest_access_->key.version;
  }
  bool adopt_latest(TimePoint now);

  std::optional<OwnAccess> latest_access_;
  std::optional<OwnAccess> adopted_access_;
  Presence latest_presence_ = Presence::online;
  Presence adopted_presence_ = Presence::online;
  /// A watcher can derive further keys, so one proof is accepted for each report of the directory.
  bool has_accepted_proof_ = false;
  TimePoint next_adoption_time_ = TimePoint::min();
  Lazy<History> history_;
};

/// Shows that `watcher` holds `key`, and does not reveal it.
std::uint64_t compute_key_proof(const overlay::PresenceKey& key, UserId watcher);

}  // namespace cedarline::presence
