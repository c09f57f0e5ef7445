#include "protocol/presence/messages.hpp"

#include <algorithm>

#include <google/protobuf/io/coded_stream.h>

namespace cedarline::presence {
namespace {

/// The largest varint of one byte.
constexpr Duration age_max = 127s;
static_assert(age_max > unconfirmed_duration_max);

}  // namespace

bool VersionListWriter::try_append_version(UserId user, const Version& version) {
  using google::protobuf::io::CodedOutputStream;
  if (!has_room()) {
    return false;
  }
  list_.add_users(to_underlying(user));
  list_.add_epochs(to_underlying(version.epoch));
  list_.add_revisions(version.revision);
  size_ += sizeof(user) + CodedOutputStream::VarintSize64(to_underlying(version.epoch)) +
           CodedOutputStream::VarintSize32(version.revision);
  return true;
}

std::vector<UserVersion> read_versions(const pb::VersionList& list) {
  const int count = std::min({list.users_size(), list.epochs_size(), list.revisions_size()});
  std::vector<UserVersion> versions;
  versions.reserve(count);
  for (int index = 0; index < count; ++index) {
    versions.push_back(
        {UserId{list.users(index)}, {Epoch{list.epochs(index)}, list.revisions(index)}});
  }
  return versions;
}

pb::Response make_refusal() {
  pb::Response response;
  response.set_is_refused(true);
  return response;
}

void raise_age(pb::Check& check, Duration age) {
  check.set_age_s(std::max(check.age_s(), static_cast<std::uint32_t>(std::min(age, age_max) / 1s)));
}

TimePoint get_confirmation_time(TimePoint now, const pb::Check& check) {
  const Duration age = check.age_s() * 1s;
  return age < age_max ? now - age : TimePoint::min();
}

std::optional<pb::Response> parse_response(std::optional<ByteView> payload) {
  return payload ? wire::parse_message<pb::Response>(*payload) : std::nullopt;
}

Subscription::Subscription(StreamId id, std::vector<UserId> users) : id_(id) {
  if (!users.empty()) {
    changed_users_.get_mutable() = std::move(users);
  }
}

bool Subscription::can_send() const {
  // About 800 users for each round trip.
  constexpr std::uint32_t requests_in_flight_max = 8;
  return in_flight_count_ < (is_open() && has_changes() ? requests_in_flight_max : 1);
}

pb::Request Subscription::take_request(VersionGetter get_held_version) {
  pb::Request request;
  pb::Subscribe& subscribe = *request.mutable_subscribe();
  subscribe.set_stream_id(to_underlying(id_));
  subscribe.set_sequence(sequence_++);
  ++in_flight_count_;
  if (!has_changes()) {
    return request;
  }
  VersionListWriter added(*subscribe.mutable_added());
  std::vector<UserId>& users = changed_users_.get_mutable();
  auto user = users.begin();
  for (; user != users.end() && added.has_room(); ++user) {
    if (const std::optional<Version> version = get_held_version(*user)) {
      added.try_append_version(*user, *version);
    } else {
      subscribe.add_removed(to_underlying(*user));
      added.reserve_user();
    }
  }
  users.erase(users.begin(), user);
  changed_users_.reset_if_empty();
  return request;
}

}  // namespace cedarline::presence
