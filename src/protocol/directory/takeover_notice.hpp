// A takeover notice is the directory's signed statement that sessions exist, so that every session
// of their users with a lower epoch has been replaced. It stays true, so a replay is harmless.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.hpp"
#include "crypto/ticket.hpp"
#include "wire/codec.hpp"

namespace cedarline::directory {

inline constexpr std::size_t notice_sessions_max = 53;
/// How long a replica repeats an unacknowledged notice, and a supernode keeps an undelivered one.
inline constexpr Duration notice_lifetime = 60s;
/// Each end of a call validates both sessions at least this often.
inline constexpr Duration call_validation_interval_max = 60s;

struct NewSession {
  UserId user{};
  Epoch epoch{};
  crypto::LoginTag login_tag{};
  auto operator<=>(const NewSession&) const = default;
};

inline constexpr std::size_t notice_session_size =
    sizeof(UserId) + sizeof(NewSession::epoch) + sizeof(crypto::LoginTag);

struct TakeoverNotice {
  /// Without one, each session's own user is its recipient.
  std::optional<UserId> recipient;
  std::vector<NewSession> sessions;
};

Bytes sign_notice(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                  const TakeoverNotice& notice);
std::optional<TakeoverNotice> verify_notice(const crypto::Suite& suite,
                                            std::span<const crypto::PublicKey> trusted_keys,
                                            ByteView signed_notice);

/// From a replica to a supernode.
struct NoticeDatagram {
  /// The acknowledgement repeats it.
  std::uint64_t nonce = 0;
  /// Bit i asks the supernode to look up the recipient of session i in the presence index.
  std::uint64_t lookup_mask = 0;
  ByteView signed_notice;
};

/// The supernode has *taken* the notice. It holds it only in memory, so the replica asks again
/// until the notice is *stored*: its recipient has it, or each of the recipient's supernodes.
struct NoticeAcknowledgement {
  std::uint64_t nonce = 0;
  /// The bits of NoticeDatagram::lookup_mask whose notices are not stored yet.
  std::uint64_t unstored_mask = 0;
};

/// In the reply to one poll. Each has one session.
inline constexpr std::size_t polled_notices_max = 4;
/// The sessions for whose notices one role report may ask.
inline constexpr std::size_t session_queries_max = 16;
inline constexpr std::size_t single_notice_size =
    sizeof(crypto::Signature) + sizeof(UserId) + notice_session_size;

wire::Writer encode_notice_datagram(const NoticeDatagram& datagram);
std::optional<NoticeDatagram> parse_notice_datagram(ByteView datagram);
wire::Writer encode_notice_acknowledgement(const NoticeAcknowledgement& acknowledgement);
std::optional<NoticeAcknowledgement> parse_notice_acknowledgement(ByteView datagram);

}  // namespace cedarline::directory
