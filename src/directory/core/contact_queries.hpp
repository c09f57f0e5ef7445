#pragma once

#include "directory/core/account.hpp"
#include "directory/core/authority.hpp"
#include "directory/protocol/messages.pb.h"

namespace cedarline::directory {

/// Answers one user's questions about their lists, and decides who gets a presence key.
class ContactQueries {
 public:
  ContactQueries(const AccountStore& accounts, const Authority& authority, UserId user)
      : accounts_(accounts), authority_(authority), user_(user) {}

  proto::Response get_page(const proto::PageRequest& request) const;
  proto::Response get_access(UserId contact) const;

  /// The lists have not changed since `changes` were applied, so they show each change's outcome.
  proto::Response get_change_results(const proto::ListChanges& changes) const;

 private:
  /// `is_contact` is whether the user lists `other_user`.
  proto::Access evaluate_access(UserId other_user, const AccountSummary& summary,
                                bool is_contact) const;

  const AccountStore& accounts_;
  const Authority& authority_;
  UserId user_;
};

}  // namespace cedarline::directory
