#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/lazy.hpp"
#include "peer/session/connectivity_probe.hpp"
#include "peer/session/device_store.hpp"
#include "peer/session/directory_client.hpp"
#include "peer/session/grant_list_reader.hpp"
#include "peer/session/password_proofs.hpp"
#include "peer/session/token_upload.hpp"
#include "protocol/directory/messages.pb.h"

namespace cedarline::peer {

/// Runs one password sign-in or resume at a time, as a series of attempts. Each attempt is granted,
/// or ends in a `sign_in_refused` event, within command_timeout. All attempts carry the same
/// condition or the time of the command, so a retry never displaces a newer login.
class SignIn {
 public:
  class Owner {
   public:
    virtual ~Owner() = default;
    /// The DeviceStore holds the device that was granted the session.
    /// `lists` is null unless the sign-in has read them.
    virtual void handle_grant(TimePoint now, const directory::SignInGrant& grant,
                              const std::shared_ptr<const overlay::ContactList>& lists) = 0;
    virtual void handle_final_refusal(TimePoint now, ErrorCode code, bool was_resume) = 0;
    /// The operator's minimum version refuses the resume, which is retried.
    virtual void handle_outdated_version(TimePoint /*now*/) {}
    /// An attempt of a password sign-in has failed with `unavailable`, and is retried.
    virtual void handle_stalled_sign_in(TimePoint /*now*/) {}
    /// The resume's counter is durable, so no other process of this device has it.
    virtual void handle_counter_stored(TimePoint /*now*/) {}
    /// The record has the resume token of a password change whose outcome was unknown.
    virtual void handle_token_adopted(TimePoint /*now*/) {}
    /// Returns whether `signed_in` has been reported. A resume then reports only a final refusal.
    virtual bool is_session_reported() const { return false; }
    /// Returns whether the next attempt of the resume must wait.
    virtual bool is_resume_postponed() const { return false; }
    /// Returns whether the device has a session, or is about to restore one.
    virtual bool may_have_session() const { return false; }
    /// Returns whether a replacement would end a call, or fail a request.
    virtual bool is_session_busy() const { return false; }
    /// Returns whether a session is searching for attachments, or has them.
    virtual bool has_attachment_search() const { return false; }
    /// Adds what a restored session has done since the resume began.
    virtual void complete_resume_request(directory::ResumeRequest& /*request*/) const {}
  };

  /// Returns whether the device holds the lists that `grant` names.
  using ListCheck = std::function<bool(const directory::SignInGrant& grant)>;
  /// Takes the first page of the lists, after a grant that has not waited for the others.
  using PageHandler = std::function<void(TimePoint now, const overlay::ContactList& page)>;

  SignIn(overlay::Context& context, DirectoryClient& client, DeviceStore& device_store,
         TimerQueue& timers, Owner& owner)
      : context_(context),
        client_(client),
        device_store_(device_store),
        timers_(timers),
        owner_(owner) {}

  /// From then on, a password sign-in succeeds only together with the lists that the device lacks.
  void require_lists(ListCheck has_lists, PageHandler handle_first_page) {
    has_lists_ = std::move(has_lists);
    handle_first_page_ = std::move(handle_first_page);
  }

  /// Each cancels the sign-in in progress, or completes it if that is too late. A resume requires
  /// a stored device. That of a restored session `keeps_counter`.
  void start_resume(TimePoint now, bool keeps_counter = false);
  void start_password_sign_in(TimePoint now, CommandId id, const Command& command);
  void cancel_sign_in(TimePoint now);

