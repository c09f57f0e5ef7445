// The state of a link, and the container that finds it.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include "base/constants.hpp"
#include "base/prefetch.hpp"
#include "base/rtt_estimator.hpp"
#include "crypto/replay_window.hpp"
#include "crypto/suite.hpp"
#include "link/messages.hpp"

namespace cedarline::link {

struct Link {
  enum class State : std::uint8_t {
    idle,  ///< The next transmission starts a handshake.
    awaiting_cookie,
    opening,  ///< Has a cookie. Each packet repeats the credentials until one is answered.
    established,
  };

  struct InitiatorState {
    TimePoint send_time;
    std::uint64_t cookie;
  };

  std::optional<SessionId> get_remote_session() const {
    return has_remote_session ? std::optional(remote_session) : std::nullopt;
  }

  /// Until its first packet, an initiated link does not depend on the ticket.
  bool has_presented_credentials() const {
    return state == State::established || (state == State::opening && sent_packet_count > 0);
  }

  LinkId id{};
  [[no_unique_address]] Endpoint remote;
  State state = State::idle;
  std::uint8_t hello_count = 0;
  bool is_initiator : 1 = false;
  /// The initiator of this accepted link has presented a ticket.
  bool has_remote_session : 1 = false;
  /// Whether the initiator has sent to Channel::presence_index, and to any other channel.
  bool has_index_traffic : 1 = false;
  bool has_other_traffic : 1 = false;
  /// This initiated link has sent an `open` without a ticket since its handshake began.
  bool is_anonymous : 1 = false;
  ConnectionId connection_id{};
  /// While awaiting_cookie, when the handshake began.
  TimePoint receive_time;
  RttEstimator rtt;
  std::uint64_t sent_packet_count = 0;
  crypto::ReplayWindow replay_window;
  /// Of both directions, whose nonces are disjoint. From the cookie until the first packet, it is
  /// the responder's exchange key.
  crypto::Key key{};
  /// `is_initiator` selects the member.
  union {
    InitiatorState initiator{};
    SessionId remote_session;
  };
};

static_assert(sizeof(Link) <= 112, "a simulation holds about ten links for each client");

/// A peer's links. A client's few are searched linearly; hash tables exist only while there are
/// many. A reference to a link is valid until the link is erased.
class LinkSet {
 public:
  LinkSet();
  ~LinkSet();

  /// Assigns the id. An initiated link must be idle.
  Link& add_link(const Link& link);
  /// In an order that varies between processes.
  std::vector<const Link*> list_links() const;
  /// Calls `predicate` in an order that varies between processes.
  void erase_links(absl::FunctionRef<bool(const Link&)> predicate);

  /// Takes an idle initiated link to Link::State::awaiting_cookie.
  void start_handshake(Link& link, ConnectionId connection_id);
  /// Makes an initiated link idle, so that its connection id no longer finds it.
  void reset_link(Link& link);
  /// Resets those that have presented their credentials and satisfy `predicate`.
  void reset_initiated_links(absl::FunctionRef<bool(const Link&)> predicate);

  Link* find_link(LinkId id) const;
  Link* find_initiated_link(const Address& address) const;
  Link* find_initiated_link(ConnectionId connection_id) const;
  Link* find_accepted_link(ConnectionId connection_id) const;

  bool is_indexed() const { return indexes_ != nullptr; }
  /// Starts to load the indexes, or without them all links.
  void prefetch_links(PrefetchBatch& batch) const;
  /// Starts to load the link's slot in its index at depth 0, and the link at depth 1. Returns the
  /// link at any greater depth.
  const Link* prefetch_link(int depth, bool is_initiator, ConnectionId connection_id,
                            PrefetchBatch& batch) const;

 private:
  struct Indexes;

  void index_link(std::unique_ptr<Link> owned_link);
  void erase_indexed_links(absl::FunctionRef<bool(const Link&)> predicate);
  /// Uses `index` if there are indexes, and otherwise `is_match`.
  Link* search_links(auto index, const auto& key, const auto& is_match) const;

  /// Empty while there are indexes, which then own the links.
  absl::InlinedVector<std::unique_ptr<Link>, attachments_max> unindexed_links_;
  std::unique_ptr<Indexes> indexes_;
  /// The link last found, which is nearly always the next one looked up.
  mutable Link* recent_link_ = nullptr;
  std::uint32_t created_link_count_ = 0;
};

}  // namespace cedarline::link
