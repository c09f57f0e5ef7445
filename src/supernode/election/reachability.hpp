#pragma once

#include <span>

#include "base/rate_limiter.hpp"
#include "overlay/component.hpp"
#include "supernode/election/contact_log.hpp"

namespace cedarline::reachability {
class DialBackRequest;
}

namespace cedarline::supernode {

/// Tests whether strangers can reach this peer, and helps others with their tests. A NAT admits
/// replies from any host that the peer has sent to, so the request reaches each dialer through an
/// intermediary, and the peer never contacts the dialer itself.
///
/// That needs reachable helpers. The first of them are found without any: the request of a stranger
/// who tries this peer as its intermediary proves as much as a dial-back. So does a TCP connection
/// from a replica. Its absence proves nothing, since a router may forward only UDP.
class Reachability final : private link::Handler {
 public:
  /// The peers that a round may use.
  struct Partners {
    std::vector<Address> supernodes;
    /// Most of these are not reachable themselves.
    std::vector<Address> others;
    /// Peers that this one may have sent to lately. They serve as intermediaries only.
    std::vector<Address> contacted;
  };

  explicit Reachability(overlay::Context& context);
  ~Reachability() override;

  bool is_reachable() const { return is_reachable_; }
  /// Returns whether several dialers have dialled, and none has arrived.
  bool is_unreachable() const { return is_unreachable_; }
  /// Returns whether there is no verdict, and the peers that are known cannot bring one.
  bool is_untestable() const;
  bool is_round_due(TimePoint now) const { return dial_backs_.empty() && now >= next_round_time_; }

  void start_round(TimePoint now, const Partners& partners);
  void set_own_address(const Address& address) { own_address_ = address; }

  ContactLog& get_contact_log() { return contact_log_; }

  /// Sets the verdict that holds until new rounds decide, as after a change of the public address.
  void reset_verdict(TimePoint now, bool is_reachable);
  /// Also postpones the next round, which would most likely say the same.
  void set_unreachable(TimePoint now);

  /// Returns the nonce for a replica's dial-back, or 0 unless the peers have failed to bring a
  /// verdict.
  std::uint64_t get_directory_nonce() const;
  void handle_dial_back(const Endpoint& source, std::uint64_t nonce);
  /// Takes a request of any channel, as evidence if its sender is a stranger. `listed_address` is
  /// the one that the directory knows the sender by, if it has said so.
  void handle_inbound_request(const link::Message& message, const Address& listed_address = {});

  /// Call about once a second during a round.
  void handle_tick(TimePoint now);

 private:
  struct DialBack {
    Address dialer;
    std::uint64_t nonce = 0;
    /// The intermediary has reported that the dialer took the request.
    bool is_dialed = false;
    bool has_arrived = false;
  };

  void handle_message(TimePoint now, const link::Message& message) override;
  void forward_request(TimePoint now, const link::Message& message,
                       const reachability::DialBackRequest& request);
  void request_dial_back(TimePoint now, const Address& intermediary, const Address& dialer);
  void finish_round(TimePoint now);
  bool is_contacted(const Address& peer) const;
  void add_witness(const Address& stranger);
  void set_reachable(bool is_reachable);

  overlay::Context& context_;
  link::Port port_;
  Address own_address_;
  /// Drawn after an undelivered round, and cleared with the verdict, so it holds for one address.
  std::uint64_t directory_nonce_ = 0;
  /// Of the open round.
  std::vector<DialBack> dial_backs_;
  ContactLog contact_log_;
  /// The one stranger that has reached this peer so far. A second gives the verdict.
  std::optional<Address> witness_;
  TimePoint round_deadline_;
  TimePoint next_round_time_ = TimePoint::min();
  /// When the partners of the first undelivered round are no longer listed, if they had stopped.
  TimePoint partner_expiry_time_;
  RateLimiter assistance_limiter_;
  /// Rounds in a row that did not settle the verdict, and in which no dialer took a request.
  std::uint8_t retry_count_ = 0;
  std::uint8_t undelivered_round_count_ = 0;
  /// Since the last arrival. See silent_count_max.
  std::uint8_t silent_count_ = 0;
  bool is_reachable_ = false;
  bool is_unreachable_ = false;
  bool lacks_partners_ = false;
  bool has_few_partners_ = false;
  /// The last round began before partner_expiry_time_, with many partners and no supernode.
  bool awaits_partner_expiry_ = false;
};

}  // namespace cedarline::supernode
