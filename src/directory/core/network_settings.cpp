#include "directory/core/network_settings.hpp"

#include <algorithm>

#include "crypto/user_name.hpp"
#include "directory/core/stored_message.hpp"

namespace cedarline::directory {
namespace {

using Operation = proto::AdminOperation;

StoreKey encode_settings_key() { return encode_store_key(KeyPrefix::network_settings, 0); }

/// `get_id` identifies an element. Adding one that is present succeeds.
template <typename Element, typename IdGetter>
Result<> add_element(google::protobuf::RepeatedPtrField<Element>& list, const Element& element,
                     IdGetter get_id, int count_max, std::string_view description) {
  if (std::ranges::find(std::as_const(list), get_id(element), get_id) != list.cend()) {
    return {};
  }
  if (list.size() >= count_max) {
    return make_error(
        ErrorCode::limit_exceeded,
        fmt::format("the network has {} {}, which is the limit", count_max, description));
  }
  *list.Add() = element;
  return {};
}

template <typename Element, typename Id, typename IdGetter>
Result<> remove_element(google::protobuf::RepeatedPtrField<Element>& list, const Id& id,
                        IdGetter get_id, std::string_view description) {
  const auto match = std::ranges::find(std::as_const(list), id, get_id);
  if (match == list.cend()) {
    return make_error(ErrorCode::invalid_argument,
                      fmt::format("no such {} exists; get-settings lists them", description));
  }
  list.erase(match);
  return {};
}

}  // namespace

NetworkSettings::NetworkSettings(KeyValueStore& store)
    : store_(store),
      values_(find_message<proto::Settings>(store, encode_settings_key(), "the network's settings")
                  .value_or(proto::Settings())) {
  index_values();
}

void NetworkSettings::index_values() {
  minimum_version_ = values_.minimum_version();
  banned_users_.clear();
  std::vector<std::pair<std::uint32_t, std::uint32_t>> ranges;
  for (const proto::Ban& ban : values_.bans()) {
    if (ban.has_range()) {
      ranges.push_back(get_range_bounds(ban.range()));
    } else {
      banned_users_.insert(crypto::derive_user_id(ban.user_name()));
    }
  }
  std::ranges::sort(ranges);
  banned_ranges_.clear();
  for (const auto& [first, last] : ranges) {
    if (banned_ranges_.empty() || banned_ranges_.back().second < first) {
      banned_ranges_.emplace_back(first, last);
    } else {
      banned_ranges_.back().second = std::max(banned_ranges_.back().second, last);
    }
  }
}

bool NetworkSettings::is_banned(UserId user, const Address& address) const {
  const auto range = std::ranges::partition_point(
      banned_ranges_, [&](const auto& bounds) { return bounds.second < address.ip; });
  return (range != banned_ranges_.end() && range->first <= address.ip) ||
         banned_users_.contains(user);
}

Result<> NetworkSettings::apply_operation(const Operation& operation) {
  return change_values(operation).map([&] {
    if (operation.has_add_identity_key() || operation.has_remove_identity_key()) {
      values_.set_identity_key_serial(values_.identity_key_serial() + 1);
    }
    put_message(store_, encode_settings_key(), values_);
    index_values();
  });
}

Result<> NetworkSettings::change_values(const Operation& operation) {
  switch (operation.kind_case()) {
    case Operation::kBanSupernode:
      return add_element(*values_.mutable_bans(), operation.ban_supernode(), format_ban,
                         ban_count_max, "bans");
    case Operation::kUnbanSupernode:
      return remove_element(*values_.mutable_bans(), format_ban(operation.unban_supernode()),
                            format_ban, "ban");
    case Operation::kAddIdentityKey:
      return add_element(*values_.mutable_identity_keys(), operation.add_identity_key(),
                         compute_identity_key_id, identity_key_count_max, "identity keys");
    case Operation::kRemoveIdentityKey:
      return remove_element(*values_.mutable_identity_keys(), operation.remove_identity_key(),
                            compute_identity_key_id, "identity key");
    case Operation::kSetMinimumVersion:
      values_.set_minimum_version(operation.set_minimum_version());
      return {};
    case Operation::kRequireSignUpToken:
      values_.set_requires_sign_up_token(operation.require_sign_up_token());
      return {};
    default:
      return make_error(ErrorCode::invalid_argument, "the directory does not know this operation");
  }
}

}  // namespace cedarline::directory
