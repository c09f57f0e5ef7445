#include "protocol/directory/plaintext.hpp"

#include "base/enum_names.hpp"

namespace cedarline::directory {
namespace {

enum class ReplyStatus : std::uint8_t { success, failure, failure_with_unknown_outcome };

}  // namespace

std::uint64_t derive_resume_token(const crypto::Suite& suite, UserId user,
                                  const crypto::PublicKey& device_key, std::uint64_t nonce) {
  wire::Writer context;
  const crypto::Key digest =
      suite.derive_key(device_key, "resume token", context.write(user, nonce).get_view());
  return (wire::Reader(digest).read<std::uint64_t>() << 2) | 2;
}

void write_reply_status(wire::Writer& writer, const std::optional<Failure>& failure) {
  if (!failure) {
    writer.write(ReplyStatus::success);
    return;
  }
  writer.write(failure->is_outcome_unknown ? ReplyStatus::failure_with_unknown_outcome
                                           : ReplyStatus::failure,
               failure->code,
               static_cast<std::uint32_t>(to_milliseconds(failure->retry_after).count()));
  writer.write(failure->stored_epoch, failure->installation_id, failure->login_tag);
}

std::optional<Failure> read_reply_status(wire::Reader& reader) {
  const auto status = reader.read<ReplyStatus>();
  if (status == ReplyStatus::success) {
    return std::nullopt;
  }
  const auto code = reader.read<ErrorCode>();
  const bool is_known = to_underlying(code) < enum_names<ErrorCode>.size();
  return Failure{.code = is_known ? code : ErrorCode::unavailable,
                 .retry_after = std::chrono::milliseconds(reader.read<std::uint32_t>()),
                 .is_outcome_unknown = status != ReplyStatus::failure,
                 .stored_epoch = reader.read<std::uint32_t>(),
                 .installation_id = reader.read<std::uint64_t>(),
                 .login_tag = reader.read<crypto::LoginTag>()};
}

void write_grant(wire::Writer& writer, const SignInGrant& grant) {
  crypto::write_certificate(writer, grant.certificate);
  writer.write(grant.epoch, grant.login_tag, grant.session, grant.list_version, grant.epoch_floor,
               grant.supernode_count, grant.key_id, grant.chosen_presence, grant.presence_epoch,
               grant.invisibility_version, static_cast<std::uint8_t>(grant.has_unread_inbox),
               static_cast<std::uint8_t>(grant.has_blocked_users),
               static_cast<std::uint8_t>(grant.supernodes.size()));
  for (const Address& supernode : grant.supernodes) {
    writer.write(supernode);
  }
  if (grant.device) {
    writer.write(*grant.device);
    if (writer.size() + grant.first_list_page.size() <= reply_plaintext_size_max) {
      writer.write_bytes(grant.first_list_page);
    }
  }
}

std::optional<SignInGrant> parse_grant(ByteView body) {
  wire::Reader reader(body);
  const auto certificate = crypto::read_certificate(reader);
  if (!certificate) {
    return std::nullopt;
  }
  SignInGrant grant{.certificate = *certificate,
                    .epoch = reader.read<Epoch>(),
                    .login_tag = reader.read<crypto::LoginTag>(),
                    .session = reader.read<Credential>(),
                    .list_version = reader.read<std::uint32_t>(),
                    .epoch_floor = reader.read<std::uint32_t>(),
                    .supernode_count = reader.read<std::uint32_t>(),
                    .key_id = reader.read<std::uint32_t>(),
                    .chosen_presence = reader.read<Presence>(),
                    .presence_epoch = reader.read<Epoch>(),
                    .invisibility_version = reader.read<InvisibilityVersion>(),
                    .has_unread_inbox = reader.read<std::uint8_t>() != 0,
                    .has_blocked_users = reader.read<std::uint8_t>() != 0};
  grant.supernodes.resize(reader.read<std::uint8_t>());
  for (Address& supernode : grant.supernodes) {
    supernode = reader.read_address();
  }
  if (reader.get_remaining_size() > 0) {
    grant.device = reader.read<Credential>();
    grant.first_list_page = to_bytes(reader.read_remaining());
  }
  return reader.is_complete() ? std::optional(grant) : std::nullopt;
}

}  // namespace cedarline::directory
