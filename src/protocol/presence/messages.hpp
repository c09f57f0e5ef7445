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

/// Identifies one subscription. Only its two ends know it.
enum class StreamId : std::uint64_t {};

struct UserVersion {
  UserId user{};
  Version version;
};

/// Appends to a VersionList while its encoded size stays within batch_size_max.
class VersionListWriter {
 public:
  explicit VersionListWriter(pb::VersionList& list) : list_(list) {}

  bool has_room() const { return size_ + entry_size_max <= batch_size_max; }
  void append_version(UserId user, const Version& version);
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

/// Returns nothing after a timeout or for a malformed response.
std::optional<pb::Response> parse_response(std::optional<ByteView> payload);

/// The subscriber's end of a subscription. It has one request in flight at a time.
class Subscription {
 public:
  /// Returns the version that the subscriber holds, or nothing if it no longer watches the user.
  using VersionGetter = absl::FunctionRef<std::optional<Version>(UserId)>;

  Subscription() = default;
  explicit Subscription(Random& random) : id_(StreamId{random() | 1U}) {}

  /// Returns 0 for a default-constructed subscription.
  StreamId get_id() const { return id_; }
  bool is_request_in_flight() const { return is_request_in_flight_; }
  bool has_changes() const { return changed_users_.is_allocated(); }

  /// Schedules the addition or the removal of `user`, whichever holds when the request is built.
  void mark_changed(UserId user) { changed_users_.get_mutable().push_back(user); }
  pb::Request take_request(VersionGetter get_held_version);
  void acknowledge_request() { is_request_in_flight_ = false; }

  /// Returns false for a late retransmission of an acknowledged batch. Applying it again could
  /// report a record as absent after the record has arrived.
  bool try_accept_round(std::uint64_t round) {
    round_ = std::max(round_, round);
    return round == round_;
  }

 private:
  StreamId id_{};
  std::uint64_t round_ = 0;
  std::uint32_t sequence_ = 0;
  bool is_request_in_flight_ = false;
  Lazy<std::vector<UserId>> changed_users_;
};

}  // namespace cedarline::presence
