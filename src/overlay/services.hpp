// What the client-side components of a peer offer each other.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "overlay/component.hpp"
#include "overlay/party_proof.hpp"
#include "protocol/directory/client_distance.hpp"
#include "protocol/directory/evidence.hpp"
#include "protocol/directory/invisibility_version.hpp"

namespace cedarline::overlay {

/// Called exactly once, within command_timeout, and never from within the call that takes it.
template <typename Value = void>
using Callback = std::function<void(TimePoint now, Result<Value> result)>;

struct Location {
  Epoch epoch{};
  AddressList supernodes;  ///< Empty when the user is not known to be attached.
  /// Only in a location hint: the directory's log time when it answered.
  Duration log_time{};
  /// Only from the index, without `supernodes`: a call router that reaches the user if it is
  /// invisible. An offline user has one too.
  Address forwarder;
};

/// A random sample of the peers that report to one replica.
struct PoolSample {
  /// Serving supernodes that reported lately, favouring those with free slots, in distinct failure
  /// domains where possible.
  std::vector<Address> supernodes;
  /// Other reporting peers of any role, as dial-back partners. Only in reply to report_role, and
  /// to fetch_supernodes with `needs_partners`.
  std::vector<Address> partners;
  /// An estimate of the serving supernodes in the whole network.
  std::uint32_t supernode_count = 0;
  /// The same for candidates; 0 from a replica of commit ff51f76.
  std::uint32_t candidate_count = 0;
  /// The address under which the directory lists the reporter: its validated UDP source, or the
  /// advertised one. Only in reply to report_role.
  Address observed_address;
  /// See ContactAccess. Only in reply to report_role.
  std::uint32_t epoch_floor = 0;
  LossCut loss_cut;
  /// These three also. `listings` answers RoleReport::listing_queries, in order.
  std::optional<directory::AuditOrder> audit_order;
  std::vector<directory::Listing> listings;
  bool is_evicted = false;
  /// witness::RosterMap::get_digest of the published rosters. Only in reply to report_role.
  std::uint64_t roster_digest = 0;
  /// Of all the counted supernodes. Only in reply to report_role, from a replica that knows it.
  std::optional<std::uint64_t> primary_client_count;
  /// A limit of the back-off that the directory can bear. Only while it lists no supernode.
  std::optional<Duration> fetch_delay_max;
  /// For the first of RoleReport::session_queries that a login has replaced, or empty.
  std::string signed_notice;
};

/// In a larger pool, which one sample cannot list, peers have partners for the reachability test.
inline constexpr std::uint32_t untested_pool_size_max = 8;

/// Who has stated, since this process started, that its session is current.
enum class Confirmation : std::uint8_t {
  /// Nobody: the session is restored from the stored certificate. It attaches, serves, dials and
  /// rings, because each ring needs a permit. It has not reported `signed_in`, and has no presence.
  none,
  ticket,     ///< The witnesses, or the directory before its grant, have found the ticket current.
  directory,  ///< It has granted the sign-in or the resume.
};

struct ContactList;

struct SessionInfo {
  std::string user_name;
  crypto::Ticket ticket;
  /// Of the certificate's key, which signs presence records too.
  crypto::Key device_seed{};
  /// Handed out with the grant, and kept only until Change::signed_in or session_resumed has been
  /// broadcast. The first attachments_max are the location hint. A restored session has none.
  std::vector<Address> supernodes;
  /// At the grant; 0 before it. It advances with every change to the user's contact or block list.
  std::uint32_t list_version = 0;
  /// The account's at sign-in; `offline` until the first choice.
  Presence chosen_presence = Presence::offline;
  bool is_resumed = false;
  /// Of the session that stored chosen_presence. See SignInGrant::presence_epoch.
  Epoch presence_epoch{};
  directory::InvisibilityVersion invisibility_version{};
  Confirmation confirmation = Confirmation::directory;
  /// ContactAccess::epoch_floor at the grant.
  std::uint32_t epoch_floor = 0;
  /// False only if the grant has said so.
  bool may_have_blocks = true;
  /// At the grant.
  bool has_unread_inbox = false;
  /// Those that a password sign-in has read. Kept as long as `supernodes`.
  std::shared_ptr<const ContactList> lists;
};

struct RoleReport {
  Role role = Role::client;
  std::uint32_t primary_client_count = 0;
  std::uint32_t free_slot_count = 0;
  /// Attached clients that are not supernodes.
  std::uint32_t client_count = 0;
  std::optional<directory::AuditResult> audit_result;
  std::vector<Address> listing_queries;
  /// See PeerConfig. The token is that of the last address challenge.
  Address advertised_address;
  std::uint64_t address_token = 0;
  /// If not 0, it asks the replica for a dial-back.
  std::uint64_t dial_back_nonce = 0;
  /// Set if this peer can be a witness.
  std::optional<crypto::PublicKey> witness_key;
  std::uint32_t uplink_kbps = 0;
  /// The greatest among `client_count`.
  directory::ClientDistance client_distance{};
  /// Sessions with a record in the presence index; at most directory::session_queries_max.
  std::vector<link::SessionId> session_queries;
};

/// Encrypts one user's presence. Only that user, and mutual contacts that the user does not block,
/// can obtain it. Its version advances when the user removes or blocks a contact. An addition or
/// an unblock keeps the version, and applies crypto::advance_key.
struct PresenceKey {
  std::uint32_t version = 0;
  crypto::ShortKey key{};
};

/// A key as its owner passes it to a contact.
struct OwnerKey {
  /// The requested key and its successor, whose record may overtake the reply.
  std::array<PresenceKey, 2> keys;
  std::uint32_t epoch_floor = 0;
  /// The owner's, at which the contact has access.
  std::uint32_t list_version = 0;
};

/// What a watcher tells the owner of a record that it cannot decrypt.
struct KeyQuery {
  /// Of the key that the watcher holds; 0 without one.
  std::uint64_t key_proof = 0;
  /// That of the record.
  std::uint32_t key_version = 0;
};

/// What the signed-in user may know about one contact.
struct ContactAccess {
  UserId user{};
  std::uint32_t list_version = 0;           ///< The contact's, when access was evaluated.
  std::optional<PresenceKey> presence_key;  ///< Set between mutual contacts.
  /// Rises when the directory loses changes. Versions are comparable, and keys valid, only under
  /// one.
  std::uint32_t epoch_floor = 0;
};

struct ContactEntry {
  std::string user_name;
  ContactAccess access;
};

struct ContactList {
  std::uint32_t list_version = 0;
  PresenceKey own_presence_key;
  std::vector<ContactEntry> contacts;
  std::vector<std::string> blocked_users;
  std::uint32_t epoch_floor = 0;
  /// No earlier than the last change of the lists. See LossCut.
  std::uint32_t log_position = 0;
  /// A retired key of the directory derives own_presence_key. See replace_presence_key.
  bool has_retired_presence_key = false;
};

struct ListChangeResult {
  std::uint32_t list_version = 0;
  PresenceKey own_presence_key;
  ContactAccess access;
  /// As in ContactList.
  std::uint32_t log_position = 0;
  bool is_request_limited = false;
};

using DisplayNames = std::map<UserId, std::string>;
/// After an error, `names` has those that have arrived.
using DisplayNameCallback =
    std::function<void(TimePoint now, const DisplayNames& names, const Result<>& result)>;

struct RingPermit {
  /// permit_lifetime after the request was first sent. It may already have passed.
  TimePoint expiry;
  /// The directory's log time when it granted the permit.
  Duration log_time{};
  /// The caller's, if it was asked for.
  std::string display_name;
  /// It is no permit, and has no other field: see DirectoryService::request_answer_check.
  bool is_answer_check = false;
};

/// The directory, as the signed-in session sees it. Requests are retransmitted and fail over
/// between replicas; without a session they fail with not_signed_in. List reads and permits are
/// linearizable. Before the grant of a restored session, the requests that calls and the pool need
/// are served without a sign-in slot, and the others wait for the grant until their deadlines.
class DirectoryService {
 public:
  virtual ~DirectoryService() = default;

