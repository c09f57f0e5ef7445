#include "peer/session/device_store.hpp"

#include <tuple>

#include <fmt/core.h>

#include "crypto/user_name.hpp"
#include "link/link_table.hpp"

namespace cedarline::peer {
namespace {

constexpr std::uint8_t record_version = 2;

}  // namespace

std::uint64_t DeviceRecord::derive_resume_token(const crypto::Suite& suite,
                                                std::uint64_t nonce) const {
  return directory::derive_resume_token(suite, crypto::derive_user_id(user_name),
                                        suite.derive_exchange_keys(key_seed).public_key, nonce);
}

DeviceStore::DeviceStore(overlay::Context& context)
    : context_(context), stored_protocol_(context.links.get_preferred_protocol()) {
  const auto bytes = context.state_store.load_record(overlay::StateKey::session);
  if (!bytes) {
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
  if (version == 0 || version > record_version || stored_protocol_ > Protocol::tcp ||
      !reader.is_complete()) {
    throw InputError(
        fmt::format("the session record in the state directory ({} bytes, format version {}) is "
                    "not a valid record of version {}; delete it and sign in again",
                    bytes->size(), version, record_version));
  }
  context.links.get_protocol_selector().set_preferred_protocol(stored_protocol_);
}

wire::Writer DeviceStore::encode_record(const DeviceRecord& record) const {
  wire::Writer writer;
  writer.write(record_version, stored_protocol_, static_cast<std::uint8_t>(record.user_name.size()))
      .write_bytes(as_byte_view(record.user_name))
      .write(record.device, record.resume_counter, record.token_nonce, record.next_token_nonce)
      .write(replica_choice_, record.key_seed, record.key_id);
  return writer;
}

bool DeviceStore::store_record(const DeviceRecord& record) {
  stored_protocol_ = context_.links.get_preferred_protocol();
  if (!context_.state_store.store_record(overlay::StateKey::session,
                                         encode_record(record).get_view())) {
    return false;
  }
  record_ = record;
  return true;
}

void DeviceStore::erase_record() {
  record_ = {};
  std::ignore = store_record(record_);
}

// A wait for the disk would interrupt a call's audio, for values that can be measured again.
void DeviceStore::queue_record() {
  stored_protocol_ = context_.links.get_preferred_protocol();
  context_.state_store.queue_record(overlay::StateKey::session, encode_record(record_).get_view());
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
