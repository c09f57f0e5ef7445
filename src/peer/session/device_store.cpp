#include "peer/session/device_store.hpp"

#include <fmt/core.h>

#include "crypto/user_name.hpp"
#include "link/link_table.hpp"
#include "migration/peer/session_record.hpp"
#include "peer/session/errors.hpp"
#include "protocol/directory/revocation_proof.hpp"

namespace cedarline::peer {
namespace {

constexpr std::uint8_t record_version = 6;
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
  const Bytes current = migration::add_session_record_header(converted.value_or(*bytes));
  wire::Reader reader(current);
  const auto version = reader.read<std::uint8_t>();
  network_id_ = reader.read<std::uint64_t>();
  revocations_.resize(reader.read<std::uint8_t>());
  for (PendingRevocation& revocation : revocations_) {
    revocation = reader.read<PendingRevocation>();
  }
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
  check_network(bytes->front() != record_version);
  context.links.get_protocol_selector().set_preferred_protocol(stored_protocol_);
  if (record_.user_name.empty() && !revocations_.empty()) {
    erasure_ = Erasure::durable;
  }
  if (record_.is_provisional()) {
    enrollment_ = std::make_unique<DeviceRecord>(std::exchange(record_, {}));
  } else if (converted && !record_.user_name.empty()) {
    // Every snapshot of this record gives the same seed.
    record_.installation_id = load_installation_id(hash_integers(record_.device.id));
  }
}

// Another network's directory would refuse the record for good, and confirm its revocations.
void DeviceStore::check_network(bool is_converted) const {
  const overlay::NetworkConfig& network = context_.config.network;
  const bool has_login = !record_.user_name.empty() && !record_.is_provisional();
  if ((!has_login && revocations_.empty()) ||
      record_.key_id == directory::get_key_prefix(network.directory_key)) {
    return;
  }
  // An earlier format has no network id. But a network without a serial has had only one key.
  if (network_id_ != 0 ? network_id_ != network.password_salt
                       : is_converted && record_.key_id != 0 && network.serial == 0) {
    throw InputError(
        "the state directory holds a session of another network than that of the network file; "
        "use that network's current file or another state directory, or delete the file `session` "
        "if that network no longer exists");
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

UnstoredChoice DeviceStore::load_stored_choice() const {
  const auto version =
      load_invisibility_ != nullptr && record_.epoch != Epoch{}
          ? load_invisibility_(context_.state_store, crypto::derive_user_id(record_.user_name))
          : std::nullopt;
  if (!version) {
    return {};
  }
  const auto counter = std::min<std::uint64_t>(record_.resume_counter, process_counter_max - 1);
  return {make_epoch(get_login_epoch(record_.epoch), static_cast<std::uint32_t>(counter)), *version,
          /*sequence=*/1, to_underlying(Presence::invisible)};
}

PendingRevocation DeviceStore::create_revocation() const {
  return {.user = crypto::derive_user_id(record_.user_name),
          .device_id = record_.device.id,
          .device_key = context_.suite.derive_exchange_keys(record_.key_seed).public_key,
          .token_nonce = record_.token_nonce,
          .next_token_nonce = record_.next_token_nonce,
          .secret_proof = directory::derive_revocation_proof(context_.suite, record_.device.secret),
          .key_seed = record_.token_nonce == 0 ? record_.key_seed : crypto::Key{},
          .choice = load_stored_choice()};
}

// A login of the same user has replaced the previous one at the directory.
bool DeviceStore::is_switching_user() const {
  return enrollment_ && !record_.user_name.empty() && enrollment_->user_name != record_.user_name;
}

Bytes DeviceStore::encode_record() {
  stored_protocol_ = context_.links.get_preferred_protocol();
  // An empty record needs no free space.
  if (erasure_ != Erasure::none && !enrollment_ && revocations_.empty()) {
    return {};
  }
  const DeviceRecord& record = enrollment_ ? *enrollment_ : record_;
  if (const overlay::NetworkConfig& network = context_.config.network;
      record.key_id == directory::get_key_prefix(network.directory_key)) {
    network_id_ = network.password_salt;
  }
  std::vector<PendingRevocation> revocations = revocations_;
  if (is_switching_user()) {
    revocations.push_back(create_revocation());
  }
  Bytes bytes = to_bytes(
      wire::Writer()
          .write(record_version, network_id_, static_cast<std::uint8_t>(revocations.size()))
          .get_view());
  for (const PendingRevocation& revocation : revocations) {
    std::ranges::copy(wire::Writer().write(revocation).get_view(), std::back_inserter(bytes));
  }
  wire::Writer writer;
  writer.write(stored_protocol_, static_cast<std::uint8_t>(record.user_name.size()))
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
  std::ranges::copy(writer.get_view(), std::back_inserter(bytes));
  return bytes;
}

void DeviceStore::queue_record() {
  context_.state_store.queue_record(overlay::StateKey::session, encode_record());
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
  context_.state_store.commit_record(now, overlay::StateKey::session, encode_record(), deadline,
                                     callback);
}

void DeviceStore::write_until_durable(TimePoint now, TimePoint deadline,
                                      const CommitCallback& callback, bool may_free_space) {
  repeat_time_ = no_deadline;
  context_.state_store.commit_record(
      now, overlay::StateKey::session, encode_record(), deadline,
      [=, this, is_erasure = is_erasure_pending()](TimePoint now, const Result<>& result) {
        if (!result && may_free_space && now < deadline && is_erasure_pending() && !enrollment_ &&
            !revocations_.empty() && !has_earlier_revocation_) {
          // A full disk can still erase the credentials, which may make room for the revocation.
          context_.state_store.commit_record(now, overlay::StateKey::session, {}, deadline,
                                             [=, this](TimePoint now, const Result<>& /*result*/) {
                                               write_until_durable(now, deadline, callback,
                                                                   /*may_free_space=*/false);
                                             });
          return;
        }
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
  if (!is_erasure_pending()) {
    has_earlier_revocation_ =
        std::ranges::any_of(revocations_, [&](const PendingRevocation& revocation) {
          return revocation.device_id != record_.device.id;
        });
  }
  erasure_ = Erasure::pending;
  commit_until_durable(now, {}, deadline, callback);
}

void DeviceStore::revoke_record(TimePoint now, const UnstoredChoice& choice, TimePoint deadline,
                                const CommitCallback& callback) {
  if (!record_.user_name.empty()) {
    revocations_.push_back(create_revocation());
    if (choice.epoch != Epoch{}) {
      revocations_.back().choice = choice;
    }
  }
  erase_record(now, deadline, callback);
}

void DeviceStore::set_unstored_choice(const UnstoredChoice& choice) {
  revocations_.back().choice = choice;
  queue_record();
}

void DeviceStore::erase_revocation(TimePoint now, std::uint64_t device_id,
                                   const CommitCallback& callback) {
  std::erase_if(revocations_, [&](const PendingRevocation& revocation) {
    return revocation.device_id == device_id;
  });
  write_until_durable(now, now + command_timeout, callback);
}

void DeviceStore::commit_provisional_record(TimePoint now, const std::string& user_name,
                                            TimePoint deadline, const CommitCallback& callback) {
  enrollment_ = std::make_unique<DeviceRecord>(DeviceRecord{.user_name = user_name});
  context_.state_store.commit_record(
      now, overlay::StateKey::session, encode_record(), deadline,
      [=, this, number = ++enrollment_count_](TimePoint now, const Result<>& result) {
        // A write that is only late may end before the retry. One that has failed must not return
        // with a later write.
        if (!result && now < deadline && number == enrollment_count_) {
          abandon_enrollment(now);
        }
        callback(now, result);
      });
}

void DeviceStore::commit_enrollment(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                                    const CommitCallback& callback) {
  *enrollment_ = record;
  write_until_durable(now, deadline, callback);
}

void DeviceStore::confirm_enrollment() {
  if (is_switching_user()) {
    revocations_.push_back(create_revocation());
  }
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
