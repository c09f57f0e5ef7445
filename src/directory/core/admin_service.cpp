#include "directory/core/admin_service.hpp"

#include <algorithm>

#include "crypto/user_name.hpp"
#include "directory/core/revocation.hpp"
#include "protocol/directory/inbox.hpp"

namespace cedarline::directory {
namespace {

using Operation = proto::AdminOperation;

constexpr std::size_t stored_response_count_max = 16;
constexpr Duration stored_response_lifetime = 60s;

proto::AdminResponse make_refusal(ErrorCode code, std::string_view message) {
  proto::AdminResponse response;
  *response.mutable_error() = make_admin_error(code, message);
  return response;
}

void add_names(const AccountStore& accounts, const Account& account,
               proto::AccountDescription& description) {
  for (const UserId contact : account.contacts) {
    description.add_contacts(accounts.find_name(contact));
  }
  for (const UserId blocked : account.blocked) {
    if (blocked != get_strangers_id()) {
      description.add_blocked_users(accounts.find_name(blocked));
    }
  }
}

void add_inbox(const InboxStore& inboxes, UserId user, proto::AccountDescription& description) {
  proto::InboxQuery query;
  query.set_filter(proto::InboxQuery::MISSED_CALLS);
  *description.mutable_missed_calls() = inboxes.read_page(user, query);
  query.set_filter(proto::InboxQuery::CONTACT_REQUESTS);
  *description.mutable_contact_requests() = inboxes.read_page(user, query);
}

proto::AdminResponse describe_account(const ReplicatedState& state, const Operation& operation) {
  const AccountStore& accounts = state.get_accounts();
  auto account = accounts.find_account(operation.user_name());
  if (!account) {
    return make_refusal(ErrorCode::unknown_user, "no account has this user name");
  }
  accounts.remove_void_contacts(*account);
  proto::AdminResponse response;
  proto::AccountDescription& description = *response.mutable_account();
  description.set_user_name(account->name);
  description.set_display_name(account->display_name);
  description.set_is_suspended(account->attributes.is_suspended());
  description.set_has_password(account->password_verifier != PasswordVerifier{});
  description.set_chosen_presence(account->attributes.chosen_presence());
  description.set_contact_count(account->contacts.size());
  description.set_blocked_count(account->count_blocked_users());
  description.set_blocks_strangers(account->blocks_strangers());
  description.set_token_expiry_time(account->attributes.tokens().issued_token_expiry());
  if (const SessionRow* row =
          state.get_sessions().find_row(crypto::derive_user_id(account->name))) {
    description.set_is_signed_in(row->owner_id != 0);
    description.set_login_epoch(row->epoch);
  }
  if (operation.has_export_account()) {
    add_names(accounts, *account, description);
    add_inbox(state.get_inboxes(), crypto::derive_user_id(account->name), description);
  }
  return response;
}

void add_supernodes(const ReplicatedState& state, proto::AdminResponse& response) {
  for (const SupernodePool::Member& member : state.get_pool().get_supernodes()) {
    proto::SupernodeDescription& description = *response.add_supernodes();
    description.set_user_name(state.get_accounts().find_name(member.user));
    description.set_address(to_string(member.address));
    description.set_primary_client_count(member.primary_client_count);
    description.set_free_slot_count(member.free_slot_count);
    description.set_uptime_seconds(state.get_pool().get_observed_uptime(member.user) / 1s);
    description.set_is_unreachable(member.is_unreachable);
  }
}

void add_records(const AuditLog& log, const proto::AuditQuery& query,
                 proto::AdminResponse& response) {
  const std::uint64_t count = std::min(query.count(), audit_records_per_query_max);
  const std::uint64_t end = log.get_record_count() + 1;
  const std::uint64_t first = query.first_number() != 0
                                  ? log.find_index(query.first_number())
                                  : std::max(log.get_first_index(), end - std::min(end, count));
  for (std::uint64_t index = first; index < end && index - first < count; ++index) {
    *response.add_records() = log.read_record(index);
  }
}

}  // namespace

const AdminKey* AdminService::find_admin_key(const RequestEnvelope& envelope) const {
  const crypto::PublicKey& ephemeral_key = std::get<ExchangeId>(envelope.key_id).ephemeral_key;
  for (const AdminKey& key : context_.authority.get_keys().admin_keys) {
    if (compute_admin_tag(key.public_key, ephemeral_key) == envelope.header.token.tag) {
      return &key;
    }
  }
  return nullptr;
}

bool AdminService::handle_request(TimePoint now, const Requester& requester, const AdminKey& key,
                                  const ExchangeId& exchange, ByteView plaintext) {
  const auto envelope = wire::parse_message<proto::AdminEnvelope>(plaintext);
  if (!envelope) {
    return false;
  }
  const std::uint64_t request_id = context_.authority.derive_device_id(exchange);
  std::erase_if(stored_responses_, [&](const auto& stored) { return stored.expiry <= now; });
  if (envelope->request().empty()) {
    for (const StoredResponse& stored : stored_responses_) {
      if (stored.request_id == request_id && stored.response_id == envelope->response_id()) {
        send_part(requester, stored, envelope->part_index());
      }
    }
    return true;
  }
  const auto request =
      verify_admin_request(context_.suite, key.public_key, exchange.ephemeral_key, *envelope);
  if (!request) {
    return false;
  }
  const PendingAnswer answer = [this, requester, request_id,
                                operation = request->operation()](TimePoint now) {
    send_response(now, requester, request_id,
                  is_recorded(operation) ? answer_recorded_operation(now, request_id)
                                         : answer_read(now, operation));
  };
  const Duration age =
      context_.state.get_log_time(now) - Duration(request->position().log_time_ns());
  if (!is_recorded(request->operation()) || age > admin_request_lifetime) {
    context_.propose_read(now, answer);
    return true;
  }
  proto::Command command;
  *command.mutable_administer()->mutable_position() = request->position();
  proto::AuditRecord& record = *command.mutable_administer()->mutable_record();
  record.set_request_id(request_id);
  record.set_unix_time(context_.host.read_unix_time());
  record.set_key_name(key.name);
  record.set_source(to_string(requester.source.address));
  *record.mutable_operation() = request->operation();
  if (request->operation().has_sign_out() || request->operation().has_suspend_account()) {
    const LogDate date = context_.state.get_clock().find_exact_date(now).value_or(LogDate());
    command.set_user(to_underlying(crypto::derive_user_id(request->operation().user_name())));
    command.mutable_login_revocation()->set_clock_era(date.era);
    command.mutable_login_revocation()->set_time_ns(date.time.count());
    command.mutable_login_revocation()->set_is_suspension(
        request->operation().has_suspend_account());
  }
  context_.propose_command(now, command, answer);
  return true;
}

proto::AdminResponse AdminService::answer_read(TimePoint now, const Operation& operation) const {
  const ReplicatedState& state = context_.state;
  const auto lock = state.lock_for_reading();
  const AuditLog& log = state.get_administration().get_audit_log();
  proto::AdminResponse response;
  switch (operation.kind_case()) {
    case Operation::kGetPosition:
      response.mutable_position()->set_epoch_floor(state.get_epoch_floor());
      response.mutable_position()->set_record_count(log.get_record_count());
      response.mutable_position()->set_log_time_ns(state.get_log_time(now).count());
      break;
    case Operation::kGetSettings:
      *response.mutable_settings() = state.get_settings().get_values();
      break;
    case Operation::kListSupernodes:
      add_supernodes(state, response);
      break;
    case Operation::kListLeaseWaits:
      *response.mutable_lease_waits() = context_.rosters.list_lease_waits();
      break;
    case Operation::kReadAuditLog:
      add_records(log, operation.read_audit_log(), response);
      break;
    default:
      return make_refusal(ErrorCode::invalid_argument,
                          "the directory does not know this operation");
  }
  return response;
}

proto::AdminResponse AdminService::answer_recorded_operation(TimePoint now,
                                                             std::uint64_t request_id) const {
  const ReplicatedState& state = context_.state;
  const auto lock = state.lock_for_reading();
  const auto record = state.get_administration().get_audit_log().find_request(request_id);
  if (!record) {
    // Another replica may still commit a copy that it received in time.
    return make_refusal(ErrorCode::outcome_unknown,
                        "the request has expired, or the directory has been restored since; "
                        "read-audit-log shows whether it was applied");
  }
  const Operation& operation = record->operation();
  proto::AdminResponse response;
  if (record->has_error()) {
    *response.mutable_error() = record->error();
  } else if (operation.has_get_account() || operation.has_export_account()) {
    response = describe_account(state, operation);
  } else if (record->login_epoch() != 0) {
    response.set_is_pending(
        !is_revocation_complete(now, context_, crypto::derive_user_id(operation.user_name())));
  }
  *response.add_records() = *record;
  return response;
}

void AdminService::send_response(TimePoint now, const Requester& requester,
                                 std::uint64_t request_id, const proto::AdminResponse& response) {
  StoredResponse stored{request_id, context_.sampling_random(), response.SerializeAsString(),
                        now + stored_response_lifetime};
  send_part(requester, stored, 0);
  if (stored.encoded.size() > response_part_size) {
    if (stored_responses_.size() == stored_response_count_max) {
      stored_responses_.pop_front();
    }
    stored_responses_.push_back(std::move(stored));
  }
}

void AdminService::send_part(const Requester& requester, const StoredResponse& response,
                             std::uint32_t index) {
  const std::size_t part_count = std::max<std::size_t>(
      (response.encoded.size() + response_part_size - 1) / response_part_size, 1);
  if (index >= part_count) {
    return;
  }
  proto::ResponsePart part;
  part.set_response_id(response.response_id);
  part.set_index(index);
  part.set_count(part_count);
  part.set_data(response.encoded.substr(index * response_part_size, response_part_size));
  context_.sender.send_message(requester, part);
}

}  // namespace cedarline::directory
