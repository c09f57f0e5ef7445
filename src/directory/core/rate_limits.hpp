#pragma once

#include <mutex>
#include <optional>

#include <absl/container/flat_hash_map.h>

#include "base/ids.hpp"
#include "base/rate_limiter.hpp"
#include "directory/core/known_sources.hpp"
#include "protocol/directory/telemetry.hpp"

namespace cedarline::directory {

/// One token bucket for each key. Memory is proportional to the buckets that are not full.
/// Thread-safe.
class KeyedRateLimiter {
 public:
  explicit KeyedRateLimiter(const Rate& rate) : rate_(rate) {}

  bool try_consume(TimePoint now, std::uint64_t key);
  /// Consumes even from an empty bucket, so that concurrent callers that passed is_exhausted are
  /// all charged.
  void consume_units(TimePoint now, std::uint64_t key, double units = 1);
  void refund_unit(TimePoint now, std::uint64_t key) { consume_units(now, key, -1); }
  bool is_exhausted(TimePoint now, std::uint64_t key) const;
  Duration get_refill_interval() const { return from_seconds(1 / rate_.units_per_second); }

 private:
  RateLimiter& get_bucket(TimePoint now, std::uint64_t key);

  Rate rate_;
  mutable std::mutex mutex_;
  absl::flat_hash_map<std::uint64_t, RateLimiter> buckets_;
  std::size_t sweep_threshold_ = 0;
};

/// Limits wrong passwords at one replica. Resumes are not subject to it, so guessing never locks
/// out an enrolled device, and one source alone cannot exhaust an account's limit. Nor does that
/// limit apply to an IP from which the account has signed in.
class GuessLimiter {
 public:
  /// `seed` is secret.
  explicit GuessLimiter(std::uint64_t seed = 0) : known_sources_(seed) {}

  void add_sign_in(UserId user, std::uint32_t ip) { known_sources_.add_source(user, ip); }
  /// Returns the time to wait if a limit is exhausted.
  std::optional<Duration> find_retry_after(TimePoint now, UserId user, std::uint32_t ip) const;
  void count_wrong_guess(TimePoint now, UserId user, std::uint32_t ip);

 private:
  KnownSources known_sources_;
  KeyedRateLimiter per_account_and_source_{{.units_per_second = 1.0 / 30, .burst_units = 10}};
  KeyedRateLimiter per_account_{{.units_per_second = 1.0 / 10, .burst_units = 50}};
  /// Many users may share one address, so its exhaustion refuses nobody by itself. It only brings
  /// the next limit into force, which depends on the account's own wrong passwords.
  KeyedRateLimiter per_source_{{.units_per_second = 5, .burst_units = 500}};
  KeyedRateLimiter per_account_and_exhausted_source_{
      {.units_per_second = 1.0 / 300, .burst_units = 3}};
};

struct SessionLimiters {
  /// Per session and source, so that neither a replaced session nor a replay by a supernode
  /// exhausts the user's limits. The burst holds several reads of the longest lists.
  KeyedRateLimiter requests{{.units_per_second = 1000, .burst_units = 5000}};
  /// Per session, over UDP. Past it a request needs a cookie, which a replay from another address
  /// lacks, so forged sources do not multiply `requests`.
  KeyedRateLimiter requests_without_cookie{{.units_per_second = 2000, .burst_units = 10'000}};
  KeyedRateLimiter locations{{.units_per_second = 10, .burst_units = 50}};
  /// Reports of missed calls, and reads of the unread entries.
  KeyedRateLimiter inbox_updates{{.units_per_second = 2, .burst_units = 200}};
  /// Per user. Each takes three signature checks. One past the limit counts as absent.
  KeyedRateLimiter party_proofs{{.units_per_second = 20, .burst_units = 200}};
  /// Per source address: the part of `write_work` that long lists cause.
  KeyedRateLimiter list_work{{.units_per_second = 5000, .burst_units = 25'000}};
  /// By Authority::compute_guess_id. A copy of a guess that has been charged is free.
  KeyedRateLimiter charged_guesses{{.units_per_second = 1.0 / 30, .burst_units = 1}};
  /// Per user. A unit takes the thread that applies the log about 13 us. The burst fills both
  /// lists.
  KeyedRateLimiter write_work{{.units_per_second = 2500, .burst_units = 25'000}};
  KeyedRateLimiter old_passwords{{.units_per_second = 1.0 / 30, .burst_units = 10}};
  KeyedRateLimiter telemetry_reports{
      {.units_per_second = 1 / to_seconds(telemetry_interval_min), .burst_units = 1}};
  /// Of the whole replica, under key 0. It holds the whole sample at telemetry_interval_min.
  KeyedRateLimiter all_telemetry_reports{{.units_per_second = 5000, .burst_units = 5000}};
};

}  // namespace cedarline::directory
