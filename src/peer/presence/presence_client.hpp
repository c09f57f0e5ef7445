#pragma once

#include <memory>
#include <vector>

#include "overlay/witness_service.hpp"
#include "peer/presence/chosen_presence.hpp"
#include "peer/presence/display_name_cache.hpp"
#include "peer/presence/list_synchronizer.hpp"
#include "peer/presence/location_lookup.hpp"

namespace cedarline::peer {

/// A client's contacts and presence, and its lookups in the presence index (docs/presence.md).
class PresenceClient final : public overlay::Component,
                             public overlay::LocationService,
                             public overlay::ContactService,
                             public overlay::PrivacyState,
                             private link::Handler,
                             private presence::IndexConnection::Owner {
 public:
  PresenceClient(overlay::Context& context, overlay::DirectoryService& directory,
                 overlay::AttachmentService& attachments);

  /// Takes add_contact, remove_contact, block_user, unblock_user, list_contacts, set_call_policy
  /// and set_presence. `command.user` is normalized; for list_contacts it is the device's own user,
  /// if it has one.
  void handle_command(TimePoint now, CommandId id, const Command& command);

  /// Takes the choice of a sign_in command, which applies if that login succeeds.
  void set_initial_presence(std::optional<Presence> presence) { initial_presence_ = presence; }

  /// Erases the records of login scope, and what this object holds of that login. Requires that
  /// there is no session.
  void erase_lists();
  /// See ContactCache::commit_lists.
  void commit_lists(TimePoint now, TimePoint deadline,
                    std::function<void(TimePoint now)> callback) {
    cache_.commit_lists(now, deadline, std::move(callback));
  }
  /// See ChosenPresence::erase_choice.
  void erase_chosen_presence(TimePoint store_time) { chosen_presence_.erase_choice(store_time); }

  /// Returns the presence that the user has chosen, or `offline` without a session.
  Presence get_presence() const;

  overlay::AddressList get_cached_attachments(UserId user) const override {
    return book_.get_attachments(user);
  }
  void find_user(TimePoint now, UserId user,
                 overlay::Callback<overlay::Location> callback) override;
  void set_call_party(TimePoint now, std::optional<UserId> user) override;

  /// Returns whether the device holds the lists of `user` at that version.
  bool has_lists(UserId user, std::uint32_t list_version, std::uint32_t epoch_floor) const;
  void adopt_own_key(TimePoint now, const overlay::ContactList& first_page) {
    synchronizer_.adopt_own_key(now, first_page);
  }
  std::uint32_t get_list_version() const override { return book_.get_header().list_version; }
  directory::InvisibilityVersion get_invisibility_version() const override {
    return chosen_presence_.get_invisibility_version();
  }
  void handle_lost_invisibility(TimePoint now) override;
  bool may_be_blocked(UserId user) const override;
  bool is_known_stranger(UserId user) const override {
    return synchronizer_.is_book_current() && !book_.may_have_access(user);
  }
  bool is_known_contact(UserId user) const override {
    return synchronizer_.is_book_current() && book_.has_block_list() && !book_.is_blocked(user) &&
           !book_.has_unconfirmed_revocation(user) && book_.get_table()->find_contact(user);
  }
  overlay::StoredBlock find_stored_block(UserId user) const override;
  std::string load_display_name(UserId contact) const override {
    return presence::DisplayNameCache(context_.state_store, book_.get_owner()).find_name(contact);
  }
  bool try_admit_caller(TimePoint now, UserId caller) override;
  overlay::KeyQuery build_key_query(UserId contact) const override {
    return book_.build_key_query(contact);
  }
  std::optional<overlay::OwnerKey> answer_key_query(TimePoint now, const link::SessionId& watcher,
                                                    const overlay::KeyQuery& query) override;
  void handle_contact_key(TimePoint now, UserId contact, const overlay::OwnerKey& key) override;

  void handle_change(TimePoint now, overlay::Change change) override;
  void handle_epoch_floor_claimed(TimePoint now, std::uint32_t epoch_floor,
                                  const LossCut& cut) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

 private:
  void handle_message(TimePoint now, const link::Message& message) override;
  bool has_presence_key() const override;
  void fill_record_body(const presence::Version& version,
                        presence::RecordBody& body) const override;
  std::vector<UserId> list_watched_users() const override;
  std::optional<presence::Version> get_held_version(UserId user) const override;
  presence::Digest compute_subscription_digest() const override;
  void handle_uncertainty(TimePoint now, const presence::Uncertainty& uncertainty) override {
    book_.apply_uncertainty(now, uncertainty);
  }

  /// Returns whether the subscription includes a call party that is not a contact.
  bool is_call_party_watched() const;
  /// Returns the verified sessions of the call party that `updates` shows.
  std::vector<overlay::SeenSession> handle_updates(TimePoint now,
                                                   const std::vector<presence::Update>& updates);
  void set_presence(TimePoint now, CommandId id, Presence presence);
  void set_call_policy(TimePoint now, CommandId id, CallPolicy policy);
  bool is_invisible() const { return chosen_presence_.get_presence() == Presence::invisible; }
  void load_device_presence(const overlay::SessionInfo& session);
  /// Reconciles the choices of the sign_in command, the device and the account.
  bool has_confirmed_session() const;
  void start_publication(TimePoint now, const overlay::SessionInfo& session);
  void choose_session_presence(TimePoint now, const overlay::SessionInfo& session);
  void handle_presence_changed(TimePoint now);

  overlay::Context& context_;
  overlay::DirectoryService& directory_;
  overlay::AttachmentService& attachments_;
  link::Port port_;
  presence::ContactBook book_;
  presence::ContactCache cache_;
  presence::IndexConnection connection_;
  presence::OwnRecord own_record_;
  presence::ListSynchronizer synchronizer_;
  presence::ChosenPresence chosen_presence_;
  /// Of the latest sign_in command, until its session starts.
  std::optional<Presence> initial_presence_;
  /// From a grant that shows no block until the lists are read. A list command prevents it until
  /// another login.
  enum class GrantedBlocks : std::uint8_t { unknown, none, changed };
  GrantedBlocks granted_blocks_ = GrantedBlocks::unknown;
  /// From handle_lost_invisibility until the user's next choice, or the session's end.
  bool is_invisibility_restored_ = false;
  std::optional<UserId> call_party_;
  presence::Version call_party_version_;
  /// When the subscription of call_party_ is due; no_deadline once it has been made.
  TimePoint call_party_time_ = no_deadline;
  std::vector<std::shared_ptr<presence::LocationLookup>> lookups_;
};

}  // namespace cedarline::peer
