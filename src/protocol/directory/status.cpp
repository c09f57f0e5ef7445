#include "protocol/directory/status.hpp"

#include "protocol/directory/datagram_type.hpp"
#include "wire/datagram.hpp"

namespace cedarline::directory {
namespace {

/// Leaves room for fields that a later version appends to the reply.
constexpr std::size_t status_request_size = 256;

using StatusTag = ByteArray<16>;

StatusTag compute_status_tag(const crypto::Suite& suite, const crypto::Key& root_secret,
                             ByteView fields) {
  const crypto::Key key = suite.derive_key(root_secret, "status reply", fields);
  return wire::Reader(key).read<StatusTag>();
}

}  // namespace

Bytes encode_status_request(std::uint64_t nonce) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::directory, DatagramType::status_request);
  return to_bytes(writer.write(nonce).pad_to(status_request_size).get_view());
}

std::optional<std::uint64_t> parse_status_request(ByteView datagram) {
  if (!has_type(datagram, DatagramType::status_request) || datagram.size() < status_request_size) {
    return std::nullopt;
  }
  return wire::Reader(datagram.subspan(wire::header_size)).read<std::uint64_t>();
}

Bytes encode_status_reply(std::uint64_t nonce, const ReplicaStatus& status) {
  wire::Writer writer;
  wire::write_header(writer, wire::Family::directory, DatagramType::status_reply);
  writer.write(nonce, status.replica_index, static_cast<std::uint8_t>(status.is_serving),
               status.revision, status.supernode_count, status.candidate_count,
               status.primary_client_count, status.free_slot_count,
               static_cast<std::uint8_t>(status.is_shedding), status.admission_rate,
               status.backlog_ms);
  const RecoveryAdvice advice = status.recovery_advice.value_or(RecoveryAdvice());
  writer.write(advice.replica_count, advice.missing_replicas, advice.unreachable_replicas,
               advice.copy_count, static_cast<std::uint8_t>(advice.is_fenced));
  const RecentTelemetry& telemetry = status.telemetry;
  writer.write(telemetry.success_count, telemetry.failure_count, telemetry.unanswered_count,
               telemetry.client_time_ms, telemetry.unattached_time_ms);
  writer.write(status.network_id);
  writer.write(static_cast<std::uint8_t>(status.network_serial.has_value()),
               status.network_serial.value_or(0),
               static_cast<std::uint8_t>(status.is_network_file_damaged));
  writer.write(status.history_number, status.resize_count, status.replica_count);
  writer.write(status.unreachable_supernode_count, status.evicted_supernode_count,
               status.loopback_supernode_count, status.witnesses, status.spare_replicas);
  return to_bytes(writer.get_view());
}

std::optional<ReplicaStatus> parse_status_reply(ByteView datagram, std::uint64_t expected_nonce) {
  if (!has_type(datagram, DatagramType::status_reply)) {
    return std::nullopt;
  }
  wire::Reader reader(datagram.subspan(wire::header_size));
  const auto nonce = reader.read<std::uint64_t>();
  ReplicaStatus status{.replica_index = reader.read<std::uint32_t>(),
                       .is_serving = reader.read<std::uint8_t>() != 0,
                       .revision = reader.read<std::uint64_t>(),
                       .supernode_count = reader.read<std::uint32_t>(),
                       .candidate_count = reader.read<std::uint32_t>(),
                       .primary_client_count = reader.read<std::uint64_t>(),
                       .free_slot_count = reader.read<std::uint64_t>(),
                       .is_shedding = reader.read<std::uint8_t>() != 0,
                       .admission_rate = reader.read<std::uint32_t>(),
                       .backlog_ms = reader.read<std::uint32_t>()};
  const RecoveryAdvice advice{.replica_count = reader.read<std::uint8_t>(),
                              .missing_replicas = reader.read<std::uint8_t>(),
                              .unreachable_replicas = reader.read<std::uint8_t>(),
                              .copy_count = reader.read<std::uint8_t>(),
                              .is_fenced = reader.read<std::uint8_t>() != 0};
  if (advice.replica_count != 0) {
    status.recovery_advice = advice;
  }
  status.telemetry = {.success_count = reader.read<std::uint32_t>(),
                      .failure_count = reader.read<std::uint32_t>(),
                      .unanswered_count = reader.read<std::uint32_t>(),
                      .client_time_ms = reader.read<std::uint64_t>(),
                      .unattached_time_ms = reader.read<std::uint64_t>()};
  status.network_id = reader.read<std::uint64_t>();
  const bool has_network_serial = reader.read<std::uint8_t>() != 0;
  if (const auto serial = reader.read<std::uint32_t>(); has_network_serial) {
    status.network_serial = serial;
  }
  status.is_network_file_damaged = reader.read<std::uint8_t>() != 0;
  status.history_number = reader.read<std::uint32_t>();
  status.resize_count = reader.read<std::uint32_t>();
  status.replica_count = reader.read<std::uint8_t>();
  status.unreachable_supernode_count = reader.read<std::uint32_t>();
  status.evicted_supernode_count = reader.read<std::uint32_t>();
  status.loopback_supernode_count = reader.read<std::uint32_t>();
  status.witnesses = reader.read<WitnessStatus>();
  status.spare_replicas = reader.read<std::uint8_t>();
  return reader.is_valid() && nonce == expected_nonce ? std::optional(status) : std::nullopt;
}

Bytes append_status_tag(const crypto::Suite& suite, const crypto::Key& root_secret, Bytes reply) {
  const StatusTag tag = compute_status_tag(suite, root_secret, reply);
  reply.insert(reply.end(), tag.begin(), tag.end());
  return reply;
}

bool has_valid_status_tag(const crypto::Suite& suite, const crypto::Key& root_secret,
                          ByteView reply) {
  return reply.size() > sizeof(StatusTag) &&
         crypto::are_secrets_equal(
             reply.last(sizeof(StatusTag)),
             compute_status_tag(suite, root_secret, reply.first(reply.size() - sizeof(StatusTag))));
}

}  // namespace cedarline::directory
