#pragma once

#include "peer/presence/unknown_contacts.hpp"
#include "protocol/presence/messages.hpp"

namespace cedarline::presence {

/// A client's use of the index, through one of its attachments: it keeps its own record published
/// and its subscription in place, and compares both with each Check of the server. The server is
/// the primary or, if that does not answer or is unsuitable, the next attachment.
class IndexConnection {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    virtual bool has_presence_key() const = 0;
    /// Sets every field of `body` but the leases.
    virtual void fill_record_body(const Version& version, RecordBody& body) const = 0;
    virtual std::vector<UserId> list_watched_users() const = 0;
    /// Returns nothing if `user` is not watched.
    virtual std::optional<Version> get_held_version(UserId user) const = 0;
    /// Of the watched users and of their held versions.
    virtual Digest compute_subscription_digest() const = 0;
    /// Called with each Check that confirms the held versions, and when none has for too long.
    virtual void handle_uncertainty(TimePoint now, const Uncertainty& uncertainty) = 0;
  };

  IndexConnection(overlay::Context& context, overlay::DirectoryService& directory,
                  overlay::AttachmentService& attachments, link::Port& port, Owner& owner)
      : context_(context),
        directory_(directory),
        attachments_(attachments),
        port_(port),
        owner_(owner) {}

  void start_session(TimePoint now);
  void end_session() { state_ = {}; }

  void handle_attachments_changed(TimePoint now);
  void handle_check(TimePoint now, const Address& supernode, const pb::Check& check);
  void handle_stream_closed(TimePoint now, const Address& supernode, StreamId stream);

  void mark_record_changed(TimePoint now, Granularity change = Granularity::content);
  void mark_subscription_changed(TimePoint now, UserId user);
  bool is_current_stream(const Address& supernode, StreamId stream) const;
  bool try_accept_round(std::uint32_t round) { return state_.subscription.try_accept_round(round); }

  /// Returns the attachments, the server first.
  overlay::AddressList list_servers() const;

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min({state_.send_time, state_.poll_time, state_.resume_time, state_.expiry_time});
  }

 private:
  using Leases = std::array<Lease, attachments_max>;

  struct State {
    /// That of the last record signed. Its epoch is 0 without a session.
    Version version;
    Leases published_leases{};
    Address server;
    Address failed_server;
    /// The first attachment when the server was selected.
    Address primary;
    /// 0 until the server's first Check.
    Lease server_lease{};
    Subscription subscription;
    /// What has changed since the last record, and since when.
    std::optional<Granularity> change;
    std::uint8_t publications_in_flight_count = 0;
    std::uint8_t failure_count = 0;
    /// The refusals for a quota since a server last accepted the whole subscription.
    std::uint8_t quota_refusal_count = 0;
    /// The servers since the last complete Check.
    std::uint8_t incomplete_server_count = 0;
    /// The servers that were left for an unconfirmed group, since one confirmed every group.
    std::uint8_t unconfirmed_server_count = 0;
    /// The polls of this stream that an approaching or past expiry has caused.
    std::uint8_t early_poll_count = 0;
    /// No Check has confirmed the held versions since the last expiry.
    bool is_expired = false;
    /// While set, changes that can wait cause neither a record nor a new subscription.
    bool is_index_backlogged = false;
    bool has_unpublished_standby = false;
    TimePoint change_time = no_deadline;
    TimePoint publication_time = TimePoint::min();
    TimePoint selection_time;
    TimePoint poll_time = no_deadline;
    TimePoint send_time = no_deadline;
    /// While set, the stream watches nobody and serves only to publish the record.
    TimePoint resume_time = no_deadline;
    /// When every contact is shown as unknown, unless a Check confirms the held versions first.
    TimePoint expiry_time = no_deadline;
  };

  void schedule_send(TimePoint time) { state_.send_time = std::min(state_.send_time, time); }
  void mark_changed(TimePoint now, Granularity change);
  bool try_leave_unconfirmed_server(const pb::Check& check);
  /// Postpones the expiry as far as `check` allows, and polls early if that is not far enough.
  void confirm_versions(TimePoint now, const pb::Check& check);
  void select_server(TimePoint now);
  void open_stream(TimePoint now);
  bool is_subscription_suspended() const { return state_.resume_time != no_deadline; }
  void suspend_subscription(TimePoint now);
  void resume_subscription(TimePoint now);
  /// Publishes a record if the last one is outdated, or schedules that.
  void update_record(TimePoint now, const crypto::Ticket& ticket);
  void publish_record(TimePoint now, const crypto::Ticket& ticket, const Leases& leases);
  void send_request(TimePoint now, const pb::Request& request);
  void handle_response(TimePoint now, bool is_subscription,
                       const std::optional<pb::Response>& response);
  void send_stream_closure(TimePoint now, const Address& supernode, StreamId stream);
  void leave_server(TimePoint now);

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  overlay::AttachmentService& attachments_;
  link::Port& port_;
  Owner& owner_;
  State state_;
  /// Stream ids increase, so a server recognizes a late request of a replaced stream.
  std::uint32_t stream_count_ = 0;
};

}  // namespace cedarline::presence
