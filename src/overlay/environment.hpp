// What a peer needs from whatever runs it: the client library, the swarm or the simulator.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.hpp"
#include "base/node.hpp"
#include "base/random.hpp"
#include "base/result.hpp"
#include "crypto/suite.hpp"
#include "overlay/trace.hpp"

namespace cedarline::presence {
class RecordPool;
}  // namespace cedarline::presence

namespace cedarline::overlay {

/// Each record starts with its own format version. Only `session` cannot be recomputed.
enum class StateKey : std::uint8_t {
  session,
  contacts,
  presence,
  supernode_cache,
  uptime_history,
  installation,
  network,
  witness,        ///< The witness key, and the changes since witness_table.
  witness_table,  ///< Some megabytes.
  rosters,
  missed_calls,  ///< The reports that the directory has not acknowledged.
  display_names
};
inline constexpr std::size_t state_key_count = to_underlying(StateKey::display_names) + 1;

/// An immutable value that can be encoded as a record.
class EncodableRecord {
 public:
  virtual ~EncodableRecord() = default;
  virtual Bytes encode_record() const = 0;
};

/// Hashes that tell a state directory from its copies.
struct StateIdentity {
  /// Of the machine and the path.
  std::uint64_t location = 0;
  /// Of the machine and the directory's inode, which a copy into the same path changes too.
  std::uint64_t instance = 0;
};

/// The peer's state directory. An empty record equals an absent one. It needs no free space.
class StateStore {
 public:
  /// The error is storage_failure, or unavailable if the process was paused while it waited.
  using CommitCallback = std::function<void(TimePoint now, const Result<>& result)>;

  virtual ~StateStore() = default;
  virtual std::optional<Bytes> load_record(StateKey key) = 0;
  /// The default is for a store that cannot be copied.
  virtual StateIdentity get_identity() const { return {}; }

  /// Replaces the record atomically, and returns false if it could not. StateKey::session and
  /// presence are durable on return; a power loss may leave an older version of the others.
  virtual bool store_record(StateKey key, ByteView record) = 0;

  /// Replaces the record without waiting for the disk. For a change that may be lost.
  virtual void queue_record(StateKey key, ByteView record) { store_record(key, record); }

  /// load_record and store_record for a record that the caller keeps in memory, which a store in
  /// memory need not copy.
  virtual bool store_shared_record(StateKey key,
                                   const std::shared_ptr<const EncodableRecord>& record) {
    return store_record(key, record->encode_record());
  }

  /// Replaces the record durably, without blocking. `callback` is called once, by `deadline`:
  /// from within this call, or as a later input of the peer, if that still exists. It succeeds once
  /// this record, or a later one of `key`, is durable. After an error the record may still be
  /// written, except that of StateKey::presence: that is never written, unless the error is
  /// outcome_unknown.
  virtual void commit_record(TimePoint now, StateKey key, ByteView record, TimePoint /*deadline*/,
                             const CommitCallback& callback) {
    callback(now, to_commit_result(store_record(key, record)));
  }
  virtual void commit_shared_record(TimePoint now, StateKey key,
                                    const std::shared_ptr<const EncodableRecord>& record,
                                    TimePoint /*deadline*/, const CommitCallback& callback) {
    callback(now, to_commit_result(store_shared_record(key, record)));
  }

 protected:
  static Result<> to_commit_result(bool is_stored) {
    return is_stored ? Result<>()
                     : make_error(ErrorCode::storage_failure,
                                  "the record could not be written to the state directory");
  }
};

/// Runs Argon2id off the peer's thread.
class PasswordHasher {
 public:
  using Callback = std::function<void(TimePoint now, const Result<crypto::Key>& hash)>;

  virtual ~PasswordHasher() = default;

  /// `callback` is a later input of the peer, on its thread, and is dropped if the peer is gone.
  virtual void hash_password(std::string password, const crypto::Salt& salt,
                             const crypto::PasswordCost& cost, Callback callback) = 0;
};

/// Receives the peer's output. It must not call into the peer from these functions.
/// Each is pure, so that peer::ForwardingObserver fails to compile if it omits one.
class ObserverInterface {
 public:
  virtual ~ObserverInterface() = default;
  virtual void handle_reply(CommandId id, const Reply& reply) = 0;
  virtual void handle_event(const Event& event) = 0;

  /// `sequence` counts the sender's frames from 0. A frame arrives at most once, in any order.
  virtual void handle_audio(CallId call_id, std::uint32_t sequence, ByteView frame) = 0;
  virtual void handle_trace(const Trace& trace) = 0;

  /// For the call's report. `step` is a string literal. The quality precedes the `call_ended` of a
  /// connected call.
  virtual void handle_call_step(CallId call_id, std::string_view step) = 0;
  virtual void handle_final_call_quality(CallId call_id, const CallQuality& quality) = 0;

  /// Each means that the replicas' host names should be resolved: the peer has adopted a newer
  /// network configuration, or a directory request has been unanswered for a second.
  virtual void handle_network_config() = 0;
  virtual void handle_silent_directory() = 0;

  /// Returns how many datagrams may have left this machine so far, or nothing if it is not known.
  virtual std::optional<std::uint64_t> count_routed_sends() = 0;

  /// Returns the wall clock minus the peer's clock. It may shorten a ring permit, and date a stored
  /// report.
  virtual Duration read_wall_clock_offset() = 0;
};

/// Adds the defaults. It declares no function of its own.
class Observer : public ObserverInterface {
 public:
  void handle_call_step(CallId /*call_id*/, std::string_view /*step*/) override {}
  void handle_final_call_quality(CallId /*call_id*/, const CallQuality& /*quality*/) override {}
  void handle_network_config() override {}
  void handle_silent_directory() override {}
  std::optional<std::uint64_t> count_routed_sends() override { return std::nullopt; }
  Duration read_wall_clock_offset() override { return {}; }
};

struct Environment {
  Transport& transport;
  Random& random;
  const crypto::Suite& suite;
  StateStore& state_store;
  PasswordHasher& password_hasher;
  Observer& observer;
  /// Fault injection: as a supernode, the peer answers attaches and keepalives but forwards no
  /// signal, media, record, query or tunnelled datagram. Set by `silent_drop_fraction` only.
  bool drops_forwarded_traffic = false;
  /// Set by the simulator, whose supernodes share the memory of equal presence records.
  presence::RecordPool* record_pool = nullptr;

  Environment replace_services(Transport& new_transport, const crypto::Suite& new_suite,
                               Observer& new_observer) const {
    return {
        new_transport,           random,     new_suite, state_store, password_hasher, new_observer,
        drops_forwarded_traffic, record_pool};
  }
};

}  // namespace cedarline::overlay