  /// Returns null without a session. See SessionInfo::confirmation.
  virtual const SessionInfo* get_session() const = 0;

  /// Returns whether a sign-in or resume is in progress or waiting for its retry. There may be a
  /// session meanwhile.
  virtual bool is_signing_in() const = 0;

  /// For a request that every client makes after one event: a random delay that spreads them in
  /// proportion to the network's size.
  virtual Duration draw_request_delay() { return {}; }

  /// Returns until when no ring should start, because a new epoch is about to end this session.
  virtual TimePoint get_ring_hold_end() const { return TimePoint::min(); }

  /// Drops the session and resumes. Only for a policy without ticket_reattach.
  virtual void restart_session(TimePoint now) = 0;

  /// The permits and validations that name its user show `proof` on demand, while it exists.
  virtual void add_party_proof(const std::shared_ptr<PartyProof>& /*proof*/) {}

  /// Fails with `blocked`, with `cancelled` if the caller has signed out, or with `superseded` if
  /// either epoch is not current. If this session is the replaced one, Change::superseded is
  /// broadcast too.
  virtual void request_permit(TimePoint now, const link::SessionId& caller,
                              Callback<RingPermit> callback) = 0;
  /// The same, and asks for the caller's display name.
  virtual void request_first_permit(TimePoint now, const link::SessionId& caller,
                                    Callback<RingPermit> callback) {
    request_permit(now, caller, std::move(callback));
  }
  /// The same, but asks every replica at once, because a user waits for it.
  virtual void request_urgent_permit(TimePoint now, const link::SessionId& caller,
                                     Callback<RingPermit> callback) {
    request_permit(now, caller, std::move(callback));
  }
  /// As request_permit, but the result may be an answer check: a replica has found both sessions
  /// current without the log, in a state that may be outdated.
  virtual void request_answer_check(TimePoint now, const link::SessionId& caller,
                                    Callback<RingPermit> callback) {
    request_permit(now, caller, std::move(callback));
  }
  /// Returns when a replica last said that a request's command is in its slow log.
  virtual TimePoint get_proposal_notice_time() const { return TimePoint::min(); }