  bool is_in_progress() const { return progress_ != nullptr; }
  bool is_resuming() const { return progress_ && progress_->is_resume(); }
  bool is_resume_attempt_open() const { return is_resuming() && progress_->is_attempt_open; }
  /// Returns whether the directory has answered the first step of the replacement in progress.
  bool is_certificate_revoked() const { return progress_ && progress_->is_certificate_revoked; }
  /// Returns whether its second step may commit, which ends the session at an unknown time.
  bool is_replacement_sent() const { return progress_ && progress_->is_replacement_sent; }
  /// Requires an open attempt.
  TimePoint get_attempt_deadline() const { return progress_->timer; }
  /// Returns by when the latest grant must be reported.
  TimePoint get_grant_deadline() const { return grant_deadline_; }
  /// Returns whether the directory answers, but has postponed the sign-in.
  bool is_waiting_for_slot() const {
    return progress_ && progress_->unanswered_attempt_count == 0 &&
           (!progress_->is_attempt_open || client_.get_refusal_time() != TimePoint::min());
  }
  /// Returns whether neither a replica nor a supernode answers the resume's probes.
  bool is_resume_cut_off() const {
    return is_resuming() && progress_->connectivity_probe &&
           progress_->connectivity_probe->is_disconnected();
  }
  /// Returns whether a resume may have committed without this device's knowledge.
  bool is_resume_unsettled() const {
    return is_resuming() && (progress_->is_attempt_open || progress_->unanswered_attempt_count > 0);
  }
  /// Returns whether an attempt of the password sign-in of `user_name` has failed with
  /// `unavailable`. Such a sign-in can take hours.
  bool is_stalled(const std::string& user_name) const {
    return progress_ && progress_->is_stalled && progress_->user_name == user_name;
  }
  /// Returns null unless a password sign-in is in progress.
  const std::string* get_password_sign_in_user() const {
    return progress_ && !progress_->is_resume() ? &progress_->user_name : nullptr;
  }

  /// Returns whether the sign-in in progress is the login of `user_name` that has `login_tag`.
  bool has_login(const std::string& user_name, crypto::LoginTag login_tag) const {
    return progress_ && progress_->user_name == user_name && progress_->login_tag == login_tag;
  }

  /// Returns whether `login_tag` is that of a sign-in of the stored user that this process gave up.
  bool is_abandoned_login(crypto::LoginTag login_tag) const {
    return std::ranges::count(*abandoned_login_tags_, login_tag) > 0;
  }

  /// Both require is_resuming. The first is for a renewed device secret.
  void repeat_resume(TimePoint now);
  void fail_resume(TimePoint now, const directory::Failure& failure);

  /// Both require is_in_progress, and end the back-off after unanswered attempts.
  void expedite_attempt(TimePoint now);
  void handle_reconnection(TimePoint now);

  /// See ConnectivityProbe.
  void handle_link_datagram(TimePoint now);

  void handle_timeout(TimePoint now);
  TimePoint poll_timeout() const;

 private:
  struct Grant : directory::SignInGrant {
    /// Of the transmission that it answers.
    TimePoint request_time;
    /// As in DeviceRecord.
    std::uint32_t login_generation = 0;
    std::shared_ptr<const overlay::ContactList> lists;
  };

  struct Progress {
    std::string user_name;
    directory::RequestKey key;
    /// Of the ephemeral key of a password sign-in, and of the key for the grant's certificate.
    crypto::Key key_seed{};
    /// Those that the latest request asks to have certified.
    crypto::SigningKeyPair certified_keys;
    /// Only of a password sign-in.
    std::uint64_t installation_id = 0;
    /// Answered when the first attempt ends.
    std::optional<CommandId> command;
    directory::AdmissionToken token;
    TimePoint command_time;
    directory::proto::ChallengeRequest challenge_request;
    /// A challenge has been fetched only to narrow the date in this era.
    bool has_narrowed_date = false;

    /// The generation of the key, and so of the challenge, is retired.
    bool is_challenge_void = false;
    bool is_attempt_open = false;
    bool is_stalled = false;
    /// The lists may need more than an attempt, so the next grant does not wait for them.
    bool has_list_timeout = false;
    /// A read of the lists has had too little time to show that.
    bool has_short_list_timeout = false;
    /// The open attempt waits for the disk or for the lists, which have the attempt's deadline.
    bool is_committing = false;
    /// The open attempt's deadline, or the start of the next attempt.
    TimePoint timer;
    DirectoryClient::RequestId request = 0;
    std::uint32_t unanswered_attempt_count = 0;
    /// The last of those was put down to overload.
    bool is_paced = false;
    /// Until then, a confirmed outage omits the attempts of a resume in the background.
    TimePoint omission_end_time = TimePoint::min();
    std::optional<std::uint8_t> nearest_replica_index;
    /// Null without Policy::jittered_backoff.
    std::shared_ptr<ConnectivityProbe> connectivity_probe;
    /// Until this time, silence is put down to the disconnection that has just ended.
    TimePoint reconnection_expiry = TimePoint::min();

