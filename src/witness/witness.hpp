// A witness answers the directory's directives and supernodes' requests. It has no timer, and needs
// neither a session nor an address of the directory. See docs/witnesses.md.
//
// Once it has acknowledged a floor or a retirement, no permit that it has signed against either is
// still valid, and it signs no other.
#pragma once

#include "base/shared_rate_limiter.hpp"
#include "overlay/config.hpp"
#include "protocol/witness/member_notice.hpp"
#include "protocol/witness/witness_request.hpp"
#include "witness/permit_log.hpp"
#include "witness/witness_store.hpp"

namespace cedarline::witness {

class Witness {
 public:
  /// `start_time` is no earlier than the end of the state directory's previous process.
  /// `new_seed` is a secret of this process, which becomes the key if none is stored.
  Witness(TimePoint start_time, const overlay::Environment& environment,
          const overlay::NetworkConfig& network, DropCounters& drops, const crypto::Key& new_seed);

  const crypto::SigningKeyPair& get_keys() const { return store_.get_keys(); }
  /// Returns the key once it is durable, and while the disk works. Otherwise it starts a write.
  std::optional<crypto::PublicKey> offer_key(TimePoint now);
  bool is_member() { return store_.get_state().has_active_membership(); }

  /// Returns the MemberNotice that the replicas should get, if any.
  std::optional<MemberNotice::Kind> find_due_notice(TimePoint now);
  /// `kind` is a result of find_due_notice. Returns the datagram.
  Bytes sign_notice(MemberNotice::Kind kind) const;

  /// Both bound the rate of answers. `delay` is how long the next datagram has waited.
  void set_uplink_kbps(std::uint32_t uplink_kbps) { uplink_kbps_ = uplink_kbps; }
  void set_queue_delay(Duration delay) { queue_delay_ = delay; }

  /// Returns whether `datagram` is one that handle_datagram takes.
  static bool is_request(ByteView datagram);
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

  /// The directory has answered this peer. A roster that it does not mention meanwhile has ended.
  void handle_directory_contact(TimePoint now);

 private:
  void handle_directive(TimePoint now, const Endpoint& source, std::size_t datagram_size,
                        const directory::proto::Directive& directive);
  void apply_flags(Membership& membership, const directory::proto::Directive& directive);
  void apply_page(Membership& membership, const directory::proto::TablePage& page);
  void apply_update(Membership& membership, const directory::proto::TableUpdate& update);
  void raise_floors(const directory::proto::Floors& floors);
  directory::proto::WitnessReport build_report(TimePoint now, const RosterId& id,
                                               Membership& membership,
                                               const directory::proto::Directive& directive);
  /// Returns the time until every permit that was signed by `signature_time` has expired, and
  /// every permit of an earlier process if `has_inherited_mark`.
  std::uint32_t compute_wait_ms(TimePoint now, TimePoint signature_time,
                                bool has_inherited_mark) const;

  bool try_admit_request(TimePoint now, const Endpoint& source, const Inquiry& inquiry);
  void handle_request(TimePoint now, const Endpoint& source, const WitnessRequest& request);
  /// Returns null unless the witness signs for that roster now.
  Membership* find_signing_membership(TimePoint now, const RosterId& id);
  Verdict judge_ring(TimePoint now, Membership& membership, const Question& question);
  /// Marks the users of a granted ring. Returns whether their marks are durable.
  bool mark_parties(TimePoint now, const Membership& membership, const Question& question);
  Verdict judge_confirmation(const Question& question, const crypto::TicketClaims& claims);

  overlay::Environment environment_;
  const overlay::NetworkConfig& network_;
  DropCounters& drops_;
  WitnessStore store_;
  PermitLog permit_log_;
  TimePoint start_time_;
  TimePoint directive_time_ = TimePoint::min();
  std::optional<TimePoint> directory_contact_time_;
  std::uint32_t uplink_kbps_ = UINT32_MAX;
  Duration queue_delay_{};
  SharedRateLimiter permit_limiter_;
  SharedRateLimiter confirmation_limiter_;
};

}  // namespace cedarline::witness
