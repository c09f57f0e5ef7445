#pragma once

#include <algorithm>
#include <functional>

#include "overlay/services.hpp"
#include "peer/attachment/attachment_set.hpp"

namespace cedarline::peer {

/// Decides when attachment needs the directory: when the overlay offers no supernode, and when
/// callers could learn none of the client's attachments. Every request adds to the directory's load
/// in a storm, so both are delayed and backed off. It also reports when no attachment holds the
/// client's takeover notices, because one of these requests may then spare a validation.
class DirectoryFallback {
 public:
  /// `handle_result` runs after each request, with the addresses to try, in that order.
  using ResultHandler = std::function<void(TimePoint now, std::span<const Address> supernodes)>;

  DirectoryFallback(overlay::Context& context, overlay::DirectoryService& directory,
                    AttachmentSet& attachments, ResultHandler handle_result);

  void start_session(TimePoint now, std::span<const Address> supernodes);

  /// A peer of the overlay has answered. It knows of any supernode that the directory knows of.
  void handle_overlay_response(TimePoint now, const Address& source);

  /// Takes the pool's size that an attachment has reported.
  void record_supernode_count(std::uint32_t count) {
    peak_supernode_count_ = std::max(peak_supernode_count_, count);
  }

  /// An attachment was given up for its silence, or has begun to drain.
  void count_failed_attachment() { failure_count_ += failure_count_ < attachments_max ? 1 : 0; }

  /// Skips the delay of a pending request for supernodes, which a silent call cannot afford. If no
  /// attachment has answered its latest request, it does not wait until they are overdue either.
  void expedite_fetch(TimePoint now);

  /// Ends the back-off of requests that failed while the client was cut off.
  void handle_reconnection() { earliest_request_time_ = TimePoint::min(); }

  /// Call after every change of the attachments, and at poll_timeout().
  void update_requests(TimePoint now);
  TimePoint poll_timeout() const;

 private:
  void update_notice_holders(TimePoint now, bool is_hint_stale);
  void send_request(TimePoint now);
  void set_location_hint(overlay::AddressList held, std::span<const Address> sample);
  void update_pool_silence(TimePoint now, const overlay::PoolSample& sample);
  bool is_pool_unreachable(TimePoint now) const;
  Duration draw_fetch_delay(TimePoint now) const;

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  AttachmentSet& attachments_;
  ResultHandler handle_result_;
  TimePoint fetch_time_ = no_deadline;
  /// Of a request that expedite_fetch makes although attachments still count as healthy.
  TimePoint early_fetch_time_ = no_deadline;
  /// Responses postpone fetch_time_ no further than this.
  TimePoint fetch_time_limit_ = no_deadline;
  TimePoint hint_update_time_ = no_deadline;
  TimePoint earliest_request_time_ = TimePoint::min();
  TimePoint hint_retry_time_ = TimePoint::min();
  /// When an update of the hint last succeeded.
  TimePoint hint_set_time_ = TimePoint::min();
  TimePoint request_time_ = TimePoint::min();
  /// Until then, the pool's size bounds the back-off. Only an attachment, of any session, sets it:
  /// the pool's size does not bound the number of clients that it has never served.
  TimePoint replacement_deadline_ = TimePoint::min();
  /// Since then the client has been detached, and the directory has kept listing supernodes of the
  /// location hint, none of which has answered.
  TimePoint pool_silence_start_time_ = no_deadline;
  /// From the last reply, if that named no supernode.
  Duration stated_delay_max_ = Duration::max();
  /// The largest that the directory has reported since the client last had a healthy attachment.
  std::uint32_t supernode_count_ = 0;
  /// The largest that an attachment of any session has reported. The last report would not bound
  /// the number of clients, because it falls while a large pool drains.
  std::uint32_t peak_supernode_count_ = 0;
  std::uint32_t session_count_ = 0;
  std::uint8_t fetch_count_ = 0;
  /// Hint updates in a row that failed while every attachment found the directory silent.
  std::uint8_t silent_update_count_ = 0;
  /// Since the hint was set.
  std::uint8_t failure_count_ = 0;
  bool is_request_open_ = false;
  /// In this session.
  bool has_had_notice_holder_ = false;
  /// A notice may have been lost, and the next request is to validate the session.
  bool needs_validation_ = false;
};

}  // namespace cedarline::peer
