#include "harness/load/user_operations.hpp"

#include <fmt/core.h>

#include "base/enum_names.hpp"
#include "protocol/directory/password.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::harness {
namespace {

namespace proto = directory::proto;

constexpr unsigned written_contact_count = 8;
/// A saturated replica takes concurrent requests with one key for copies, and drops all but one.
constexpr std::size_t reused_password_key_count = 4096;

class WrongAnswer : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

void check_answer(bool is_correct, const char* error) {
  if (!is_correct) {
    throw WrongAnswer(error);
  }
}

void check_range(const char* field, std::uint64_t value, std::uint64_t minimum,
                 std::uint64_t uncertainty = 0) {
  if (value < minimum || value > minimum + uncertainty) {
    throw WrongAnswer(
        fmt::format("{} is {}; expected {} to {}", field, value, minimum, minimum + uncertainty));
  }
}

proto::Response parse_response(ByteView body) {
  auto response = wire::parse_message<proto::Response>(body);
  check_answer(response.has_value(), "the response is malformed");
  return std::move(*response);
}

void check_list_version(const LoadUser& user, std::uint32_t list_version) {
  check_range("list_version", list_version, user.list_version, user.list_version_uncertainty);
}

void accept_grant(LoadUser& user, const directory::SignInGrant& grant) {
  check_range("the process counter", get_process_counter(grant.epoch),
              grant.device ? 0 : user.resume_counter);
  if (user.epoch != Epoch{}) {
    check_range("the login epoch", get_login_epoch(grant.epoch),
                get_login_epoch(user.epoch) + (grant.device ? 1 : 0),
                grant.device ? user.epoch_uncertainty - 1 : 0);
    check_list_version(user, grant.list_version);
  }
  if (grant.device) {
    user.device = *grant.device;
  }
  user.session = grant.session;
  user.epoch = grant.epoch;
  user.supernodes = directory::encode_hint(grant.supernodes);
  user.write_sequence = 0;
  user.list_version = grant.list_version;
  user.epoch_uncertainty = 0;
  user.list_version_uncertainty = 0;
}

void set_busy(const Operation& operation, bool is_busy) {
  operation.user->is_busy = is_busy;
  if (operation.caller != nullptr) {
    operation.caller->is_busy = is_busy;
  }
}

/// Every device has the key of a default DeviceRecord.
std::uint64_t derive_resume_token(const crypto::Suite& suite, UserId user) {
  static const crypto::PublicKey device_key = suite.derive_exchange_keys({}).public_key;
  return directory::derive_resume_token(suite, user, device_key, 0);
}

std::uint64_t get_installation_id(const LoadUser& user) { return hash_integers(user.id); }

}  // namespace

LoadRequest build_session_request(const LoadUser& user, proto::SessionRequest& request) {
  request.set_epoch(to_underlying(user.epoch));
  return {.key = {directory::DatagramType::session_request,
                  directory::CredentialId{user.id, user.session.id}, user.session.secret},
          .plaintext = wire::serialize_message(request),
          .reply_size_max = directory::get_reply_size_max(request)};
}

UserOperations::UserOperations(const LoadOptions& options, RequestTable& requests,
                               ClientPool& clients, Random& random, Observer observer)
    : options_(options),
      requests_(requests),
      clients_(clients),
      random_(random),
      observer_(std::move(observer)),
      popularity_(options.account_count - written_contact_count, std::uint64_t{1} << 40,
                  options.zipf_exponent) {}

void UserOperations::start_operation(Operation operation) {
  operation.route = requests_.allocate_route();
  set_busy(operation, true);
  switch (operation.kind) {
    case OperationKind::resume:
      options_.uses_real_clients ? start_client(operation) : send_resume(operation);
      break;
    case OperationKind::password_sign_in:
      request_challenge(operation);
      break;
    case OperationKind::contact_write:
      write_contact(operation);
      break;
    case OperationKind::permit:
      request_permit(operation);
      break;
    case OperationKind::list_read:
      read_page(operation, 0, 0);
      break;
    case OperationKind::session_read:
      read_session(operation);
      break;
    case OperationKind::role_report:
      CEDARLINE_CHECK(false);  // EmulatedPool sends these.
  }
}

