#pragma once

#include "base/rate_limiter.hpp"
#include "directory/core/choice_collector.hpp"
#include "directory/core/fence_runner.hpp"
#include "directory/core/replicated_state.hpp"
#include "protocol/witness/publication.hpp"

namespace cedarline::directory {

struct OutgoingDirective {
  Address address;
  crypto::PublicKey member_key{};
  proto::Directive directive;
};

/// What a replica knows of one member, from its reports.
struct MemberState {
  crypto::PublicKey key{};
  UserId user{};
  /// The latest that a role report has proved.
  Address address;
  /// The source of a MemberNotice. Directives go there while the member answers them.
  std::optional<Address> notice_source;
  TimePoint notice_time;
  std::uint64_t state_location = 0;
  /// The latest under which a role report has offered the key; 0 if it is unknown.
  std::uint32_t login_epoch = 0;
  /// When this replica learnt from the log that the key is lost.
  std::optional<TimePoint> erasure_time;
  /// Its last signature has expired since, and it is absent. That stands for any acknowledgement.
  bool is_erased = false;

  TimePoint due_time;
  TimePoint send_time;
  TimePoint report_time = TimePoint::min();
  /// Of the last directive that the due time has caused, and of the latest report.
  std::uint64_t sent_nonce = 0;
  std::uint64_t report_nonce = 0;
  int unanswered_count = 0;
  TimePoint unanswered_since;

  /// Absent while the table is incomplete.
  std::optional<std::uint64_t> table_position;
  std::uint64_t next_user = 0;
  TimePoint table_progress_time;

  std::uint64_t lease_nonce = 0;
  /// The nonce in this replica's open renewal, and the one that a renewal has taken effect for.
  std::uint64_t proposed_lease_nonce = 0;
  std::uint64_t granted_lease_nonce = 0;
  TimePoint lease_expiry = TimePoint::min();

  /// See proto::WitnessReport.
  bool has_short_leases = false;
  bool has_successor = false;
  bool has_retired = false;
  /// It has retired for a later history than the roster's, and knows of no successor.
  bool attests_last = false;
  bool had_lease_at_retirement = false;

  /// Only after several unanswered directives, so not right after the replica's start.
  bool is_absent() const;
  bool is_present() const { return report_nonce != 0 && !is_absent(); }
};

/// One replica's exchanges with the members of one live roster: heartbeats, tables, leases, floors
/// and the retirement. Every replica has one, and their ranks keep them from repeating each other.
class RosterMonitor {
 public:
  /// What poll_directives reads. The caller holds the state's lock.
  struct Inputs {
    const ReplicatedState& state;
    /// 0 at the replica that sends this roster's tables and renews its leases first.
    std::uint32_t rank = 0;
    RateLimiter& page_limiter;
  };

  /// `first_nonce` is secret, and at most 2^63.
  RosterMonitor(TimePoint now, const RosterTable& table, const proto::LiveRoster& roster,
                std::uint64_t first_nonce);

  /// Follows each change of the table.
  void update_roster(TimePoint now, const RosterTable& table);
  /// Updates MemberState::is_erased. Returns the users whose fence that finishes in this roster.
  std::vector<UserId> update_erasures(TimePoint now);
  /// Tells the members that the roster has a successor.
  void announce_successor(TimePoint now);
  /// Returns whether a fence quorum, or every signer that answers, has the journal's floors through
  /// `position`. Otherwise it sends them now, whatever this replica's rank.
  bool request_update(TimePoint now, std::uint64_t position);
  /// Call every second at one replica. The members then refuse those users' earlier processes. Each
  /// device's own confirmation makes up for what is lost or dropped.
  void add_resumes(TimePoint now, std::span<const Resume> resumes);
  /// Call every second at one replica. Returns the choices that the last call has asked for.
  proto::WitnessedChoices collect_choices(TimePoint now);
  void poll_directives(TimePoint now, const Inputs& inputs, std::vector<OutgoingDirective>& output);
  TimePoint poll_timeout() const {
    return std::min({fences_.poll_timeout(), member_timeout_, resume_time_});
  }

  /// Returns the key that must have signed `report`, unless it answers none of the directives.
  std::optional<crypto::PublicKey> find_reporter_key(const proto::WitnessReport& report) const;
  /// Returns the users whose fence the authentic `report` finishes in this roster.
  std::vector<UserId> handle_report(TimePoint now, const proto::WitnessReport& report);

  /// The member has asked for directives from `source`.
  void handle_directive_request(TimePoint now, std::size_t member_index, const Address& source);

  /// A replica that reaches no fence quorum asks through the log whether another does. Call every
  /// second. Returns the query or the confirmation that is due.
  std::optional<proto::RosterCommand> poll_quorum_command(TimePoint now);
  void handle_quorum_query(TimePoint now);
  void handle_quorum_confirmation(TimePoint now);
  /// Returns whether some replica has lately confirmed that it can run this roster's fences.
  bool has_confirmed_quorum() const { return confirmation_time_.has_value(); }