  /// Rate-limited per caller. The hint is empty for a user that has signed out, or is invisible and
  /// no mutual contact. Fails with unknown_user if there is no such account, and with
  /// `blocked` if `user` has blocked the caller.
  virtual void fetch_location_hint(TimePoint now, UserId user, Callback<Location> callback) = 0;

  /// The last resort of re-attachment, traced as AttemptKind::reattach. The location hint becomes
  /// `attachments`, filled up with the first supernodes of the sample.
  virtual void fetch_supernodes(TimePoint now, const AddressList& attachments, bool needs_partners,
                                Callback<PoolSample> callback) = 0;

  /// Offers this peer's validated UDP source address for other peers' samples.
  virtual void report_role(TimePoint now, const RoleReport& report,
                           Callback<PoolSample> callback) = 0;

  virtual void fetch_contact_list(TimePoint now, Callback<ContactList> callback) = 0;
  /// It may outlast command_timeout while pages arrive, as a long list on a slow path must.
  virtual void fetch_contact_list_in_background(TimePoint now, Callback<ContactList> callback) {
    fetch_contact_list(now, std::move(callback));
  }
  /// The key has `key_version` if the contact has had that one since its latest addition or
  /// unblock, and is otherwise the current one.
  virtual void fetch_contact_access(TimePoint now, UserId contact, std::uint32_t key_version,
                                    Callback<ContactAccess> callback) = 0;

  /// `users` is not empty. One who has no account, or has blocked this user, has an empty name.
  virtual void fetch_display_names(TimePoint now, const std::vector<UserId>& /*users*/,
                                   TimePoint /*deadline*/, const DisplayNameCallback& callback) {
    callback(now, {}, {});
  }

  /// Stores `presence` with the account, and repeats the request until it succeeds or the session
  /// ends.
  virtual void store_presence(TimePoint /*now*/, Presence /*presence*/,
                              directory::InvisibilityVersion /*version*/) {}

  /// A write, after which a read of the lists gives the new key.
  virtual void replace_presence_key(TimePoint now, Callback<> callback) = 0;

  /// Keeps the list requests and writes that follow this call unsent until the result is called,
  /// which must be within command_timeout.
  virtual std::function<void(TimePoint now)> hold_requests() {
    return [](TimePoint /*now*/) {};
  }