void UserOperations::finish_operation(const Operation& operation, OperationOutcome outcome,
                                      std::string_view error) {
  set_busy(operation, false);
  observer_(operation, outcome, error);
}

void UserOperations::send_request(const Operation& operation, LoadRequest request,
                                  ReplyHandler handle_reply) {
  request.route = operation.route;
  request.deadline = operation.scheduled_time + answer_deadline;
  request.handle_answer = [this, operation, handle_reply = std::move(handle_reply)](
                              OperationOutcome outcome, ByteView plaintext) {
    if (outcome == OperationOutcome::succeeded) {
      handle_plaintext(operation, plaintext, handle_reply);
    } else {
      finish_operation(operation, outcome,
                       outcome == OperationOutcome::wrong ? "the reply is not authentic" : "");
    }
  };
  requests_.send_request(std::move(request));
}

void UserOperations::handle_plaintext(const Operation& operation, ByteView plaintext,
                                      const ReplyHandler& handle_reply) try {
  wire::Reader reader(plaintext);
  if (const auto failure = directory::read_reply_status(reader)) {
    // An unacknowledged password sign-in of this user may have committed after the challenge.
    const bool is_own_takeover = failure->code == ErrorCode::challenge_expired &&
                                 operation.kind == OperationKind::password_sign_in &&
                                 operation.user->epoch_uncertainty > 1;
    if (failure->code != ErrorCode::rate_limited && !is_own_takeover) {
      throw WrongAnswer(
          fmt::format("unexpected error {}", enum_names<ErrorCode>[to_underlying(failure->code)]));
    }
    finish_operation(operation, OperationOutcome::refused);
  } else if (handle_reply(reader.read_remaining())) {
    finish_operation(operation, OperationOutcome::succeeded);
  }
} catch (const WrongAnswer& error) {
  finish_operation(operation, OperationOutcome::wrong, error.what());
}

void UserOperations::send_session_request(const Operation& operation, proto::SessionRequest request,
                                          ResponseHandler handle_response) {
  send_request(operation, build_session_request(*operation.user, request),
               [handle_response = std::move(handle_response)](ByteView body) {
                 return handle_response(parse_response(body));
               });
}

void UserOperations::send_resume(const Operation& operation) {
  LoadUser& user = *operation.user;
  directory::ResumeRequest request{.resume_token = derive_resume_token(suite_, user.id),
                                   .counter = ++user.resume_counter,
                                   .login_epoch = get_login_epoch(user.epoch),
                                   .keys = draw_session_keys(),
                                   .device_key = random_.draw_bytes<sizeof(crypto::PublicKey)>(),
                                   .installation_id = get_installation_id(user)};
  std::ranges::transform(directory::decode_hint(user.supernodes),
                         request.proposed_supernodes.begin(), &Address::to_integer);
  send_sign_in(operation,
               {.key = {directory::DatagramType::resume_request,
                        directory::CredentialId{user.id, user.device.id}, user.device.secret},
                .plaintext = to_bytes(wire::Writer().write(request).get_view())},
               request.device_key);
}

void UserOperations::request_challenge(const Operation& operation) {
  const directory::RequestKey key = take_password_key();
  proto::PasswordRequest request;
  request.set_user_name(format_user_name(operation.user->index));
  request.mutable_get_challenge();
  send_request(operation,
               {.key = key,
                .plaintext = wire::serialize_message(request),
                .reply_size_max = directory::challenge_reply_size_max},
               [this, operation, key](ByteView body) {
                 Operation next_step = operation;
                 next_step.route = requests_.get_answered_route();
                 send_password(next_step, key, parse_response(body).challenge());
                 return false;
               });
}