    overlay::AddressList proposed_supernodes;
    bool is_counter_advanced = false;
    bool is_counter_stored = false;
    /// Of the latest request of a resume.
    std::uint64_t token_nonce = 0;
    /// That request is the first step of a replacement.
    bool is_revocation = false;
    bool is_certificate_revoked = false;
    bool is_replacement_sent = false;
    std::shared_ptr<PasswordProofs> proofs;
    bool uses_token = false;
    /// Until the directory has accepted the token, which precedes the challenge.
    std::shared_ptr<TokenUpload> token_upload;
    std::optional<directory::proto::Challenge> challenge;
    /// From the first challenge on.
    std::optional<crypto::LoginTag> login_tag;
    std::shared_ptr<GrantListReader> list_reader;
    /// Set while the record is being written, when the sign-in can no longer fail.
    std::shared_ptr<const Grant> final_grant;

    bool is_resume() const { return key.type == directory::DatagramType::resume_request; }
  };

  /// The latest date with which this device has sent a proof for one user.
  struct SentDate {
    std::string user_name;
    std::pair<std::uint32_t, std::int64_t> era_and_time_ns;
    TimePoint send_time;
  };

  bool is_in_background() const { return progress_->is_resume() && owner_.is_session_reported(); }
  overlay::AttemptKind get_attempt_kind() const;
  crypto::SigningKeyPair select_certified_keys() const;
  StoredCertificate create_stored_certificate(const Grant& grant) const;
  void record_sent_date(TimePoint now);
  void restore_sent_date();
  void end_progress(TimePoint now);
  /// Returns the callback of a commit of the open attempt. It calls `next_step` after a success.
  DeviceStore::CommitCallback await_commit(std::function<void(TimePoint now)> next_step);
  bool is_request_void() const {
    return progress_ && progress_->is_challenge_void && progress_->request != 0;
  }
  void discard_void_challenge();
  void start_attempt(TimePoint now);
  TimePoint get_attempt_timer() const;
  void start_connectivity_probe(TimePoint now);
  void start_handshakes(TimePoint now);
  void find_nearest_replica(TimePoint now);
  void handle_nearest_replica(TimePoint now, std::uint8_t replica_index);
  /// Returns the record that the grant of a password sign-in completes.
  DeviceRecord create_device_record() const;
  directory::RequestKey refresh_password_key();
  void commit_resume_counter(TimePoint now);
  void send_resume(TimePoint now);
  /// Sends the next request of a password sign-in, unless it waits for the proof.
  void send_password_step(TimePoint now);
  /// Sets the fields that all requests of the open attempt share.
  void send_request(TimePoint now, DirectoryRequest request);
  void renew_challenge(TimePoint now);
  /// Returns false if the requests for a challenge name the installation already.
  bool try_name_installation();

  void handle_answer(TimePoint now, const DirectoryAnswer& answer);
  void handle_token_reply(TimePoint now, const DirectoryAnswer& answer);
  /// Each returns the cause of its failure, if any.
  std::optional<ErrorCode> accept_challenge(TimePoint now, const DirectoryAnswer& answer);
  std::optional<ErrorCode> accept_grant(TimePoint now, const DirectoryAnswer& answer);
  std::optional<ErrorCode> accept_revocation(TimePoint now, const DirectoryAnswer& answer);
  /// Fails the attempt, and returns true, if its deadline passed during a suspend.
  bool fail_expired_attempt(TimePoint now);
  void read_lists(TimePoint now, const Grant& grant);
  void store_provisional_record(TimePoint now, const Grant& grant);
  void store_final_grant(TimePoint now, const Grant& grant);
  /// Does nothing without Progress::final_grant.
  void finish_final_grant(TimePoint now);
  void finish_sign_in(TimePoint now, const Grant& grant);
  void resume_with_next_token(TimePoint now);

  /// `message` replaces the standard one of a final refusal.
  void fail_attempt(TimePoint now, const directory::Failure& failure,
                    const std::string& message = {});
  /// For a refusal that is not final.
  void report_retry(TimePoint now, const Error& error);
  void report_refusal(TimePoint now, const Error& error);
  Duration draw_backoff();

  overlay::Context& context_;
  DirectoryClient& client_;
  DeviceStore& device_store_;
  TimerQueue& timers_;
  Owner& owner_;
  ListCheck has_lists_;
  PageHandler handle_first_page_;
  TimePoint grant_deadline_;
  /// Shared only so that a callback can detect a cancellation.
  std::shared_ptr<Progress> progress_;
  Lazy<std::vector<SentDate>> sent_dates_;
  /// The latest is last.
  Lazy<std::vector<crypto::LoginTag>> abandoned_login_tags_;
  /// In this process.
  bool has_been_granted_ = false;
};

}  // namespace cedarline::peer
