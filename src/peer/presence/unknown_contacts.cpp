#include "peer/presence/unknown_contacts.hpp"

#include "protocol/presence/constants.hpp"

namespace cedarline::presence {
namespace {

void emit_presence(TimePoint now, overlay::Context& context, const std::string& user_name,
                   Presence presence) {
  context.emit_event(
      now, {.kind = EventKind::presence_changed, .user = user_name, .presence = presence});
}

}  // namespace

void UnknownContacts::apply_uncertainty(TimePoint now, overlay::Context& context,
                                        const ContactTable& contacts,
                                        const Uncertainty& uncertainty,
                                        PresenceGetter get_held_presence) {
  is_pool_split_ = uncertainty.is_pool_split;
  if (uncertainty == Uncertainty{} && !names_.is_allocated()) {
    return;
  }
  for (const UserId user : contacts.list_users()) {
    const Presence held = get_held_presence(user);
    const bool is_unknown = (uncertainty.unconfirmed_ranges & get_range_bit(user)) != 0 ||
                            (uncertainty.is_pool_split && held == Presence::offline);
    if (is_unknown == contains(user)) {
      continue;
    }
    const std::string user_name = contacts.find_contact(user)->user_name;
    if (is_unknown) {
      names_.get_mutable()[user] = user_name;
    } else {
      erase_contact(user);
    }
    emit_presence(now, context, user_name, is_unknown ? Presence::unknown : held);
  }
}

void UnknownContacts::show_change(TimePoint now, overlay::Context& context,
                                  const ContactTable& contacts, UserId user,
                                  const std::string& user_name, Presence presence) {
  if (!is_pool_split_ || presence != Presence::offline || !contacts.find_contact(user)) {
    erase_contact(user);
    emit_presence(now, context, user_name, presence);
  } else if (names_.get_mutable().try_emplace(user, user_name).second) {
    emit_presence(now, context, user_name, Presence::unknown);
  }
}

void UnknownContacts::erase_contact(UserId user) {
  if (names_.is_allocated()) {
    names_.get_mutable().erase(user);
    names_.reset_if_empty();
  }
}

void UnknownContacts::erase_removed_contacts(TimePoint now, overlay::Context& context,
                                             const ContactTable& contacts) {
  for (const auto& [user, user_name] : std::vector(names_->begin(), names_->end())) {
    if (!contacts.find_contact(user)) {
      erase_contact(user);
      emit_presence(now, context, user_name, Presence::offline);
    }
  }
}

}  // namespace cedarline::presence
