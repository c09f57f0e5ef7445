// What a peer reports about its own activity, for logs and measurements.
#pragma once

#include <variant>

#include <absl/container/inlined_vector.h>

#include "base/address.hpp"
#include "base/constants.hpp"
#include "cedarline/types.hpp"
#include "overlay/service_metrics.hpp"

namespace cedarline::overlay {

/// Supernode addresses. Where they are attachments, the primary is first.
using AddressList = absl::InlinedVector<Address, attachments_max>;

enum class AttemptKind : std::uint8_t {
  password_sign_in,
  resume,
  reattach,  ///< Any request for supernodes, or update of the location hint.
};

/// An attempt at the directory has begun. A sign-in attempt ends within reply_deadline, in one
/// `signed_in` or `sign_in_refused` event.
struct DirectoryAttemptStarted {
  AttemptKind kind{};
};

/// A datagram of an attempt, or a probe of a replica, is about to be sent, directly or by a tunnel.
struct DirectoryDatagramSent {};

/// The directory has granted a resume. `signed_in` may have been reported long before.
struct ResumeGranted {};

struct AttachmentsChanged {
  AddressList supernodes;
  bool has_primary = false;  ///< False while every attachment is a standby.
};

/// This peer's user has answered. The call takes audio frames from now on, although
/// `call_connected` follows only the answer's confirmation.
struct CallAnswered {
  CallId call_id{};
};

/// The path on which this end sends the call's audio.
struct MediaPathChanged {
  CallId call_id{};
  bool is_direct = false;
  AddressList relays;  ///< The reserved relays; unless is_direct, the first is in use.
};

/// From now on, the application's frames of this call should have at most `frame_size_max` bytes.
struct AudioRateChanged {
  CallId call_id{};
  std::size_t frame_size_max = 0;
};

/// This supernode left its role, or dropped attached clients, because of load.
struct OverloadExit {};

/// The directory does not let this peer serve.
struct ServiceRefused {
  enum class Cause : std::uint8_t { unproven_address, evicted };
  Cause cause{};
};

using Trace = std::variant<DirectoryAttemptStarted, DirectoryDatagramSent, ResumeGranted,
                           AttachmentsChanged, CallAnswered, MediaPathChanged, AudioRateChanged,
                           OverloadExit, ServiceRefused, Activity>;

}  // namespace cedarline::overlay
