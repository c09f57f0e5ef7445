#pragma once

#include <deque>
#include <mutex>
#include <optional>
#include <vector>

#include "base/rtt_estimator.hpp"
#include "base/windowed_minimum.hpp"
#include "directory/core/config.hpp"
#include "directory/core/replicated_state.hpp"
#include "directory/core/reply_sender.hpp"

namespace cedarline::directory {

/// By then the client has retransmitted, or has passed its deadline.
inline constexpr Duration batch_lifetime = 3s;

struct PendingSignIn {
  Requester requester;
  CredentialId session;
  std::uint64_t owner_id = 0;
  crypto::PublicKey device_key{};
  /// These two are set for a password sign-in.
  std::optional<std::uint64_t> new_device_id;
  ClockEra clock_era = 0;
  AddressSample supernodes;
  /// When this replica first had the sign-in's outcome.
  std::optional<TimePoint> commit_time;
  /// An entry that was proposed long after that has committed too.
  bool is_commit_confirmed = false;
  /// Of a resume: the permits that preceded its commit have expired.
  bool has_awaited_permits = false;
};

struct PendingRenewal;

/// create_account or get_challenge.
struct PendingAccountRequest {
  Requester requester;
  std::uint64_t device_id = 0;
  std::string user_name;
  bool is_creation = false;
  proto::ChallengeRequest challenge_request;
  TimePoint arrival_time;
  /// If set, the request is a renewal, and only `requester` is used besides.
  std::shared_ptr<const PendingRenewal> renewal;
  bool has_creation_age = false;
};

enum class GuessStatus : std::uint8_t { refused, charged, copy };

struct PendingSessionRequest {
  Requester requester;
  CredentialId session;
  proto::SessionRequest request;
  /// The command was not proposed, because this replica did not know its session as current.
  bool is_write_withheld = false;
  /// Of a password change, by the limit of wrong old passwords.
  GuessStatus guess_status{};
  /// Both are 0 unless the session is a restored one, which authenticates as its device.
  std::uint64_t restored_device_id = 0;
  std::uint64_t restored_owner_id = 0;
  /// Set if the call party is invisible to the requester: the epoch of the session that the request
  /// proves, or 0.
  std::optional<Epoch> hidden_party_epoch;
};

/// Answers its request itself, on the thread of the front end that proposed it.
using PendingAnswer = std::function<void(TimePoint now)>;

/// The requests that are answered when one log entry has been applied.
struct PendingRequests {
  std::vector<PendingSessionRequest> session_requests;
  std::vector<PendingSignIn> sign_ins;
  std::vector<PendingAccountRequest> account_requests;
  std::vector<PendingAnswer> answers;

  void add_request(PendingSessionRequest pending) {
    session_requests.push_back(std::move(pending));
  }
  void add_request(PendingAnswer pending) { answers.push_back(std::move(pending)); }
  void add_request(PendingSignIn pending) { sign_ins.push_back(std::move(pending)); }
  void add_request(PendingAccountRequest pending) {
    account_requests.push_back(std::move(pending));
  }
};

using RequestsByFrontEnd = std::vector<PendingRequests>;

/// Gathers commands into log entries, and proposes each until it is applied or too old. A read
/// joins an entry without a command: the entry's return proves that the state is current.
/// While the log is busy, all replicas propose at the same ticks of the log clock, so that their
/// batches can share an entry. Thread-safe.
class Proposer {
 public:
  Proposer(TimePoint now, const DirectoryConfig& config, std::uint64_t proposer_id,
           const ReplicatedState& state, ReplicatedLog& log);

  /// While this is true, the caller drops new requests.
  bool is_full() const { return is_full_; }

  /// Adds `command`, which may be empty, to the next entry.
  template <typename Pending>
  void add_request(TimePoint now, ByteView command, std::uint32_t front_end_index,
                   Pending pending) {
    const std::scoped_lock lock(mutex_);
    if constexpr (std::is_same_v<Pending, PendingAccountRequest>) {
      load_window_request_count_ += key_exchange_request_count;
    }
    add_command(now, command).requests[front_end_index].add_request(std::move(pending));
  }

