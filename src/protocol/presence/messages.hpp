// Builds and reads the protobuf messages of presence.proto.
#pragma once

#include <vector>

#include <absl/functional/function_ref.h>

#include "base/lazy.hpp"
#include "protocol/presence/constants.hpp"
#include "protocol/presence/presence.pb.h"
#include "protocol/presence/update.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::presence {

/// Distinguishes the successive subscriptions of one subscriber. Never 0.
enum class StreamId : std::uint32_t {};

struct UserVersion {
  UserId user{};
  Version version;
};

/// Appends to a VersionList while its encoded size stays within batch_size_max.
class VersionListWriter {
 public:
  explicit VersionListWriter(pb::VersionList& list) : list_(list) {}

  bool has_room() const { return size_ + entry_size_max <= batch_size_max; }
  /// Returns false, and appends nothing, unless has_room.
  bool try_append_version(UserId user, const Version& version);
  /// Accounts for a user in another field of the same message.
  void reserve_user() { size_ += sizeof(UserId); }

 private:
  /// A user, a 64-bit varint and a 32-bit varint.
  static constexpr std::size_t entry_size_max = sizeof(UserId) + 10 + 5;

  pb::VersionList& list_;
  std::size_t size_ = 0;
};

/// Ignores the surplus elements of arrays of unequal length.
std::vector<UserVersion> read_versions(const pb::VersionList& list);

pb::Response make_refusal();

/// Raises the age in `check` to at least `age`, rounded down to seconds.
void raise_age(pb::Check& check, Duration age);
/// Returns the time up to which `check` confirms the subscriber's state, or TimePoint::min().
TimePoint get_confirmation_time(TimePoint now, const pb::Check& check);

/// Returns nothing after a timeout or for a malformed response.
std::optional<pb::Response> parse_response(std::optional<ByteView> payload);

/// The subscriber's end of a subscription.
class Subscription {
 public:
  /// Returns the version that the subscriber holds, or nothing if it no longer watches the user.
  using VersionGetter = absl::FunctionRef<std::optional<Version>(UserId)>;

  Subscription() = default;
  Subscription(StreamId id, std::vector<UserId> users);

  /// Returns 0 for a default-constructed subscription.
  StreamId get_id() const { return id_; }
  /// Returns whether the provider has acknowledged the first request.
  bool is_open() const { return sequence_ > in_flight_count_; }
  bool is_request_in_flight() const { return in_flight_count_ > 0; }
  bool has_changes() const { return changed_users_.is_allocated(); }
  /// Returns whether the provider has acknowledged the users that the subscription began with.
  bool is_loaded() const { return is_loaded_; }
  /// Changes are pipelined; the first request and a poll are sent alone.
  bool can_send() const;

  /// Schedules the addition or the removal of `user`, whichever holds when the request is built.
  void mark_changed(UserId user) { changed_users_.get_mutable().push_back(user); }
  pb::Request take_request(VersionGetter get_held_version);
  void acknowledge_request() {
    --in_flight_count_;
    is_loaded_ |= in_flight_count_ == 0 && !has_changes();
  }

  /// Returns false for a late copy of an acknowledged batch, which could undo a later update.
  bool try_accept_round(std::uint32_t round) {
    round_ = std::max(round_, round);
    return round == round_;
  }

  /// Returns whether the digest in `check` describes the subscriber's present state.
  bool is_comparable(const pb::Check& check) const {
    return check.has_digest() && !has_changes() && !is_request_in_flight() &&
           check.next_sequence() >= sequence_ && check.round() >= round_;
  }

  /// Call it after is_comparable. A late copy of the first request can reopen a closed stream,
  /// whose rounds then start over.
  void limit_round(const pb::Check& check) { round_ = std::min(round_, check.round()); }

 private:
  StreamId id_{};
  std::uint32_t round_ = 0;
  std::uint32_t sequence_ = 0;
  std::uint16_t in_flight_count_ = 0;
  bool is_loaded_ = false;
  Lazy<std::vector<UserId>> changed_users_;
};

}  // namespace cedarline::presence
