#include "directory/core/list_pages.hpp"

#include "directory/core/contact_queries.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {

bool is_first_page(const proto::PageRequest& page) {
  return page.offset() == 0 && !page.is_block_list();
}

std::optional<std::uint64_t> find_new_presence_salt(const ServiceContext& context, UserId user) {
  const DirectoryKeys& keys = context.authority.get_keys();
  // No key has been retired yet, or the holder of an old one could still fetch the new presence
  // key.
  if (keys.network_serial == 0 || keys.generations.size() > 1) {
    return std::nullopt;
  }
  const std::uint64_t salt = context.authority.derive_presence_salt(keys.generations[0], user);
  const auto lists = context.state.get_accounts().find_page(user, {});
  return lists && lists->owner.presence_salt != salt ? std::optional(salt) : std::nullopt;
}

bool has_outdated_offset(const ServiceContext& context, UserId user) {
  const VersionOffsets& offsets = context.state.get_version_offsets();
  if (offsets.minimum == offsets.latest) {
    return false;
  }
  const auto lock = context.state.lock_for_reading();
  const auto lists = context.state.get_accounts().find_page(user, {});
  // This replica may not have applied the account's creation yet.
  return !lists || lists->owner.version_offset < offsets.latest;
}

std::optional<proto::Response> read_list_page(const ServiceContext& context, UserId user,
                                              const proto::PageRequest& request) {
  auto page = ContactQueries(context.state.get_accounts(), context.authority,
                             context.state.get_version_offsets(), user)
                  .get_page(request);
  if (page) {
    page->set_log_position(get_log_position(to_underlying(context.state.get_revision())));
    page->set_has_retired_presence_key(is_first_page(request) &&
                                       find_new_presence_salt(context, user));
  }
  return page;
}

// Only a get_page raises an outdated offset, since that takes a log entry.
Bytes encode_granted_page(const ServiceContext& context, UserId user) {
  if (has_outdated_offset(context, user)) {
    return {};
  }
  const auto lock = context.state.lock_for_reading();
  const auto page = read_list_page(context, user, {});
  return page ? wire::serialize_message(*page) : Bytes();
}

}  // namespace cedarline::directory
