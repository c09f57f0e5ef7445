#include "peer/session/device_store.hpp"

#include <system_error>

#include <fmt/core.h>

#include "crypto/user_name.hpp"
#include "link/link_table.hpp"
#include "peer/session/errors.hpp"

namespace cedarline::peer {
namespace {

constexpr std::uint8_t record_version = 3;
constexpr Duration repeat_interval = 5s;

std::string_view parse_user_name(ByteView record) {
  wire::Reader reader(record);
  reader.read_bytes(sizeof(record_version) + sizeof(Protocol));
  return as_string_view(reader.read_bytes(reader.read<std::uint8_t>()));
}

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
  wire::Reader reader(*bytes);
  const auto version = reader.read<std::uint8_t>();
  stored_protocol_ = reader.read<Protocol>();
  record_.user_name = as_string_view(reader.read_bytes(reader.read<std::uint8_t>()));
  record_.device = reader.read<directory::Credential>();
  record_.resume_counter = reader.read<std::uint64_t>();
  record_.token_nonce = reader.read<std::uint64_t>();
  record_.next_token_nonce = reader.read<std::uint64_t>();
  replica_choice_ = reader.read<ReplicaChoice>();
  if (version == 1) {
    record_.key_seed = context.random.draw_bytes<sizeof(crypto::Key)>();
  } else {
    record_.key_seed = reader.read<crypto::Key>();
    record_.key_id = reader.read<std::uint32_t>();
  }
  if (version >= 3) {
    record_.epoch = reader.read<Epoch>();
  }
  if (version == 0 || version > record_version || stored_protocol_ > Protocol::tcp ||
      !reader.is_complete()) {
    throw InputError(
        fmt::format("the session record in the state directory ({} bytes, format version {}) is "
                    "not a valid record of version {}; delete it and sign in again",
                    bytes->size(), version, record_version));
  }
  context.links.get_protocol_selector().set_preferred_protocol(stored_protocol_);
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
      .write(replica_choice_, record.key_seed, record.key_id, record.epoch);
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

void DeviceStore::commit_until_durable(TimePoint now, TimePoint deadline,
                                       const CommitCallback& callback) {
  repeat_time_ = no_deadline;
  commit_record(now, record_, deadline,
                [this, callback, deadline, abandoned_count = abandoned_count_](
                    TimePoint now, const Result<>& result) {
                  overwritten_count_ = result ? abandoned_count : overwritten_count_;
                  if (!result) {
                    repeat_time_ = now + repeat_interval;
                    // A write that is only late still replaces that record.
                    if (now < deadline) {
                      erase_abandoned_record();
                    }
                  } else if (erasure_ == Erasure::pending) {
                    erasure_ = Erasure::durable;
                  }
                  callback(now, result);
                });
}

// A full disk can still erase a record. If the enrollment's own write has failed too, the disk
// holds the present record, which must stay.
void DeviceStore::erase_abandoned_record() {
  if (!has_abandoned_record() || enrollment_) {
    return;
  }
  std::optional<Bytes> stored;
  try {
    stored = context_.state_store.load_record(overlay::StateKey::session);
  } catch (const std::system_error&) {
    return;  // The next failed write tries again.
  }
  if (stored && !stored->empty() && parse_user_name(*stored) != record_.user_name) {
    context_.state_store.queue_record(overlay::StateKey::session, {});
  }
}

void DeviceStore::repeat_write(TimePoint now) {
  commit_until_durable(now, now + command_timeout,
                       [](TimePoint /*now*/, const Result<>& /*result*/) {});
}

void DeviceStore::schedule_erasure(TimePoint write_time) {
  record_ = {};
  erasure_ = Erasure::pending;
  repeat_time_ = write_time;
}

void DeviceStore::erase_record(TimePoint now, TimePoint deadline, const CommitCallback& callback) {
  schedule_erasure(now);
  commit_until_durable(now, deadline, callback);
}

void DeviceStore::commit_enrollment(TimePoint now, const DeviceRecord& record, TimePoint deadline,
                                    const CommitCallback& callback) {
  enrollment_ = std::make_unique<DeviceRecord>(record);
  context_.state_store.commit_record(now, overlay::StateKey::session, encode_record().get_view(),
                                     deadline, callback);
}

void DeviceStore::confirm_enrollment() {
  record_ = *std::exchange(enrollment_, nullptr);
  erasure_ = Erasure::none;
  overwritten_count_ = abandoned_count_;
  repeat_time_ = no_deadline;
}

void DeviceStore::abandon_enrollment(TimePoint now) {
  if (std::exchange(enrollment_, nullptr)) {
    ++abandoned_count_;
    repeat_write(now);
    // That write follows the enrollment's own syncs, and a kill may come first.
    context_.state_store.withdraw_record(overlay::StateKey::session, [this](ByteView record) {
      return parse_user_name(record) != record_.user_name;
    });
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
