#pragma once

#include "protocol/presence/messages.hpp"

namespace cedarline::presence {

/// A client's use of the index, through one of its attachments: it keeps its own record published
/// and its subscription in place. The server is the primary or, if that does not answer, the next
/// attachment.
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
  void handle_greeting(TimePoint now, const Address& supernode, const pb::Greeting& greeting);
  /// Reads the index's copy of the own record, and publishes again if that is lost or detached.
  void handle_own_update(TimePoint now, const Update& update);

  void mark_record_changed(TimePoint now);
  void mark_subscription_changed(TimePoint now, UserId user);
  bool is_current_stream(StreamId stream) const;
  bool try_accept_round(std::uint64_t round) { return state_.subscription.try_accept_round(round); }

  /// Returns the attachments, the server first.
  overlay::AddressList list_servers() const;

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const {
    return std::min(state_.send_time, state_.confirmation_deadline);
  }

 private:
  using Leases = std::array<Lease, attachments_max>;

  struct Grant {
    Lease lease{};
    std::uint32_t registration = 0;
  };

  struct State {
    /// That of the last record signed. Its epoch is 0 without a session.
    Version version;
    Leases published_leases{};
    /// Oldest first. A greeting may arrive before its attachment is confirmed.
    std::vector<Grant> grants;
    Lease server{};
    Lease failed_server{};
    /// The first attachment when the server was selected.
    Lease primary{};
    Subscription subscription;
    bool is_content_changed = false;
    bool is_record_changed = false;
    std::uint8_t unconfirmed_count = 0;
    TimePoint publication_time = TimePoint::min();
    TimePoint confirmation_deadline = no_deadline;
    TimePoint send_time = no_deadline;
  };

  /// Returns the leases of the attachments, in their order, followed by zeros.
  Leases list_leases() const;
  void schedule_send(TimePoint time);
  void select_server(const Leases& leases, UserId own_user);
  void publish_record(TimePoint now, const crypto::Ticket& ticket, const Leases& leases);
  void send_subscription(TimePoint now, UserId own_user);
  void send_request(TimePoint now, const pb::Request& request);
  void handle_failure(TimePoint now);

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  overlay::AttachmentService& attachments_;
  link::Port& port_;
  Owner& owner_;
  State state_;
};

}  // namespace cedarline::presence
