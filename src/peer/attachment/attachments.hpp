#pragma once

#include "base/prefetch.hpp"
#include "base/rate_limiter.hpp"
#include "overlay/services.hpp"
#include "peer/attachment/attachment_set.hpp"
#include "peer/attachment/cold_standby.hpp"
#include "peer/attachment/directory_fallback.hpp"
#include "peer/attachment/forwarding_check.hpp"
#include "peer/attachment/keepalive_schedule.hpp"
#include "peer/attachment/supernode_cache.hpp"

namespace cedarline::attachment {
class AttachRequest;
class AttachResponse;
}  // namespace cedarline::attachment

namespace cedarline::peer {

/// Keeps a signed-in client attached to one primary supernode and its standbys. Every input only
/// records what it learned; update_attachments then takes whatever steps are due.
class Attachments final : public overlay::Component,
                          public overlay::AttachmentService,
                          private link::Handler {
 public:
  Attachments(overlay::Context& context, overlay::DirectoryService& directory);

  void set_invisible(TimePoint now, bool is_invisible) override;
  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_timeout(TimePoint now) override { update_attachments(now); }
  TimePoint poll_timeout() const override { return deadline_; }
  void prefetch_entries(PrefetchBatch& batch) const;

  /// While every reachable supernode is full, the first is a standby too.
  const overlay::AddressList& get_attachments() const override { return published_; }
  std::vector<Address> sample_supernodes(std::size_t count) override;
  std::vector<Address> list_candidates() const override {
    return {cache_.get_candidates().begin(), cache_.get_candidates().end()};
  }
  std::optional<Address> get_cold_standby() const override { return cold_standby_.get_address(); }
  void set_fast_detection(TimePoint now, bool is_enabled) override;
  void report_unresponsive(TimePoint now, const Address& supernode) override;
  void report_missing_relay(TimePoint now) override;
  void report_own_service(TimePoint now, const Address& address) override;

  /// Returns up to `count` supernodes through which the directory may be reachable.
  std::vector<Address> sample_tunnels(std::size_t count);

  /// See SupernodeCache::commit_entries.
  void commit_supernodes(TimePoint now, TimePoint deadline,
                         const std::function<void(TimePoint now)>& callback) {
    cache_.commit_entries(now, deadline, callback);
  }

  bool has_primary() const { return has_primary_; }
  /// get_attachments also lists silent ones, until they are replaced.
  bool has_responsive_attachment() const {
    return entries_.count_entries([](const Attachment& entry) {
      return entry.is_confirmed() && !entry.is_overdue;
    }) > 0;
  }

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  void handle_unknown_link(TimePoint now, const Address& address) override;
  void handle_handshake(TimePoint now) override;
  void handle_late_response(TimePoint now, const Address& address) override;
  void handle_activation(TimePoint now, const Address& supernode);
  void start_session(TimePoint now);
  void end_session(TimePoint now, bool is_signing_out);

  void update_attachments(TimePoint now);
  void count_timeouts(TimePoint now);
  void mark_overdue(TimePoint now, Attachment& entry);
  bool is_disconnected() const;
  void handle_reconnection(TimePoint now);
  /// Each returns when it must be called again.
  TimePoint ping_attachments(TimePoint now);
  TimePoint upgrade_standby(TimePoint now);
  TimePoint search_supernodes(TimePoint now);
  TimePoint search_candidates(TimePoint now);
  /// Returns whether the set has room, if need be without an attempt that is overdue.
  bool try_free_entry(TimePoint now);
  void abandon_surplus_attempts(TimePoint now);
  /// Returns from when the SendBudget allows another attempt.
  TimePoint get_budget_time() const;
  Duration draw_search_delay();
  std::optional<Address> select_resume_supernode(TimePoint now);
  void publish_attachments(TimePoint now);
  void update_silence(TimePoint now);
  void publish_shortage(TimePoint now);
  void publish_notice_route(TimePoint now);
  std::size_t get_target_count() const;

  Duration get_liveness_timeout(TimePoint now, const Attachment& entry);
  void send_attach(TimePoint now, Attachment& entry);
  void fill_request(TimePoint now, const Attachment& entry, attachment::AttachRequest& request);
  void send_detach(TimePoint now, const Address& address, bool is_signing_out);
  void handle_result(TimePoint now, const Address& address, std::uint32_t request_number,
                     std::optional<ByteView> payload);
  void handle_admission(TimePoint now, Attachment& entry,
                        const attachment::AttachResponse& response);
  void handle_loss(TimePoint now, const Attachment& entry, Duration retry_delay);
  void remove_overdue_attachments(TimePoint now);
  void leave_supernode(TimePoint now, Attachment entry);
  void remove_entry(TimePoint now, Address address, Duration retry_delay);
  void add_referrals(TimePoint now, const attachment::AttachResponse& response);
  void probe_attachments(TimePoint now);
  TimePoint get_next_keepalive_time(TimePoint now, const Attachment& entry) const;

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  link::Port port_;
  SupernodeCache cache_;
  AttachmentSet entries_;
  ForwardingCheck forwarding_check_;
  DirectoryFallback directory_fallback_;
  ColdStandby cold_standby_{context_, port_, cache_};
  overlay::AddressList published_;
  /// `published_` when is_silent_ was last set, until one of them answers late.
  overlay::AddressList silent_attachments_;
  TimePoint deadline_ = no_deadline;
  KeepaliveSchedule keepalives_;
  TimePoint next_search_time_;
  RateLimiter probe_limiter_;
  TimePoint ping_time_ = TimePoint::min();
  /// When the client last had a healthy attachment, or its session began.
  TimePoint attached_time_;
  /// When is_silent_ was set.
  TimePoint silence_time_;
  TimePoint candidate_attempt_time_ = TimePoint::min();
  TimePoint next_referral_time_;
  TimePoint next_candidate_time_ = TimePoint::min();
  /// Up to here, the client had a primary or has reported that it had none.
  TimePoint waiting_report_time_;
  overlay::NoticeRoute notice_route_;
  std::uint32_t supernode_count_ = 0;
  std::uint32_t request_count_ = 0;
  /// Since the last admission or loss.
  std::uint8_t search_attempt_count_ = 0;
  /// Unanswered attempts since the client last had a healthy attachment.
  std::uint8_t unanswered_attempt_count_ = 0;
  /// Requests that have become overdue since any supernode last answered.
  std::uint8_t silent_request_count_ = 0;
  bool is_silent_ = false;
  /// Since the client last had a healthy attachment.
  std::uint8_t candidate_attempt_count_ = 0;
  /// Set while a lost primary has no replacement.
  TimePoint shortage_time_ = no_deadline;
  bool is_candidate_next_ = false;
  bool is_active_ = false;
  bool is_invisible_ = false;
  bool has_primary_ = false;
  bool has_fast_detection_ = false;
};

}  // namespace cedarline::peer
