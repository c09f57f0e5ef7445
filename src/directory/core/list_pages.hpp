// The pages of a user's lists, for get_page and for the grant of a password sign-in.
#pragma once

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

bool is_first_page(const proto::PageRequest& page);

/// These two are for a caller that holds the state's lock for reading. The first returns the salt
/// that the account should have instead of its own, if any.
std::optional<std::uint64_t> find_new_presence_salt(const ServiceContext& context, UserId user);
std::optional<proto::Response> read_list_page(const ServiceContext& context, UserId user,
                                              const proto::PageRequest& request);

/// These two are for a caller that does not hold it.
bool has_outdated_offset(const ServiceContext& context, UserId user);
/// Returns SignInGrant::first_list_page.
Bytes encode_granted_page(const ServiceContext& context, UserId user);

}  // namespace cedarline::directory
