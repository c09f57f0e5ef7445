#pragma once

#include "directory/core/account.hpp"
#include "directory/core/authority.hpp"
#include "directory/core/epoch_floor.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::directory {

/// Answers one user's questions about their lists, and decides who gets a presence key. There is
/// no answer for a user without an account.
class ContactQueries {
 public:
  ContactQueries(const AccountStore& accounts, const Authority& authority,
                 const VersionOffsets& offsets, UserId user)
      : accounts_(accounts), authority_(authority), offsets_(offsets), user_(user) {}

  std::optional<proto::Response> get_page(const proto::PageRequest& request) const;
  /// Gives the current key unless `key_version` names an earlier one. A contact that has not
  /// read its lists since a restore still publishes under a key of an earlier floor.
  std::optional<proto::Response> get_access(UserId contact, std::uint32_t key_version) const;

  /// The lists have not changed since `changes` were applied, so they show each change's outcome.
  std::optional<proto::Response> get_change_results(const proto::ListChanges& changes) const;

 private:
  proto::Response create_response() const;
  /// `is_contact` is whether the user lists `other_user`.
  proto::Access evaluate_access(UserId other_user, const AccountSummary& summary, bool is_contact,
                                std::uint32_t key_version = 0) const;

  const AccountStore& accounts_;
  const Authority& authority_;
  VersionOffsets offsets_;
  UserId user_;
};

}  // namespace cedarline::directory
