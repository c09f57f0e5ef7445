// The fixed layouts inside the encryption: the resume request, the status that starts every reply,
// and the reply to a sign-in. The rest is in messages.proto.
#pragma once

#include <optional>

#include <absl/container/inlined_vector.h>

#include "crypto/ticket.hpp"
#include "protocol/directory/envelope.hpp"
#include "protocol/directory/invisibility_version.hpp"

namespace cedarline::directory {

inline constexpr std::size_t sample_size_max = 8;
using AddressSample = absl::InlinedVector<Address, sample_size_max>;

/// The most that fit one reply, with the longest names and largest versions.
inline constexpr std::size_t contacts_per_page = 16;
inline constexpr std::size_t blocked_users_per_page = 30;
inline constexpr std::size_t changes_per_write_max = 24;

constexpr std::size_t get_page_size(bool is_block_list) {
  return is_block_list ? blocked_users_per_page : contacts_per_page;
}

/// Bounds the plaintext of a failure, permit or location.
inline constexpr std::size_t short_reply_size_max = 64;
inline constexpr std::size_t challenge_reply_size_max =
    short_reply_size_max + 28 + attachments_max * wire::address_size;

struct SessionPublicKeys {
  crypto::PublicKey exchange_key{};
  crypto::PublicKey signing_key{};
};

struct ResumeRequest {
  /// From derive_resume_token.
  std::uint64_t resume_token = 0;
  /// Rises with each process start; below process_counter_max.
  std::uint32_t counter = 0;
  /// Of the device's certificate. Any but the row's, such as 0, asks for a replacement.
  std::uint32_t login_epoch = 0;
  SessionPublicKeys keys;
  /// For the grant's certificate.
  crypto::PublicKey device_key{};
  /// As in proto::PasswordSignIn. A replacement stores it.
  std::uint64_t installation_id = 0;
  /// Of a call that the restored session already has; otherwise 0.
  UserId call_party{};
  std::uint64_t application_version = 0;
  /// Address::to_integer of the supernodes to which the device is already opening links, or 0.
  std::array<std::uint64_t, attachments_max> proposed_supernodes{};
};

/// The directory's record of who may resume covers the token, and thereby the device's public key.
/// `nonce` is secret, or 0 for a login of version 0.3 until its password change. The result is even
/// and not 0, unlike a token of release 0.1, which was the nonce itself.
std::uint64_t derive_resume_token(const crypto::Suite& suite, UserId user,
                                  const crypto::PublicKey& device_key, std::uint64_t nonce);

struct Credential {
  std::uint64_t id = 0;
  crypto::Key secret{};
};

struct SignInGrant {
  crypto::Certificate certificate;
  /// These two are for the ticket.
  Epoch epoch{};
  crypto::LoginTag login_tag{};
  Credential session;
  /// Only after a password sign-in.
  std::optional<Credential> device;
  /// These two are as in proto::Response.
  std::uint32_t list_version = 0;
  std::uint32_t epoch_floor = 0;
  std::uint32_t supernode_count = 0;
  AddressSample supernodes;
  /// get_key_prefix of the directory key whose generation has issued the secrets and the
  /// certificate.
  std::uint32_t key_id = 0;
  /// The account's; `offline` until the first choice.
  Presence chosen_presence = Presence::offline;
  /// Of the session that stored chosen_presence. 0 for a resume, unless that is `invisible`.
  Epoch presence_epoch{};
  /// 0 unless chosen_presence is `invisible`.
  InvisibilityVersion invisibility_version{};
  /// The account has missed calls or contact requests that no device has reported as events.
  bool has_unread_inbox = false;
  /// If not, a device can ring through witnesses before it has read its lists.
  bool has_blocked_users = true;
  /// The encoded reply to the first get_page. Only with `device`, and only if the request was
  /// padded for the largest reply and the page fits.
  Bytes first_list_page;
};

/// Without SignInGrant::first_list_page.
inline constexpr std::size_t grant_reply_size_max =
    5 + crypto::certificate_size_max + 2 * sizeof(Credential) + 5 * sizeof(std::uint32_t) +
    2 * sizeof(Epoch) + sizeof(InvisibilityVersion) + sample_size_max * wire::address_size;

struct Failure {
  ErrorCode code{};
  Duration retry_after{};
  /// For the write of a replaced session: an earlier transmission may have been applied.
  bool is_outcome_unknown = false;
  /// For a device that is not the owner: the epoch and the installation of the last login.
  std::uint32_t stored_epoch = 0;
  std::uint64_t installation_id = 0;
  /// With `superseded`: that of the stored session.
  crypto::LoginTag login_tag{};
};

/// A reply without a failure continues with a SignInGrant or a proto::Response.
void write_reply_status(wire::Writer& writer, const std::optional<Failure>& failure);
std::optional<Failure> read_reply_status(wire::Reader& reader);

void write_grant(wire::Writer& writer, const SignInGrant& grant);
std::optional<SignInGrant> parse_grant(ByteView body);

}  // namespace cedarline::directory
