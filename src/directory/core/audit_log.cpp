#include "directory/core/audit_log.hpp"

#include <numeric>

#include "directory/core/epoch_floor.hpp"
#include "directory/core/stored_message.hpp"

namespace cedarline::directory {
namespace {

/// Times history_number_step, it gives each history 4 billion numbers. All are exact in a double.
constexpr std::uint64_t history_number_factor = 1000;

/// Record 0 holds the count.
StoreKey encode_record_key(std::uint64_t index) {
  return encode_store_key(KeyPrefix::audit_record, index);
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

proto::AuditRecord AuditLog::read_record(std::uint64_t index) const {
  auto record =
      find_message<proto::AuditRecord>(store_, encode_record_key(index), "an audit record");
  check_stored_value(record.has_value(), "the sequence of audit records");
  return std::move(*record);
}

std::uint64_t AuditLog::find_index(std::uint64_t number) const {
  std::uint64_t first = get_first_index();
  for (std::uint64_t end = record_count_ + 1; first < end;) {
    const std::uint64_t middle = std::midpoint(first, end);
    if (read_record(middle).number() < number) {
      first = middle + 1;
    } else {
      end = middle;
    }
  }
  return first;
}

std::optional<proto::AuditRecord> AuditLog::find_request(std::uint64_t request_id) const {
  const auto value = store_.get_value(encode_request_key(request_id));
  return value ? std::optional(read_record(decode_number(*value, "an audit index entry")))
               : std::nullopt;
}

bool AuditLog::is_new_request(std::uint64_t request_id, std::uint64_t signed_record_count) const {
  return signed_record_count <= record_count_ && signed_record_count + 1 >= get_first_index() &&
         !store_.get_value(encode_request_key(request_id));
}

void AuditLog::append_record(proto::AuditRecord record) {
  if (record_count_ >= record_count_max) {
    store_.erase_value(encode_request_key(read_record(get_first_index()).request_id()));
    store_.erase_value(encode_record_key(get_first_index()));
  }
  // A history that a version before 0.4 has started has no HistoryStart, and keeps its numbers.
  const std::uint64_t last_number = record_count_ > 0 ? read_record(record_count_).number() : 0;
  record.set_number(
      std::max(last_number, load_history_start(store_).epoch_floor * history_number_factor) + 1);
  ++record_count_;
  put_message(store_, encode_record_key(record_count_), record);
  put_number(store_, encode_request_key(record.request_id()), record_count_);
  put_number(store_, encode_record_key(0), record_count_);
}

}  // namespace cedarline::directory