void UserOperations::send_password(const Operation& operation, const directory::RequestKey& key,
                                   const proto::Challenge& challenge) {
  const auto token =
      wire::parse_fixed_field<directory::AdmissionToken>(challenge.admission_token());
  check_answer(token.has_value(), "the challenge has no admission token");
  LoadUser& user = *operation.user;
  proto::PasswordRequest request;
  request.set_user_name(format_user_name(user.index));
  const directory::PasswordInput input = directory::prepare_password(
      suite_, request.user_name(), format_password(user.index), challenge.password_salt());
  const directory::PasswordProof proof =
      suite_.hash_password(input.password, input.salt, cheap_password_cost);
  request.mutable_sign_in()->set_resume_token(derive_resume_token(suite_, user.id));
  request.mutable_sign_in()->set_installation_id(get_installation_id(user));
  const directory::SessionPublicKeys keys = draw_session_keys();
  request.mutable_sign_in()->set_proof(proof.data(), proof.size());
  request.mutable_sign_in()->set_public_keys(&keys, sizeof(keys));
  const auto device_key = random_.draw_bytes<sizeof(crypto::PublicKey)>();
  request.mutable_sign_in()->set_device_key(device_key.data(), device_key.size());
  *request.mutable_sign_in()->mutable_challenge() = challenge;
  user.device.id = 0;
  send_sign_in(operation,
               {.key = key, .plaintext = wire::serialize_message(request), .token = *token},
               device_key);
}

void UserOperations::send_sign_in(const Operation& operation, LoadRequest request,
                                  const crypto::PublicKey& device_key) {
  LoadUser& user = *operation.user;
  user.session.id = 0;
  ++user.epoch_uncertainty;
  request.reply_size_max = directory::grant_reply_size_max;
  send_request(operation, std::move(request), [this, &user, device_key](ByteView body) {
    const auto grant = directory::parse_grant(body);
    check_answer(grant.has_value(), "the grant is malformed");
    check_answer(grant->certificate.claims.device_key == device_key,
                 "the certificate names another key");
    check_grant(user, *grant);
    return true;
  });
}

void UserOperations::check_grant(LoadUser& user, const directory::SignInGrant& grant) {
  check_answer(grant.device.has_value() == (user.device.id == 0),
               "only the grant of a password sign-in has a device");
  const crypto::CertificateClaims& claims = grant.certificate.claims;
  check_answer(claims.user == user.id && claims.login_epoch == get_login_epoch(grant.epoch),
               "the certificate names another login");
  check_answer(verify_certificate(grant.certificate), "the certificate's signature is invalid");
  accept_grant(user, grant);
}

void UserOperations::start_client(const Operation& operation) {
  LoadUser& user = *operation.user;
  user.session.id = 0;
  ++user.epoch_uncertainty;
  clients_.start_resume({.user_name = format_user_name(user.index),
                         .device = user.device,
                         .resume_counter = user.resume_counter++,
                         .epoch = user.epoch,
                         .certificate = peer::StoredCertificate()},
                        draw_session_keys(),
                        [this, operation](const directory::SignInGrant* grant) {
                          try {
                            check_answer(grant != nullptr, "the resume was refused for good");
                            check_grant(*operation.user, *grant);
                            finish_operation(operation, OperationOutcome::succeeded);
                          } catch (const WrongAnswer& error) {
                            finish_operation(operation, OperationOutcome::wrong, error.what());
                          }
                        });
}

void UserOperations::write_contact(const Operation& operation) {
  LoadUser& user = *operation.user;
  const auto bit_index = static_cast<unsigned>(random_.draw_below(written_contact_count));
  const unsigned mask = 1U << bit_index;
  const bool is_certain_change = (user.known_contacts & mask) != 0;
  proto::SessionRequest request;
  request.set_sequence(++user.write_sequence);
  proto::ListChange& change = *request.mutable_change_lists()->add_changes();
  change.set_user_name(format_user_name(get_written_contact(user, bit_index)));
  change.set_is_removal((user.listed_contacts & mask) != 0);
  user.known_contacts &= ~mask;
  user.listed_contacts ^= mask;
  ++user.list_version_uncertainty;
  send_session_request(operation, request, [&user, mask, is_certain_change](const auto& response) {
    check_answer(response.contacts_size() == 1 && !response.contacts(0).has_error_code(),
                 "the list change failed");
    const std::uint32_t list_version = response.own_access().list_version();
    check_list_version(user, list_version);
    check_answer(!is_certain_change || list_version > user.list_version,
                 "the list change had no effect");
    user.list_version = list_version;
    user.list_version_uncertainty = 0;
    user.known_contacts |= mask;
    return true;
  });
}

