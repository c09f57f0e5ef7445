#pragma once

#include <string>

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include "base/lazy.hpp"
#include "peer/presence/contact_table.hpp"

namespace cedarline::presence {

/// What the index cannot confirm to a client. The default is nothing.
struct Uncertainty {
  static constexpr std::uint64_t all_ranges = UINT64_MAX;

  /// As in a Check.
  std::uint64_t unconfirmed_ranges = 0;
  bool is_pool_split = false;

  bool operator==(const Uncertainty&) const = default;
};

/// The contacts that are shown as `unknown` in place of the presence that the client holds. Only
/// that presence decides, so the display reveals neither an invisible user nor a block.
class UnknownContacts {
 public:
  using PresenceGetter = absl::FunctionRef<Presence(UserId)>;

  bool contains(UserId user) const { return names_->contains(user); }

  /// Shows exactly those of `contacts` as unknown that `uncertainty` covers.
  void apply_uncertainty(TimePoint now, overlay::Context& context, const ContactTable& contacts,
                         const Uncertainty& uncertainty, PresenceGetter get_held_presence);
  /// Shows a change of the held presence of `user`. In a split pool, one of `contacts` that has
  /// gone offline may only have moved to another part, and is shown as unknown.
  void show_change(TimePoint now, overlay::Context& context, const ContactTable& contacts,
                   UserId user, const std::string& user_name, Presence presence);
  /// For the end of a session.
  void forget_split() { is_pool_split_ = false; }
  /// Shows those that are not in `contacts` as offline.
  void erase_removed_contacts(TimePoint now, overlay::Context& context,
                              const ContactTable& contacts);

 private:
  void erase_contact(UserId user);

  Lazy<absl::btree_map<UserId, std::string>> names_;
  /// As of the last apply_uncertainty.
  bool is_pool_split_ = false;
};

}  // namespace cedarline::presence