  /// `kind` is add_contact, remove_contact, block_user or unblock_user.
  virtual void change_list(TimePoint now, CommandKind kind, const std::string& user_name,
                           Callback<ListChangeResult> callback) = 0;
};

class AttachmentService {
 public:
  virtual ~AttachmentService() = default;

  /// Returns the confirmed attachments, the primary first.
  virtual const AddressList& get_attachments() const = 0;

  /// Returns up to `count` cached supernodes at random, attached or not. Works before sign-in.
  virtual std::vector<Address> sample_supernodes(std::size_t count) = 0;
  /// Tells each attachment, now and later, whether it may show that it holds this user.
  virtual void set_invisible(TimePoint /*now*/, bool /*is_invisible*/) {}
  /// Returns the cached peers that were reachable and did not serve.
  virtual std::vector<Address> list_candidates() const { return {}; }
  /// Returns the candidate that will serve this client if the pool fails, and has a link from it.
  virtual std::optional<Address> get_cold_standby() const { return std::nullopt; }
  /// While set, the client pings more often, because others wait for it to notice a total loss.
  virtual void set_fast_detection(TimePoint /*now*/, bool /*is_enabled*/) {}

  /// Reports that `supernode` did not answer. If it is an attachment, it is probed at once.
  virtual void report_unresponsive(TimePoint now, const Address& supernode) = 0;

  /// Reports that a connected call has no path, and that a request for a relay has failed.
  virtual void report_missing_relay(TimePoint now) = 0;

  /// Reports that this peer has begun to serve at `address`. Without an attachment, it attaches
  /// there.
  virtual void report_own_service(TimePoint now, const Address& address) = 0;
};

/// What the device's own lists say of a caller.
struct StoredBlock {
  enum class State : std::uint8_t {
    unknown,  ///< The directory may hold a change of this block that the device lacks.
    absent,
    present,
  };

  State state = State::unknown;
  std::uint32_t list_version = 0;
};

/// The signed-in user's lists, as this device holds them.
class ContactService {
 public:
  virtual ~ContactService() = default;

  /// Returns false only if the device holds the current block list, and `user` is not in it.
  virtual bool may_be_blocked(UserId user) const = 0;
  /// Returns false if this user is invisible, and `caller` is not known as a mutual contact.
  virtual bool try_admit_caller(TimePoint /*now*/, UserId /*caller*/) { return true; }
  /// Returns true only if the current lists show that `user` is no contact, or is blocked.
  virtual bool is_known_stranger(UserId /*user*/) const { return false; }
  /// Returns true only if they show that `user` is a contact, perhaps pending, and is not blocked.
  virtual bool is_known_contact(UserId /*user*/) const { return false; }

  /// The call policy `contacts` blocks every other user, such as UserId{}.
  virtual StoredBlock find_stored_block(UserId user) const = 0;
  /// Reads the state directory. Returns "" unless list_contacts has shown the name.
  virtual std::string load_display_name(UserId /*contact*/) const { return {}; }

  virtual KeyQuery build_key_query(UserId contact) const = 0;
  /// Returns a key of this user if `watcher` is the latest known session of a contact that is not
  /// blocked.
  virtual std::optional<OwnerKey> answer_key_query(TimePoint now, const link::SessionId& watcher,
                                                   const KeyQuery& query) = 0;
  /// `key` is not authenticated. It counts only if it decrypts the contact's signed record.
  virtual void handle_contact_key(TimePoint now, UserId contact, const OwnerKey& key) = 0;
};

class LocationService {
 public:
  virtual ~LocationService() = default;

  /// Asks the presence index where `user`, who need not be a contact, is attached. The answer is
  /// only a routing hint. Fails quickly when this peer has no attachment.
  virtual void find_user(TimePoint now, UserId user, Callback<Location> callback) = 0;

  /// Returns the attachments in the last presence record of `user` that this peer has verified, or
  /// none. They may be stale.
  virtual AddressList get_cached_attachments(UserId user) const = 0;

  /// While set, the other party's new sessions are broadcast through handle_session_seen.
  virtual void set_call_party(TimePoint now, std::optional<UserId> user) = 0;
};

}  // namespace cedarline::overlay
