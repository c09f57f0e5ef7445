// An update carries the parts of a record that its receiver lacks. A batch is their concatenation.
#pragma once

#include <vector>

#include "protocol/presence/record.hpp"

namespace cedarline::presence {

enum class UpdateKind : std::uint8_t {
  /// The sender has nothing newer than `version`, which is not the receiver's live version.
  missing,
  status,    ///< The version alone: the receiver's record is detached, or live again.
  body,      ///< Version, body and signature: the receiver holds this epoch's ticket.
  complete,  ///< The whole record.
};

struct Update {
  UpdateKind kind{};
  UserId user{};
  Record record;  ///< Only the parts that `kind` names are set.
};

/// Appends `record` for a receiver that holds `base`. Returns false, and appends nothing,
/// if `batch` would exceed batch_size_max.
bool append_update(Bytes& batch, const Record& record, const Version& base,
                   Granularity granularity = Granularity::leases);
bool append_header(Bytes& batch, UpdateKind kind, UserId user, const Version& version);

/// Returns nothing if any update is malformed.
std::optional<std::vector<Update>> parse_updates(ByteView batch);

/// Returns whether a receiver that holds `held` has the parts that `update` omits.
bool is_applicable(const Update& update, const Version& held, Granularity granularity);

/// Fills in the omitted parts from `held`, which may be null. Returns nothing if `held` lacks them.
std::optional<Record> apply_update(const Update& update, const Record* held);

/// Verifies the certificate and the signature that `update` carries. `held_signing_key` is read for
/// UpdateKind::body.
bool verify_update(const overlay::Context& context, const Update& update,
                   const crypto::PublicKey& held_signing_key);

/// Returns the session of an encoded ticket that the directory has signed.
std::optional<overlay::SeenSession> verify_encoded_ticket(const overlay::Context& context,
                                                          ByteView encoded_ticket);

}  // namespace cedarline::presence
