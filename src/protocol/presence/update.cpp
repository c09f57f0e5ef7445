#include "protocol/presence/update.hpp"

#include "protocol/presence/constants.hpp"
#include "protocol/presence/varint.hpp"

namespace cedarline::presence {
namespace {

/// In the kind of a complete update whose ticket is reduced to its certificate.
constexpr std::uint8_t certificate_only_flag = 0x80;

bool append_bytes(Bytes& batch, ByteView bytes) {
  if (batch.size() + bytes.size() > batch_size_max) {
    return false;
  }
  batch.insert(batch.end(), bytes.begin(), bytes.end());
  return true;
}

void write_header(wire::Writer& writer, UpdateKind kind, UserId user, const Version& version,
                  std::uint8_t flags = 0) {
  writer.write(static_cast<std::uint8_t>(to_underlying(kind) | flags), user);
  write_varint(writer, to_underlying(version.epoch));
  write_varint(writer, version.revision);
}

void write_body(wire::Writer& writer, const RecordBody& body) {
  write_varint(writer, body.list_version);
  write_varint(writer, body.key_version);
  writer.write(body.change_tags, body.encrypted_presence, body.leases.front());
  for (const Lease standby : std::span(body.leases).subspan(1)) {
    writer.write(get_address(standby));
  }
}

void read_body(wire::Reader& reader, RecordBody& body) {
  body.list_version = static_cast<std::uint32_t>(read_varint(reader));
  body.key_version = static_cast<std::uint32_t>(read_varint(reader));
  body.change_tags = reader.read<ChangeTags>();
  body.encrypted_presence = reader.read<decltype(body.encrypted_presence)>();
  body.leases.front() = reader.read<Lease>();
  for (Lease& standby : std::span(body.leases).subspan(1)) {
    standby = make_lease(reader.read_address(), 0);
  }
}

UpdateKind select_kind(const Version& version, const Version& base, Granularity granularity) {
  if (version.round_down(Granularity::ticket) != base.round_down(Granularity::ticket)) {
    return UpdateKind::complete;
  }
  return version.round_down(granularity) == base.round_down(granularity) ? UpdateKind::status
                                                                         : UpdateKind::body;
}

std::optional<crypto::Ticket> read_reduced_ticket(wire::Reader& reader, Epoch epoch) {
  const auto certificate = crypto::read_certificate(reader);
  if (!certificate) {
    return std::nullopt;
  }
  const crypto::CertificateClaims& login = certificate->claims;
  return crypto::Ticket{{login.user, make_epoch(login.login_epoch, get_process_counter(epoch))},
                        *certificate};
}

bool read_update(wire::Reader& reader, Update& update) {
  Record& record = update.record;
  const auto kind = reader.read<std::uint8_t>();
  const bool is_reduced = kind == (to_underlying(UpdateKind::complete) | certificate_only_flag);
  update.kind = is_reduced ? UpdateKind::complete : UpdateKind{kind};
  update.user = reader.read<UserId>();
  record.version = {Epoch{read_varint(reader)}, static_cast<std::uint32_t>(read_varint(reader))};
  if (update.kind > UpdateKind::complete ||
      (update.kind >= UpdateKind::body && record.version.epoch == Epoch{})) {
    return false;
  }
  if (update.kind >= UpdateKind::body) {
    read_body(reader, record.body);
    record.signature = reader.read<crypto::Signature>();
  }
  if (update.kind == UpdateKind::complete) {
    const auto ticket = is_reduced ? read_reduced_ticket(reader, record.version.epoch)
                                   : crypto::read_ticket(reader);
    if (!ticket || ticket->claims.user != update.user ||
        ticket->claims.epoch != record.version.epoch) {
      return false;
    }
    record.ticket = *ticket;
  }
  return reader.is_valid();
}

}  // namespace

bool append_update(Bytes& batch, const Record& record, const Version& base,
                   Granularity granularity) {
  const UpdateKind kind = select_kind(record.version, base, granularity);
  wire::Writer writer;
  // Only members need the rest of the ticket, as the proof of a takeover.
  const bool is_reduced = kind == UpdateKind::complete && granularity != Granularity::leases;
  write_header(writer, kind, record.get_user(), record.version,
               is_reduced ? certificate_only_flag : 0);
  if (kind >= UpdateKind::body) {
    write_body(writer, record.body);
    writer.write(record.signature);
  }
  if (is_reduced) {
    crypto::write_certificate(writer, record.ticket.certificate);
  } else if (kind == UpdateKind::complete) {
    crypto::write_ticket(writer, record.ticket);
  }
  return append_bytes(batch, writer.get_view());
}

bool append_header(Bytes& batch, UpdateKind kind, UserId user, const Version& version) {
  wire::Writer writer;
  write_header(writer, kind, user, version);
  return append_bytes(batch, writer.get_view());
}

std::optional<std::vector<Update>> parse_updates(ByteView batch) {
  std::vector<Update> updates;
  for (wire::Reader reader(batch); reader.get_remaining_size() > 0;) {
    if (!read_update(reader, updates.emplace_back())) {
      return std::nullopt;
    }
  }
  return updates;
}

bool is_applicable(const Update& update, const Version& held, Granularity granularity) {
  return update.kind >= select_kind(update.record.version, held, granularity);
}

std::optional<Record> apply_update(const Update& update, const Record* held) {
  if (update.kind == UpdateKind::complete) {
    return update.record;
  }
  if (held == nullptr || update.kind != UpdateKind::body ||
      held->version.epoch != update.record.version.epoch) {
    return std::nullopt;
  }
  Record record = update.record;
  record.ticket = held->ticket;
  return record;
}

bool verify_update(const overlay::Context& context, const Update& update,
                   const crypto::PublicKey& held_signing_key) {
  const Record& record = update.record;
  if (update.kind < UpdateKind::body) {
    return true;
  }
  const bool has_ticket = update.kind == UpdateKind::complete;
  if (has_ticket && !crypto::verify_certificate(context.suite, context.config.network.ticket_keys,
                                                record.ticket.certificate)) {
    return false;
  }
  return verify_body(context.suite, has_ticket ? record.get_signing_key() : held_signing_key,
                     update.user, record.version, record.body, record.signature);
}

std::optional<overlay::SeenSession> verify_encoded_ticket(const overlay::Context& context,
                                                          ByteView encoded_ticket) {
  wire::Reader reader(encoded_ticket);
  const auto ticket = crypto::read_ticket(reader);
  if (!ticket || !reader.is_complete() ||
      !crypto::verify_ticket(context.suite, context.config.network.ticket_keys, *ticket)) {
    ++context.drops.unauthenticated;
    return std::nullopt;
  }
  return overlay::SeenSession(ticket->claims);
}

}  // namespace cedarline::presence
