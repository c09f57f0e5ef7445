#include "peer/session/device_store.hpp"

#include <fmt/core.h>

#include "crypto/user_name.hpp"
#include "link/link_table.hpp"
#include "migration/peer/session_record.hpp"
#include "peer/session/errors.hpp"

namespace cedarline::peer {
namespace {

constexpr std::uint8_t record_version = 5;
constexpr std::uint8_t installation_version = 1;
constexpr Duration repeat_interval = 5s;

}  // namespace

std::uint64_t DeviceRecord::derive_resume_token(const crypto::Suite& suite,
                                                std::uint64_t nonce) const {
  return directory::derive_resume_token(suite, crypto::derive_user_id(user_name),
                                        suite.derive_exchange_keys(key_seed).public_key, nonce);
}

DeviceStore::DeviceStore(overlay::Context& context)
    : context_(context), stored_protocol_(context.links.get_preferred_protocol()) {
  const auto bytes = context.state_store.load_record(overlay::StateKey::session);
  if (!bytes || bytes->empty()) {
    return;
  }
  const auto converted = migration::convert_session_record(*bytes, context.random);
  wire::Reader reader(converted ? *converted : *bytes);
  const auto version = reader.read<std::uint8_t>();
  stored_protocol_ = reader.read<Protocol>();
  record_.user_name = as_string_view(reader.read_bytes(reader.read<std::uint8_t>()));
  record_.device = reader.read<directory::Credential>();
  record_.resume_counter = reader.read<std::uint64_t>();
  record_.token_nonce = reader.read<std::uint64_t>();
  record_.next_token_nonce = reader.read<std::uint64_t>();
  replica_choice_ = reader.read<ReplicaChoice>();
  record_.key_seed = reader.read<crypto::Key>();
  record_.key_id = reader.read<std::uint32_t>();
  record_.epoch = reader.read<Epoch>();
  record_.login_generation = reader.read<std::uint32_t>();
  record_.installation_id = reader.read<std::uint64_t>();
  if (version != record_version || !read_certificate(reader) || stored_protocol_ > Protocol::tcp ||
      !reader.is_complete()) {
    throw InputError(
        fmt::format("the session record in the state directory ({} bytes, format version {}) is "
                    "not a valid record of version {}; delete it and sign in again",
                    bytes->size(), bytes->front(), record_version));
  }
  context.links.get_protocol_selector().set_preferred_protocol(stored_protocol_);
  if (record_.is_provisional()) {
    enrollment_ = std::make_unique<DeviceRecord>(std::exchange(record_, {}));
  } else if (converted && !record_.user_name.empty()) {
    // Every snapshot of this record gives the same seed.
    record_.installation_id = load_installation_id(hash_integers(record_.device.id));
  }
}

// The next write stores this directory's identity, and so must not hold another's certificate.
bool DeviceStore::read_certificate(wire::Reader& reader) {
  if (reader.get_remaining_size() == 0) {
    return true;
  }
  const auto instance = reader.read<std::uint64_t>();
  const auto certificate = crypto::read_certificate(reader);
  const StoredCertificate stored{certificate.value_or(crypto::Certificate()),
                                 reader.read<crypto::Key>(),
                                 reader.read<std::uint8_t>() != 0,
                                 reader.read<Presence>(),
                                 reader.read<Epoch>(),
                                 reader.read<std::uint32_t>()};
  if (instance == context_.state_store.get_identity().instance) {
    record_.certificate = stored;
  }
  return certificate.has_value();
}

std::uint64_t DeviceStore::load_installation_id(std::uint64_t new_seed) {
  overlay::StateStore& store = context_.state_store;
  const Bytes stored = store.load_record(overlay::StateKey::installation).value_or(Bytes());
  wire::Reader reader(stored);
  const bool has_version = reader.read<std::uint8_t>() == installation_version;
  auto seed = reader.read<std::uint64_t>();
  if (!has_version || !reader.is_complete()) {
    seed = new_seed;
    store.queue_record(overlay::StateKey::installation,
                       wire::Writer().write(installation_version, seed).get_view());
  }
  return hash_integers(seed, store.get_identity().location) | 1;
}

std::string DeviceStore::take_provisional_user() {
  return enrollment_ ? std::exchange(enrollment_, nullptr)->user_name : std::string();
}

wire::Writer DeviceStore::encode_record() {
  stored_protocol_ = context_.links.get_preferred_protocol();
  wire::Writer writer;
  // An empty record needs no free space.
  if (erasure_ != Erasure::none && !enrollment_) {
    return writer;
  }
  const DeviceRecord& record = enrollment_ ? *enrollment_ : record_;
  writer.write(record_version, stored_protocol_, static_cast<std::uint8_t>(record.user_name.size()))
      .write_bytes(as_byte_view(record.user_name))
      .write(record.device, record.resume_counter, record.token_nonce, record.next_token_nonce)
      .write(replica_choice_, record.key_seed, record.key_id, record.epoch, record.login_generation,
             record.installation_id);
  if (const auto& stored = record.certificate) {
    writer.write(context_.state_store.get_identity().instance);
    crypto::write_certificate(writer, stored->certificate);
    writer.write(stored->seed, static_cast<std::uint8_t>(stored->needs_replacement),
                 stored->chosen_presence, stored->presence_epoch, stored->supernode_count);
  }
  return writer;
}

void DeviceStore::queue_record() {
  context_.state_store.queue_record(overlay::StateKey::session, encode_record().get_view());
}

void DeviceStore::queue_record(const DeviceRecord& record) {
  record_ = record;
  queue_record();
}

void DeviceStore::commit_record(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                                const CommitCallback& callback) {
  record_ = record;
  if (enrollment_) {
    callback(now, make_error(ErrorCode::unavailable, "a sign-in is replacing the session record",
                             default_retry_after));
    return;
  }
  context_.state_store.commit_record(now, overlay::StateKey::session, encode_record().get_view(),
                                     deadline, callback);
}

void DeviceStore::write_until_durable(TimePoint now, TimePoint deadline,
                                      const CommitCallback& callback) {
  repeat_time_ = no_deadline;
  context_.state_store.commit_record(
      now, overlay::StateKey::session, encode_record().get_view(), deadline,
      [this, callback, is_erasure = is_erasure_pending()](TimePoint now, const Result<>& result) {
        if (!result) {
          repeat_time_ = now + repeat_interval;
        } else if (is_erasure && is_erasure_pending()) {
          erasure_ = Erasure::durable;
        }
        callback(now, result);
      });
}

void DeviceStore::commit_until_durable(TimePoint now, const DeviceRecord& record,
                                       TimePoint deadline, const CommitCallback& callback) {
  record_ = record;
  write_until_durable(now, deadline, callback);
}

void DeviceStore::repeat_write(TimePoint now) {
  write_until_durable(now, now + command_timeout,
                      [](TimePoint /*now*/, const Result<>& /*result*/) {});
}

void DeviceStore::erase_record(TimePoint now, TimePoint deadline, const CommitCallback& callback) {
  erasure_ = Erasure::pending;
  commit_until_durable(now, {}, deadline, callback);
}

void DeviceStore::commit_provisional_record(TimePoint now, const std::string& user_name,
                                            TimePoint deadline, const CommitCallback& callback) {
  enrollment_ = std::make_unique<DeviceRecord>(DeviceRecord{.user_name = user_name});
  context_.state_store.commit_record(now, overlay::StateKey::session, encode_record().get_view(),
                                     deadline, callback);
}

void DeviceStore::commit_enrollment(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                                    const CommitCallback& callback) {
  *enrollment_ = record;
  write_until_durable(now, deadline, callback);
}

void DeviceStore::confirm_enrollment() {
  record_ = *std::exchange(enrollment_, nullptr);
  erasure_ = Erasure::none;
}

void DeviceStore::abandon_enrollment(TimePoint now) {
  if (std::exchange(enrollment_, nullptr)) {
    repeat_write(now);
  }
}

void DeviceStore::store_replica_choice(const ReplicaChoice& choice) {
  replica_choice_ = choice;
  queue_record();
}

void DeviceStore::store_protocol_if_changed() {
  if (stored_protocol_ != context_.links.get_preferred_protocol()) {
    queue_record();
  }
}

}  // namespace cedarline::peer