void UserOperations::request_permit(const Operation& operation) {
  const LoadUser& caller = *operation.caller;
  proto::SessionRequest request;
  request.mutable_get_permit()->set_caller(to_underlying(caller.id));
  request.mutable_get_permit()->set_caller_epoch(to_underlying(caller.epoch));
  send_session_request(operation, request, [](const proto::Response& response) {
    check_answer(response.verdict() == proto::GRANTED, "the permit was denied");
    return true;
  });
}

void UserOperations::read_page(const Operation& operation, std::uint32_t offset,
                               std::uint8_t found_contacts) {
  proto::SessionRequest request;
  request.mutable_get_page()->set_offset(offset);
  if (options_.network.serial != 0 && !operation.user->has_read_list) {
    // The first read after a key rotation replaces the presence key.
    ++operation.user->list_version_uncertainty;
  }
  send_session_request(operation, request, [=, this](const proto::Response& response) {
    LoadUser& user = *operation.user;
    user.has_read_list = true;
    check_list_version(user, response.own_access().list_version());
    const std::uint32_t end =
        std::min<std::uint32_t>(offset + directory::contacts_per_page, response.contact_count());
    check_range("the end of the page", offset + response.contacts_size(), end);
    std::uint8_t found = found_contacts;
    for (unsigned bit_index = 0; (user.known_contacts >> bit_index) != 0; ++bit_index) {
      const std::string name = format_user_name(get_written_contact(user, bit_index));
      for (const proto::Access& contact : response.contacts()) {
        found |= contact.user_name() == name ? 1U << bit_index : 0;
      }
    }
    if (end < response.contact_count()) {
      Operation next_step = operation;
      next_step.route = requests_.get_answered_route();
      read_page(next_step, end, found);
      return false;
    }
    check_answer(((found ^ user.listed_contacts) & user.known_contacts) == 0,
                 "the list lacks an acknowledged change");
    return true;
  });
}

void UserOperations::read_session(const Operation& operation) {
  const LoadUser& user = *operation.user;
  proto::SessionRequest request;
  request.set_get_location(to_underlying(user.id));
  send_session_request(operation, request, [&user](const proto::Response& response) {
    check_range("epoch", response.epoch(), to_underlying(user.epoch));
    return true;
  });
}

directory::RequestKey UserOperations::take_password_key() {
  if (!reuses_password_keys_) {
    return create_password_key();
  }
  if (password_keys_.size() < reused_password_key_count) {
    return password_keys_.emplace_back(create_password_key());
  }
  password_keys_.push_back(password_keys_.front());
  password_keys_.pop_front();
  return password_keys_.back();
}

directory::RequestKey UserOperations::create_password_key() {
  const crypto::PublicKey& directory_key = options_.network.directory_key;
  const auto keys = suite_.derive_exchange_keys(random_.draw_bytes<sizeof(crypto::Key)>());
  return {directory::DatagramType::password_request,
          directory::ExchangeId{keys.public_key, directory::get_key_prefix(directory_key)},
          directory::derive_password_request_key(
              suite_, suite_.compute_shared_secret(keys, directory_key).value(), keys.public_key,
              directory_key)};
}

// The directory only hashes these, so they need no secret keys.
directory::SessionPublicKeys UserOperations::draw_session_keys() {
  return {random_.draw_bytes<sizeof(crypto::PublicKey)>(),
          random_.draw_bytes<sizeof(crypto::PublicKey)>()};
}

bool UserOperations::verify_certificate(const crypto::Certificate& certificate) {
  const std::pair signed_root(crypto::compute_certificate_root(suite_, certificate),
                              certificate.signature);
  auto& verified_root = verified_roots_[signed_root.first[0]];
  if (verified_root != signed_root &&
      crypto::verify_certificate(suite_, options_.network.ticket_keys, certificate)) {
    verified_root = signed_root;
  }
  return verified_root == signed_root;
}

UserIndex UserOperations::get_written_contact(const LoadUser& user, unsigned bit_index) const {
  SeededRandom random(user.index);
  const UserIndex contact = popularity_.draw_rank(random) + bit_index;
  return contact < user.index ? contact : contact + 1;
}

}  // namespace cedarline::harness
