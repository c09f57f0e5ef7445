// The witnesses, as a client's components see them. See docs/witnesses.md.
#pragma once

#include "overlay/services.hpp"

namespace cedarline::overlay {

struct WitnessPermit {
  /// witness::permit_lifetime after the request was first sent.
  TimePoint expiry;
};

/// What a device states along with its ticket. See witness::Question.
struct DeviceState {
  std::uint32_t list_version = 0;
  std::uint32_t installation_tag = 0;
  directory::InvisibilityVersion invisibility_version{};
  /// That version is of an `invisible` that the witnesses should pass on to the directory.
  bool has_unstored_choice = false;
};

/// The stored state that decides who sees and rings the user, which a rollback can outdate.
class PrivacyState {
 public:
  virtual ~PrivacyState() = default;

  virtual std::uint32_t get_list_version() const = 0;
  virtual directory::InvisibilityVersion get_invisibility_version() const = 0;
  /// Turns the user invisible. Only for a restored session that has published nothing.
  virtual void handle_lost_invisibility(TimePoint now) = 0;
};

/// Each call draws a nonce, asks one attachment, and the others when that one is overdue. It
/// repeats the request until command_timeout, and waits that long for a first attachment. All
/// signatures are verified here. The errors are:
/// - `superseded`: a quorum holds a later session of this user. For a confirmation, that is the
///   login of another installation. Change::superseded is not broadcast.
/// - `stale_state`: the quorum of a confirmation holds any other later session or revocation.
/// - `cancelled`: the same for the caller, who has been replaced or has signed out.
/// - `blocked`: the lists have had a later `list_version`, so its list may lack a block.
/// - `cancelled`, for a confirmation: the quorum holds a later invisibility version.
/// - `unavailable`: no quorum answered. It follows at once if no attachment holds a roster.
class WitnessService {
 public:
  virtual ~WitnessService() = default;

  /// Asks whether both `caller` and `callee`, which is this peer's session, are current.
  /// `list_version` is that of the stored block list.
  virtual void request_permit(TimePoint now, const link::SessionId& caller,
                              const link::SessionId& callee, std::uint32_t list_version,
                              Callback<WitnessPermit> callback) = 0;

  /// Has the witnesses store `ticket`, which names this process's keys, and the list version, so
  /// that they refuse earlier ones. It succeeds when witness::permit_quorum of them have. The
  /// service then continues until witness::fence_quorum have, the next call, or the session's end;
  /// it also does so after `unavailable`, unless there is no roster. After the session's end it
  /// asks cached supernodes.
  virtual void confirm_ticket(TimePoint now, const crypto::Ticket& ticket,
                              const DeviceState& device, Callback<> callback) = 0;
  /// The same, for a request that nothing waits for. It fails with `overloaded`, and is not
  /// continued, if a supernode defers it or none answers.
  virtual void confirm_ticket_if_idle(TimePoint now, const crypto::Ticket& ticket,
                                      const DeviceState& device, Callback<> callback) {
    confirm_ticket(now, ticket, device, std::move(callback));
  }
};

}  // namespace cedarline::overlay
