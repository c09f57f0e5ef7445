#pragma once

#include <memory>
#include <optional>
#include <string>

#include "overlay/witness_service.hpp"
#include "peer/session/account_commands.hpp"
#include "peer/session/display_name_reader.hpp"
#include "peer/session/key_renewal.hpp"
#include "peer/session/revocation_sender.hpp"
#include "peer/session/sign_in.hpp"

namespace cedarline::peer {

/// The device's session at the directory, from sign-in or resume to sign-out or replacement.
/// session.cpp has its life cycle, restored_session.cpp the time before its grant and the
/// replacement of its certificate, and session_requests.cpp the requests made under it.
class Session final : public overlay::Component,
                      public overlay::DirectoryService,
                      private SessionChannel,
                      private SignIn::Owner {
 public:
  /// Throws InputError if the stored session record has an unknown format or network.
  Session(overlay::Context& context, DirectoryClient::SupernodeSampler sample_supernodes);

  /// Takes create_account, sign_in, sign_out, change_password, update_profile and get_profile.
  /// `command.user` is normalized.
  void handle_command(TimePoint now, CommandId id, const Command& command);

  void require_lists(SignIn::ListCheck has_lists, SignIn::PageHandler handle_first_page) {
    sign_in_.require_lists(std::move(has_lists), std::move(handle_first_page));
  }

  void set_invisibility_loader(DeviceStore::InvisibilityLoader loader) {
    device_store_.set_invisibility_loader(loader);
  }

  /// `attachments` outlives every input. Its search then replaces the probes of supernodes, and
  /// handle_link_datagram must follow each datagram of wire::Family::link.
  void use_attachments(const overlay::AttachmentService& attachments) {
    client_.use_attachments(attachments);
  }
  void handle_link_datagram(TimePoint now) { sign_in_.handle_link_datagram(now); }

  /// Takes the datagrams of wire::Family::directory.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram);

  /// See DirectoryRequest. An empty schedule is the default of the request's kind.
  struct RequestPaths {
    TransmissionSchedule schedule;
    std::vector<Address> tunnels;
  };

  /// Ends this session if it has been replaced, and broadcasts the current one of `call_party`.
  void validate_session(TimePoint now, std::optional<UserId> call_party, const RequestPaths& paths,
                        overlay::Callback<> callback);

  /// For a session without a grant. Returns the versions that the directory holds.
  void validate_ticket(TimePoint now, TransmissionSchedule schedule,
                       overlay::Callback<overlay::DeviceState> callback);

  /// Also fetches takeover notices that no supernode has taken.
  void poll_notices(TimePoint now, std::optional<UserId> call_party,
                    overlay::Callback<std::vector<std::string>> callback);

  bool has_grant() const {
    return active_ && active_->info.confirmation == overlay::Confirmation::directory;
  }
  /// Returns whether there is a session for which `signed_in` has been reported.
  bool is_session_reported() const override {
    return active_ && active_->info.confirmation != overlay::Confirmation::none;
  }
  /// Returns whether the replacement of the certificate is about to end the granted session. A
  /// command that `needs_directory` also waits after an unanswered attempt.
  bool is_replacement_open(bool needs_directory) const;
  /// Returns whether the certificate may have expired after this device's own password change.
  bool may_be_revoked() const;
  /// Only the replacement in progress then lets the device dial.
  bool is_certificate_revoked() const { return sign_in_.is_certificate_revoked(); }
  /// Returns until when an open replacement delays a command that needs no directory.
  TimePoint get_replacement_hold_end(TimePoint arrival_time) const;
  /// A replacement waits until the dial has ended.
  void set_dialling(bool is_dialling) { is_dialling_ = is_dialling; }

  bool has_unstored_invisibility() const {
    return active_ && active_->unstored_presence == Presence::invisible;
  }
  bool is_waiting_for_slot() const {
    return sign_in_.is_resuming() && sign_in_.is_waiting_for_slot();
  }
  bool is_attached_before_grant() const { return active_ && !active_->attachments.empty(); }
  /// Enough witnesses, or the directory without a grant, have confirmed the ticket of the session.
  void handle_confirmation(TimePoint now);
  /// The same, but they hold a later list version than the stored one.
  void handle_witnessed_block(TimePoint now);
  /// The witnesses hold a later login of another installation.
  void handle_witnessed_takeover(TimePoint now);
  /// Returns the ticket of a restored session that a newer one has ended, while the resume has yet
  /// to give the cause; otherwise null.
  const crypto::Ticket* get_unexplained_ticket() const {
    return newer_session_ && !active_ && sign_in_.is_resuming() ? &newer_session_->ended_ticket
                                                                : nullptr;
  }
  std::uint64_t get_installation_id() const { return device_store_.get_record().installation_id; }
  /// Another ticket of this login has a process counter that is at least this session's.
  void handle_second_process(TimePoint now);
  /// The witnesses hold a later epoch of this installation.
  void handle_witnessed_epoch(TimePoint now);
  /// A command needs the grant, so a resume in the background does not wait for its back-off.
  void expedite_resume(TimePoint now);
  /// The resume makes them the location hint.
  void set_attachments(const overlay::AddressList& attachments);

  /// For the components that make their own requests.
  SessionChannel& get_channel() { return *this; }
  RequestQueue& get_queue() { return queue_; }
  DirectoryClient& get_directory_client() { return client_; }

  /// These two require a session.
  directory::RequestKey get_request_key() const;
  std::uint32_t get_supernode_count_at_grant() const { return active_->supernode_count; }
  std::uint8_t get_preferred_replica_index() const { return client_.get_preferred_replica_index(); }

  /// Empty when the device has no session to use or resume.
  const std::string& get_user_name() const { return device_store_.get_record().user_name; }

  /// Returns null unless a password sign-in is in progress.
  const std::string* get_password_sign_in_user() const {
    return sign_in_.get_password_sign_in_user();
  }
  /// Returns whether the password sign-in is stalled, and its user has a stored session that can
  /// call meanwhile.
  bool has_interim_session() const {
    return sign_in_.is_stalled(get_user_name()) && (active_ || may_restore_session_);
  }
  TimePoint get_grant_deadline() const { return sign_in_.get_grant_deadline(); }
  /// Calls `callback` once: when no revocation is pending, after a failed attempt, or at
  /// `deadline`.
  void await_revocations(TimePoint now, TimePoint deadline, RevocationSender::Callback callback);

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_session_seen(TimePoint now, const overlay::SeenSession& session) override;
  void handle_call_party_changed(TimePoint /*now*/, std::optional<UserId> user) override {
    call_party_ = user;
  }
  void handle_notice_route_changed(TimePoint now, const overlay::NoticeRoute& route) override;
  void handle_network_serial(TimePoint now, std::uint32_t serial,
                             std::optional<Address> supernode) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;
  /// Waits for one attempt to store `invisible`, or the user's next device would be visible, and
  /// for one attempt of a replacement or a revocation, or a copy would stay valid.
  bool is_ready_to_exit() const override;

  const overlay::SessionInfo* get_session() const override {
    return active_ ? &active_->info : nullptr;
  }
  bool is_signing_in() const override { return sign_in_.is_in_progress(); }
  Duration draw_request_delay() override;
  /// See compute_background_backoff_max.
  Duration get_background_backoff_max() const;
  TimePoint get_ring_hold_end() const override;
  void restart_session(TimePoint now) override;
  void add_party_proof(const std::shared_ptr<overlay::PartyProof>& proof) override;
  void request_permit(TimePoint now, const link::SessionId& caller,
                      overlay::Callback<overlay::RingPermit> callback) override {
    send_permit_request(now, caller, std::move(callback), {});
  }
  void request_first_permit(TimePoint now, const link::SessionId& caller,
                            overlay::Callback<overlay::RingPermit> callback) override {
    send_permit_request(now, caller, std::move(callback), {}, /*needs_display_name=*/true);
  }
  void request_urgent_permit(TimePoint now, const link::SessionId& caller,
                             overlay::Callback<overlay::RingPermit> callback) override {
    send_permit_request(now, caller, std::move(callback), answer_schedule);
  }
  void request_answer_check(TimePoint now, const link::SessionId& caller,
                            overlay::Callback<overlay::RingPermit> callback) override {
    send_permit_request(now, caller, std::move(callback), {}, /*needs_display_name=*/false,
                        /*accepts_answer_check=*/true);
  }
  TimePoint get_proposal_notice_time() const override { return client_.get_proposal_notice_time(); }
  void store_presence(TimePoint now, Presence presence,
                      directory::InvisibilityVersion version) override;
  void replace_presence_key(TimePoint now, overlay::Callback<> callback) override;
  void fetch_location_hint(TimePoint now, UserId user,
                           overlay::Callback<overlay::Location> callback) override;
  void fetch_supernodes(TimePoint now, const overlay::AddressList& attachments, bool needs_partners,
                        overlay::Callback<overlay::PoolSample> callback) override;
  void report_role(TimePoint now, const overlay::RoleReport& report,
                   overlay::Callback<overlay::PoolSample> callback) override;
  void fetch_contact_list(TimePoint now, overlay::Callback<overlay::ContactList> callback) override;
  void fetch_contact_list_in_background(TimePoint now,
                                        overlay::Callback<overlay::ContactList> callback) override;
  void fetch_contact_access(TimePoint now, UserId contact, std::uint32_t key_version,
                            overlay::Callback<overlay::ContactAccess> callback) override;
  void fetch_display_names(TimePoint now, const std::vector<UserId>& users, TimePoint deadline,
                           const overlay::DisplayNameCallback& callback) override {
    read_display_names(now, *this, users, deadline, callback);
  }
  std::function<void(TimePoint now)> hold_requests() override { return queue_.hold_requests(); }
  void change_list(TimePoint now, CommandKind kind, const std::string& user_name,
                   overlay::Callback<overlay::ListChangeResult> callback) override;

 private:
  /// Before its grant, a session has the credentials of the device.
  struct ActiveSession : SessionCredentials {
    overlay::SessionInfo info;
    /// At the grant.
    std::uint32_t supernode_count = 0;
    /// From the grant on: the tag with which a copy of this state directory resumes.
    crypto::LoginTag resume_tag{};
    std::uint32_t write_sequence = 0;
    std::uint32_t hint_sequence = 0;
    std::uint32_t presence_sequence = 0;
    /// The latest choice, until the directory has confirmed it; otherwise `offline`.
    Presence unstored_presence = Presence::offline;
    /// A request of store_presence, or the delay after it, is in progress.
    bool is_storing_presence = false;
    std::uint8_t presence_failure_count = 0;
    std::uint8_t unconfirmed_hint_count = 0;
    bool has_unsettled_write = false;
    /// The directory may have applied a password change, and so waits for a replacement.
    bool may_need_replacement = false;
    /// A call of extend_certificate is scheduled.
    bool is_extension_scheduled = false;
    /// Of `unstored_presence`.
    directory::InvisibilityVersion invisibility_version{};
    /// These two only before the grant.
    std::uint64_t resume_token = 0;
    overlay::AddressList attachments;

    link::SessionId get_id() const { return {info.ticket.claims.user, info.ticket.claims.epoch}; }
  };

  struct NewerSession {
    overlay::SeenSession session;
    /// Of the restored session. Links present it, so that supernodes ask the witnesses.
    crypto::Ticket ended_ticket;
  };

  enum class RequestKind : std::uint8_t { read, write };

  AccountCommands& get_account_commands();
  void send_unstored_presence(TimePoint now);
  Result<> start_command(TimePoint now, CommandId id, const Command& command);
  /// Replies when the revocation is stored and the directory has had one attempt to confirm it.
  void sign_out(TimePoint now, CommandId id);
  /// The active session's own request takes no sign-in slot, so it precedes the stored revocation.
  UnstoredChoice announce_sign_out(TimePoint now);
  /// See RevocationSender::start_attempt. It does nothing if none is pending.
  void send_revocations(TimePoint now, RevocationSender::Callback callback = {});
  /// For a record that the directory refuses, so that a failure does no harm.
  void discard_record(TimePoint now);
  /// For a session that the directory does not know, as after a restore.
  void resume_lost_session(TimePoint now);
  void replace_session(TimePoint now);
  void end_session(TimePoint now, overlay::Change change);
  void choose_replica(TimePoint now);
  /// `login_tag` is that of the newer session.
  void handle_superseded(TimePoint now, crypto::LoginTag login_tag = {});
  /// For a start that has found a provisional record.
  void report_unconfirmed_sign_in(TimePoint now, const std::string& user_name);
  /// Replaces `renewal_`, after a change of the session or of the network configuration.
  void plan_renewal(TimePoint now);
  void handle_renewal(TimePoint now, const KeyRenewal::Outcome& outcome);
  void handle_grant(TimePoint now, const directory::SignInGrant& grant,
                    const std::shared_ptr<const overlay::ContactList>& lists) override;
  void handle_final_refusal(TimePoint now, ErrorCode code, bool was_resume) override;
  void handle_outdated_version(TimePoint now) override;
  overlay::SessionInfo describe_grant(const directory::SignInGrant& grant,
                                      const crypto::Ticket& ticket) const;
  void start_granted_session(TimePoint now, const directory::SignInGrant& grant,
                             const std::shared_ptr<const overlay::ContactList>& lists);
  void report_sign_in(TimePoint now) const;
  bool is_active(const link::SessionId& id) const { return active_ && active_->get_id() == id; }

  /// Signs with the stored certificate's key.
  crypto::Ticket sign_ticket(Epoch epoch, crypto::LoginTag login_tag) const;
  /// After the stored certificate has been signed with a key of another generation.
  void renew_ticket(TimePoint now);
  void handle_counter_stored(TimePoint now) override;
  void handle_stalled_sign_in(TimePoint now) override;
  void complete_resume_request(directory::ResumeRequest& request) const override;
  void continue_restored_session(TimePoint now, const directory::SignInGrant& grant);
  /// For a request that the directory has refused before the session's grant.
  void handle_restored_refusal(TimePoint now, const directory::Failure& failure,
                               std::uint64_t token_nonce);
  void handle_token_adopted(TimePoint now) override;
  bool may_have_session() const override { return active_ || may_restore_session_; }
  bool is_session_busy() const override;
  /// Of the open attempt of a replacement; otherwise TimePoint::min().
  TimePoint get_attempt_hold_end() const;
  void require_replacement();
  bool is_session_in_use() const;
  bool is_replacement_due() const;
  bool is_resume_postponed() const override;
  bool has_attachment_search() const override {
    return active_ && client_.has_attachment_service();
  }
  /// After a password change, keeps the certificate valid until its replacement.
  void schedule_extension(TimePoint now);
  void extend_certificate(TimePoint now);
  /// Starts a replacement, or suspends its retries.
  void update_replacement(TimePoint now);

  bool is_session_pending() const override { return !has_grant() && is_signing_in(); }
  bool has_unsettled_write() const override { return active_ && active_->has_unsettled_write; }
  bool is_tunnelled() const override { return client_.is_tunnelled(); }
  void send_request(TimePoint now, directory::proto::SessionRequest request, TimePoint deadline,
                    DirectoryResponseCallback callback) override {
    send_request(now, std::move(request), deadline, std::move(callback), {});
  }
  void send_request(TimePoint now, directory::proto::SessionRequest request, TimePoint deadline,
                    DirectoryResponseCallback callback, RequestPaths paths);
  /// For a permit or a validation. It repeats the request with the proof of `party` if the
  /// directory asks for that. An epoch of 0 selects the user's latest proof.
  void send_party_request(TimePoint now, const link::SessionId& party,
                          directory::proto::SessionRequest request, TimePoint deadline,
                          DirectoryResponseCallback callback, const RequestPaths& paths);
  void send_permit_request(TimePoint now, const link::SessionId& caller,
                           overlay::Callback<overlay::RingPermit> callback,
                           TransmissionSchedule schedule, bool needs_display_name = false,
                           bool accepts_answer_check = false);
  /// `restored_nonce` is that of the request's resume token, if it preceded the grant.
  Result<directory::proto::Response> interpret_answer(TimePoint now,
                                                      const link::SessionId& session_id,
                                                      std::optional<std::uint64_t> restored_nonce,
                                                      RequestKind kind,
                                                      const DirectoryAnswer& answer);

  overlay::Context& context_;
  DeviceStore device_store_;
  TimerQueue timers_;
  DirectoryClient client_;
  SignIn sign_in_;
  RequestQueue queue_;
  /// Null until its first use.
  std::unique_ptr<AccountCommands> account_commands_;
  /// Few inputs read it, so it is outside the cache lines that Peer::prefetch_state loads.
  std::unique_ptr<ActiveSession> active_;
  /// Null while the secrets are of the current key generation.
  std::unique_ptr<KeyRenewal> renewal_;
  /// Null until its first use.
  std::unique_ptr<RevocationSender> revocation_sender_;
  std::optional<UserId> call_party_;
  /// The oldest first. Their calls own them.
  Lazy<std::vector<std::weak_ptr<overlay::PartyProof>>> party_proofs_;
  /// The highest session of this user that the resume in progress has yet to explain.
  std::unique_ptr<NewerSession> newer_session_;
  /// Until the first resume of this process has stored its counter, and again while a sign-in of
  /// the same user has set the restored session aside.
  bool may_restore_session_ = false;
  bool is_dialling_ = false;
};

}  // namespace cedarline::peer
