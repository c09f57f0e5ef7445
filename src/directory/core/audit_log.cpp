#include "directory/core/audit_log.hpp"

#include "directory/core/stored_message.hpp"

namespace cedarline::directory {
namespace {

/// Record 0 holds the count.
StoreKey encode_record_key(std::uint64_t number) {
  return encode_store_key(KeyPrefix::audit_record, number);
}

StoreKey encode_request_key(std::uint64_t request_id) {
  return encode_store_key(KeyPrefix::audit_request, request_id);
}

}  // namespace

AuditLog::AuditLog(KeyValueStore& store) : store_(store) {
  if (const auto value = store.get_value(encode_record_key(0))) {
    record_count_ = decode_number(*value, "the audit log's size");
  }
}

proto::AuditRecord AuditLog::read_record(std::uint64_t number) const {
  auto record =
      find_message<proto::AuditRecord>(store_, encode_record_key(number), "an audit record");
  check_stored_value(record.has_value(), "the sequence of audit records");
  return std::move(*record);
}

std::optional<proto::AuditRecord> AuditLog::find_request(std::uint64_t request_id) const {
  const auto value = store_.get_value(encode_request_key(request_id));
  return value ? std::optional(read_record(decode_number(*value, "an audit index entry")))
               : std::nullopt;
}

bool AuditLog::is_new_request(std::uint64_t request_id, std::uint64_t signed_record_count) const {
  return signed_record_count <= record_count_ && signed_record_count + 1 >= get_first_number() &&
         !store_.get_value(encode_request_key(request_id));
}

void AuditLog::append_record(proto::AuditRecord record) {
  if (record_count_ >= record_count_max) {
    store_.erase_value(encode_request_key(read_record(get_first_number()).request_id()));
    store_.erase_value(encode_record_key(get_first_number()));
  }
  record.set_number(++record_count_);
  put_message(store_, encode_record_key(record_count_), record);
  put_number(store_, encode_request_key(record.request_id()), record_count_);
  put_number(store_, encode_record_key(0), record_count_);
}

}  // namespace cedarline::directory
