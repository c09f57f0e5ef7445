#pragma once

#include <optional>

#include "directory/core/service_context.hpp"

namespace cedarline::directory {

/// The only source of a certificate's claims: for first replies, duplicates, retries, resumes and
/// renewals alike. Returns nothing unless `owner_id` is the row's and its login epoch is fenced.
/// The caller holds the lock for reading.
inline std::optional<crypto::CertificateClaims> release_certificate(
    TimePoint now, const ServiceContext& context, const SessionRow& row, std::uint64_t owner_id,
    const crypto::PublicKey& device_key) {
  if (row.owner_id != owner_id || !context.rosters.request_fence(now, row.user).is_finished) {
    return std::nullopt;
  }
  return crypto::CertificateClaims{row.user, row.epoch, device_key,
                                   context.state.get_accounts().was_deleted(row.user)};
}

}  // namespace cedarline::directory