  /// Returns whether this replica should renew the leases now.
  bool needs_renewal(TimePoint now, std::uint32_t rank);
  /// Only the nonces that have arrived before this call are granted when the renewal takes effect.
  proto::LeaseRenewal prepare_renewal(TimePoint now);
  void handle_renewal(TimePoint now, std::uint64_t proposal_id);

  const proto::LiveRoster& get_roster() const { return roster_; }
  std::span<const MemberState> get_members() const { return members_; }
  FenceRunner& get_fences() { return fences_; }
  const FenceRunner& get_fences() const { return fences_; }
  /// Since this replica has known of the roster, and of a lease of it.
  Duration get_age(TimePoint now) const { return now - start_time_; }
  Duration get_lease_age(TimePoint now) const { return now - first_lease_time_.value_or(now); }

  std::size_t count_members(const auto& predicate) const {
    return std::ranges::count_if(members_, predicate);
  }
  /// It is present, and has every floor up to the roster's position.
  bool is_signing(const MemberState& member) const {
    return member.is_present() && member.table_position >= roster_.position();
  }
  std::size_t count_signers() const {
    return count_members(std::bind_front(&RosterMonitor::is_signing, this));
  }
  std::size_t count_vouchers(TimePoint now) const {
    return count_members(
        [&](const MemberState& member) { return is_signing(member) && member.lease_expiry > now; });
  }
  bool has_fence_quorum() const {
    return count_members([](const MemberState& member) {
             return !member.is_absent() || member.is_erased;
           }) >= witness::fence_quorum;
  }
  /// Returns whether the retirement of the members for which `has_retired` holds would leave no
  /// permit possible, once the short leases have expired.
  bool has_late_quorum(const auto& has_retired) const {
    MemberSet retired_members;
    for (std::size_t index = 0; index < members_.size(); ++index) {
      retired_members[index] = has_retired(members_[index]);
    }
    return retired_members.count() >= witness::late_retirement_quorum &&
           (retired_members | MemberSet(roster_.short_lease_members())).all();
  }
  /// Returns whether late_retirement_quorum members have been answering or erased for so long that
  /// every running member has answered. Before, this replica may be what was cut off.
  bool has_stable_contact(TimePoint now) const;
  /// Call every second.
  void update_contact_time(TimePoint now);
  /// A replacement takes about 20 s, and needs a quorum to be left at its end.
  bool is_losing_members() const {
    constexpr std::size_t absent_count_min = 4;
    return count_members(&MemberState::is_absent) >= absent_count_min;
  }
  /// Returns how long enough of the signers can still vouch.
  Duration get_remaining_lease(TimePoint now) const;

 private:
  Duration get_lease_lifetime() const {
    return roster_.is_provisional() ? witness::short_lease_lifetime : witness::lease_lifetime;
  }
  proto::Directive build_directive(std::size_t member_index, std::uint64_t nonce) const;
  void add_directive(std::size_t member_index, proto::Directive directive,
                     std::vector<OutgoingDirective>& output) const;
  void poll_members_now(TimePoint now);
  void poll_member(TimePoint now, std::size_t member_index, const Inputs& inputs,
                   std::vector<OutgoingDirective>& output);
  /// Returns whether it has added any.
  bool add_table_directives(TimePoint now, std::size_t member_index, const Inputs& inputs,
                            std::vector<OutgoingDirective>& output);
  void record_table_progress(TimePoint now, MemberState& member,
                             const proto::WitnessReport& report);

  proto::LiveRoster roster_;
  std::array<MemberState, witness::roster_size> members_;
  /// No later than any member's due time.
  TimePoint member_timeout_;
  FenceRunner fences_;
  ChoiceCollector choices_;
  /// For the next call of poll_directives from `resume_time_` on.
  proto::Resumes resumes_;
  TimePoint resume_time_ = no_deadline;
  bool has_successor_ = false;
  /// See proto::Directive.
  std::uint32_t retirement_mark_ = 0;
  /// The mark that names this history.
  std::uint32_t history_mark_ = 0;
  const std::uint64_t first_nonce_;
  std::uint64_t last_nonce_;
  const TimePoint start_time_;
  std::optional<TimePoint> first_lease_time_;
  /// The members to which this replica is sending a table.
  MemberSet loading_members_;
  std::uint64_t renewal_proposal_id_ = 0;
  TimePoint next_renewal_time_;
  std::optional<TimePoint> renewal_need_time_;
  /// When needs_renewal last counted a fence quorum of signers and erased members.
  TimePoint quorum_time_ = TimePoint::min();
  /// Since when late_retirement_quorum members have been answering or erased.
  std::optional<TimePoint> contact_time_;
  TimePoint next_query_time_ = TimePoint::min();
  /// Of the first query since the last confirmation.
  std::optional<TimePoint> query_time_;
  std::optional<TimePoint> confirmation_time_;
};

}  // namespace cedarline::directory