  /// Adds a command that answers no request. A front end must then poll the timeout.
  void propose_command(TimePoint now, const proto::Command& command) {
    wire::Writer writer;
    write_command(writer, command);
    const std::scoped_lock lock(mutex_);
    add_command(now, writer.get_view());
  }

  /// The same for commands that no request waits for.
  void add_commands(TimePoint now, ByteView commands) {
    const std::scoped_lock lock(mutex_);
    add_command(now, commands);
  }

  /// Returns the requests that waited for the applied entry, which holds at most one batch of this
  /// proposer.
  RequestsByFrontEnd complete_entry(TimePoint now, std::span<const BatchHeader> headers);

  /// Returns how long commands wait because the log is slower than their arrival. A log that
  /// commits nothing is not overloaded but without a leader, so that gives 0.
  Duration get_queue_delay(TimePoint now) const;

  /// Returns by how much this replica's log clock can lead or lag the leader's: each hears the
  /// other's time within the shortest round trip of a batch.
  Duration get_clock_skew_max() const {
    const std::scoped_lock lock(mutex_);
    return get_base_latency();
  }

  bool has_recent_commit(TimePoint now) const;
  bool is_log_slow() const { return is_log_slow_; }
  /// Returns whether the log commits, and a command from `proposal_time` is not overdue.
  bool expects_commit(TimePoint now, TimePoint proposal_time) const;
  /// A busy or saturated replica spaces its entries further apart.
  void handle_timeout(TimePoint now, bool is_saturated);
  TimePoint poll_timeout() const { return timeout_; }
  DirectoryStatistics get_statistics() const;

 private:
  /// The first request of a password sign-in costs as much more than a resume.
  static constexpr std::size_t key_exchange_request_count = 5;

  struct Batch {
    TimePoint creation_time;
    TimePoint due_time;
    std::optional<Tick> tick;
    TimePoint first_append_time;
    TimePoint repeat_time;
    BatchHeader header;
    Bytes commands;
    RequestsByFrontEnd requests;
    std::size_t request_count = 0;
  };

  struct DueEntry {
    Bytes bytes;
    std::optional<Tick> tick;
  };

  /// The part of the commit latency that is distance between replicas, not load.
  Duration get_base_latency() const;
  std::size_t get_window_size() const;
  void schedule_repeats_after_outage(TimePoint now);
  TimePoint get_next_append_time() const;
  void update_batch_interval(TimePoint now, bool is_saturated);
  void update_tick_delay(TimePoint now, std::span<const BatchHeader> headers);
  void open_batch(TimePoint now);
  Batch& add_command(TimePoint now, ByteView command);
  std::vector<DueEntry> collect_due_entries(TimePoint now, bool is_saturated);
  Bytes prepare_entry(TimePoint now, Batch& batch);
  void publish_state();

  const DirectoryConfig config_;
  std::uint64_t proposer_id_;
  const ReplicatedState& state_;
  ReplicatedLog& log_;
  /// Read for each datagram, without the lock.
  std::atomic<TimePoint> timeout_;
  std::atomic<bool> is_full_ = false;
  std::atomic<bool> is_log_slow_ = false;

  mutable std::mutex mutex_;
  DirectoryStatistics statistics_;
  /// Both are oldest first. Only the last of `waiting_` takes commands.
  std::deque<Batch> waiting_;
  std::deque<Batch> in_flight_;
  std::uint32_t sequence_ = 0;
  Duration batch_interval_ = config_.batch_interval;
  /// How far the log clock has lately led the times in entries, at least.
  Duration tick_delay_{};
  TimePoint last_append_time_;
  TimePoint last_commit_time_ = TimePoint::min();
  /// Of any proposer.
  TimePoint last_entry_time_ = TimePoint::min();
  TimePoint last_repeat_time_ = TimePoint::min();
  /// When every overdue batch is repeated, not only the oldest ones.
  TimePoint full_repeat_time_ = no_deadline;
  TimePoint load_window_start_;
  std::size_t load_window_request_count_ = 0;
  bool is_busy_ = false;
  /// Of the last batch, for each front end. The next one reserves that many.
  std::size_t sign_in_count_ = 0;
  RttEstimator commit_latency_;
  WindowedMinimum commit_latency_min_;
};

}  // namespace cedarline::directory
