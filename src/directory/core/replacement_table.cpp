#include "directory/core/replacement_table.hpp"

#include "directory/core/store_format.hpp"
#include "protocol/directory/replacement.hpp"

namespace cedarline::directory {
namespace {

StoreKey encode_key(UserId user) {
  return encode_store_key(KeyPrefix::pending_replacement, to_underlying(user));
}

}  // namespace

ReplacementTable::ReplacementTable(KeyValueStore& store) : store_(store) {
  store.scan_prefix(ByteArray<1>{to_underlying(KeyPrefix::pending_replacement)},
                    [this](ByteView key, ByteView value) {
                      const UserId user{get_key_number(key)};
                      wire::Reader reader = open_versioned_value(value, "a pending replacement");
                      if (reader.get_remaining_size() > 0) {
                        expired_sessions_[user] = reader.read<std::uint64_t>();
                      } else {
                        deadlines_[user] = replacement_timeout;
                      }
                    });
}

void ReplacementTable::add_user(Duration service_time, UserId user) {
  if (expired_sessions_.contains(user)) {
    return;
  }
  store_.put_value(encode_key(user), ByteArray<1>{format_version});
  deadlines_[user] = service_time + replacement_timeout;
}

void ReplacementTable::record_expiry(UserId user, std::uint64_t session_id) {
  store_.put_value(encode_key(user), wire::Writer().write(format_version, session_id).get_view());
  deadlines_.erase(user);
  expired_sessions_[user] = session_id;
}

bool ReplacementTable::is_expired_session(UserId user, std::uint64_t session_id) const {
  const auto match = expired_sessions_.find(user);
  return match != expired_sessions_.end() && match->second == session_id;
}

void ReplacementTable::extend_deadline(Duration service_time, UserId user) {
  if (const auto match = deadlines_.find(user); match != deadlines_.end()) {
    match->second = service_time + replacement_timeout;
  }
}

void ReplacementTable::erase_user(UserId user) {
  if (deadlines_.erase(user) + expired_sessions_.erase(user) > 0) {
    store_.erase_value(encode_key(user));
  }
}

void ReplacementTable::extend_all_deadlines(Duration service_time) {
  for (auto& [user, deadline] : deadlines_) {
    deadline = service_time + replacement_timeout;
  }
}

std::vector<UserId> ReplacementTable::take_overdue_users(Duration service_time) {
  std::vector<UserId> users;
  for (auto& [user, deadline] : deadlines_) {
    if (deadline <= service_time) {
      deadline = service_time + replacement_extension_interval;
      users.push_back(user);
    }
  }
  return users;
}

}  // namespace cedarline::directory
