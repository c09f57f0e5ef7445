// The lists and keys of the directory's responses, in the types of the peer's components.
#pragma once

#include "overlay/services.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::peer {

overlay::PresenceKey convert_presence_key(const directory::proto::Access& access);
overlay::ContactAccess convert_access(UserId user, const directory::proto::Access& access,
                                      std::uint32_t epoch_floor);
/// `response` holds the merged pages.
overlay::ContactList convert_lists(TimePoint now, const directory::proto::Response& response);

}  // namespace cedarline::peer
