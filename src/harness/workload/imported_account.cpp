#include "harness/workload/imported_account.hpp"

#include "crypto/user_name.hpp"

namespace cedarline::harness {

directory::ImportedAccount make_imported_account(const Population& population,
                                                 const crypto::Suite& suite, UserIndex user,
                                                 bool has_password) {
  directory::ImportedAccount account{.name = format_user_name(user),
                                     .display_name = format_display_name()};
  account.password_verifier =
      has_password ? directory::derive_password_verifier(suite, account.name, format_password(user),
                                                         cheap_password_cost)
                   : SeededRandom(user).draw_bytes<sizeof(account.password_verifier)>();
  for (const UserIndex contact : population.get_contact_graph().list_contacts(user)) {
    account.contacts.push_back(crypto::derive_user_id(format_user_name(contact)));
  }
  return account;
}

}  // namespace cedarline::harness
