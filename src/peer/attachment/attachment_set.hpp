// A client's attachments, and the choices among them. Nothing here sends a message.
#pragma once

#include <algorithm>
#include <vector>

#include "overlay/trace.hpp"

namespace cedarline::peer {

/// After this long, the presence index is taken to name an attachment.
inline constexpr Duration index_convergence_time = 10s;

struct Attachment {
  Address address;
  std::uint16_t load_permille = 0;
  /// Assigned by the supernode; 0 until it has admitted the client.
  std::uint32_t id = 0;
  /// Identifies the open request; 0 if there is none.
  std::uint32_t request_number = 0;
  bool is_primary = false;
  bool is_primary_requested = false;
  bool has_primary_slot = false;
  /// The retransmission timeouts for which the open request has been unanswered.
  std::uint8_t timeout_count = 0;
  /// The supernode is probably dead, and the client acts without waiting for the request to fail.
  bool is_overdue = false;
  /// An attempt at a candidate, which most likely refuses it.
  bool is_candidate = false;
  /// The open request waits for the first answer of a handshake.
  bool is_awaiting_cookie = false;
  /// Another supernode has found this one unresponsive.
  bool is_suspected = false;
  bool is_asked_to_leave = false;
  bool is_dropping_traffic = false;
  bool is_directory_silent = false;
  /// As in AttachResponse.
  std::uint8_t primary_client_count = 0;
  bool is_forwarding_verified = false;
  /// The supernode has been sent every takeover notice that the client may have missed, and is not
  /// known to have lost its state since.
  bool holds_notices = false;
  std::uint8_t failed_check_count = 0;
  /// Until the admission, when the open request was made.
  TimePoint attach_time;
  /// When timeout_count next rises, unless is_overdue.
  TimePoint overdue_time = no_deadline;
  TimePoint keepalive_time = no_deadline;
  TimePoint check_time = no_deadline;

  bool is_confirmed() const { return id != 0; }
  /// It is kept only until there is a replacement.
  bool is_leaving() const { return is_asked_to_leave || is_dropping_traffic; }
  bool is_healthy() const { return is_confirmed() && !is_overdue && !is_leaving(); }
  /// It is healthy, or an attempt at a supernode that has a link and is not overdue.
  bool is_responding() const {
    return !is_awaiting_cookie && !is_overdue && !is_leaving() && !is_candidate;
  }
  bool is_connecting() const { return !is_confirmed() && !is_overdue; }
};

class AttachmentSet {
 public:
  /// Confirmed attachments and open attempts together. When 60% of the pool has died, 0.2% of the
  /// clients that lost everything fill it with dead supernodes.
  static constexpr std::size_t entries_max = 5 * attachments_max;
  using Addresses = absl::InlinedVector<Address, entries_max>;

  auto begin() { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto begin() const { return entries_.begin(); }
  auto end() const { return entries_.end(); }
  bool is_full() const { return entries_.size() >= entries_max; }

  /// Adding and erasing invalidate pointers to entries.
  void add_entry(const Attachment& entry);
  void erase_entry(Address address);
  Attachment* find_entry(const Address& address);

  template <typename Predicate>
  std::size_t count_entries(Predicate predicate) const {
    return static_cast<std::size_t>(std::ranges::count_if(entries_, predicate));
  }

  Addresses get_addresses() const;

  /// Returns the best attachments_max confirmed entries, the primary first.
  overlay::AddressList get_confirmed_addresses() const;

  /// Returns how many entries need no replacement. An overdue attachment needs none while another
  /// is healthy, so one late keepalive changes nothing.
  std::size_t count_usable_entries() const;

  /// Returns whether there are several confirmed entries, and each has missed an answer.
  bool are_all_silent() const;

  /// Returns whether no usable entry is the primary or has been asked to be.
  bool needs_primary() const;

  /// Returns the least loaded healthy standby with a free primary slot, or null.
  Attachment* select_upgrade();

  /// Returns an attachment to give up when `target_count` are needed, or null. It spares those in
  /// `published`, and the last one by which callers can find the client.
  const Attachment* select_surplus(TimePoint now, std::size_t target_count,
                                   const overlay::AddressList& published) const;

  /// Returns whether the set is complete, and `entry` is not its only one in the location hint.
  bool can_spare(const Attachment& entry) const;

  bool is_in_stored_hint(const Attachment& entry) const;
  /// Returns whether `entry` is usable, and a caller learns it from the index or the location hint.
  bool is_locatable(TimePoint now, const Attachment& entry) const;
  std::size_t count_locatable_entries(TimePoint now) const;

  /// Call when an entry that holds the notices has answered with its state intact. No earlier
  /// notice is then missing, and later ones go to every locatable entry.
  void add_notice_holders(TimePoint now);
  bool has_responsive_notice_holder() const;

  /// What the directory tells callers.
  overlay::AddressList location_hint;
  /// The resume has yet to make `location_hint` the directory's.
  bool is_hint_proposed = false;
  /// From when the session has a presence record. A restored one has none until it is confirmed.
  TimePoint publication_time = no_deadline;

 private:
  bool is_usable(const Attachment& entry) const;

  std::vector<Attachment> entries_;
};

}  // namespace cedarline::peer
