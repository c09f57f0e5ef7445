#include "peer/session/list_conversion.hpp"

#include "crypto/user_name.hpp"
#include "wire/codec.hpp"

namespace cedarline::peer {

namespace proto = directory::proto;

overlay::PresenceKey convert_presence_key(const proto::Access& access) {
  return {access.presence_key_version(),
          wire::Reader(as_byte_view(access.presence_key())).read<crypto::ShortKey>()};
}

overlay::ContactAccess convert_access(UserId user, const proto::Access& access,
                                      std::uint32_t epoch_floor) {
  overlay::ContactAccess converted{
      .user = user, .list_version = access.list_version(), .epoch_floor = epoch_floor};
  if (!access.presence_key().empty()) {
    converted.presence_key = convert_presence_key(access);
  }
  return converted;
}

overlay::ContactList convert_lists(TimePoint /*now*/, const proto::Response& response) {
  overlay::ContactList list{
      .list_version = response.own_access().list_version(),
      .own_presence_key = convert_presence_key(response.own_access()),
      .blocked_users = {response.blocked_names().begin(), response.blocked_names().end()},
      .epoch_floor = response.epoch_floor(),
      .log_position = response.log_position(),
      .has_retired_presence_key = response.has_retired_presence_key()};
  for (const proto::Access& access : response.contacts()) {
    list.contacts.push_back(
        {access.user_name(),
         convert_access(crypto::derive_user_id(access.user_name()), access, list.epoch_floor)});
  }
  return list;
}

}  // namespace cedarline::peer
