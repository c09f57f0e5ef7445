#pragma once

#include "overlay/services.hpp"
#include "protocol/attachment/protocol.hpp"
#include "supernode/election/reachability.hpp"
#include "supernode/election/role_reporter.hpp"
#include "supernode/host/starvation_detector.hpp"

namespace cedarline::supernode {

/// Decides when a peer serves without the election's evidence, because clients have no other
/// supernode: untested, after a restart of the pool, or for a starved client. It sends nothing.
class FallbackPolicy {
 public:
  FallbackPolicy(const overlay::AttachmentService& attachments, const Reachability& reachability,
                 const RoleReporter& reporter)
      : attachments_(attachments), reachability_(reachability), reporter_(reporter) {}

  void start_run(TimePoint now) { start_time_ = attached_time_ = now; }
  void start_term() { starvation_detector_ = {}; }
  void handle_tick(TimePoint now, bool may_serve);
  /// Takes a request that arrived while this peer did not serve. `is_own` means from its own
  /// client.
  void add_refused_request(TimePoint now, UserId user, const attachment::ServerMessage& request,
                           bool is_own);

  /// The same for a request that was refused before its handshake.
  void add_refused_preview(TimePoint now) { refusal_time_ = now; }

  /// Returns the retry time of a refusal by a peer that knows of no supernode.
  std::uint32_t scale_retry_after_ms(TimePoint now, std::uint32_t retry_after_ms) const;
  bool is_asked_by_clients(TimePoint now) const;
  /// Returns whether a client finds no supernode in a pool that may consist of untested ones, and
  /// too few candidates exist to leave the role to them.
  bool is_needed_by_small_pool(TimePoint now) const;
  /// Returns whether to serve for a client that finds no supernode.
  bool evaluate_starvation(TimePoint now, Random& random);
  bool may_serve_untested(TimePoint now) const;
  /// For a peer that has served for `term_duration`, and has no client but its own.
  bool should_end_unused_term(Duration term_duration) const;

 private:
  bool has_starved_client(TimePoint now) const;
  std::uint32_t estimate_candidate_count() const;

  const overlay::AttachmentService& attachments_;
  const Reachability& reachability_;
  const RoleReporter& reporter_;
  StarvationDetector starvation_detector_;
  TimePoint start_time_;
  /// When this peer last had an attachment, or no session.
  TimePoint attached_time_;
  /// When a client, which may be this peer itself, last asked to attach while this peer did not
  /// serve.
  TimePoint refusal_time_ = TimePoint::min();
  TimePoint starvation_draw_time_ = TimePoint::min();
};

}  // namespace cedarline::supernode
