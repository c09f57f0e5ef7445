#include "harness/load/emulated_witness.hpp"

namespace cedarline::harness {

directory::proto::WitnessReport EmulatedWitness::answer_directive(
    TimePoint now, Random& random, const directory::proto::Directive& directive) {
  Membership& membership = memberships_[directive.roster_position()];
  membership.table_position =
      std::max({membership.table_position, directive.roster_position(), directive.page().position(),
                directive.update().position()});
  membership.has_successor |= directive.has_successor();
  membership.retirement_mark = std::max(membership.retirement_mark, directive.retirement_mark());
  membership.lease.handle_renewal(directive.lease_nonce());

  directory::proto::WitnessReport report;
  report.set_nonce(directive.nonce());
  report.set_history_number(directive.history_number());
  report.set_roster_position(directive.roster_position());
  report.set_member_index(directive.member_index());
  report.set_table_position(membership.table_position);
  report.set_lease_nonce(membership.retirement_mark == 0 ? membership.lease.offer_nonce(now, random)
                                                         : 0);
  report.set_lease_remaining_s(membership.lease.get_remaining_time(now) / 1s);
  report.set_has_successor(membership.has_successor);
  report.set_retirement_mark(membership.retirement_mark);
  while (report.fences_size() < directive.fences().users_size()) {
    report.add_fences();
  }
  return report;
}

}  // namespace cedarline::harness
