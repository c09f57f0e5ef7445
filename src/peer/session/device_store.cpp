#include "peer/session/device_store.hpp"

#include <tuple>

#include <fmt/core.h>

#include "link/link_table.hpp"

namespace cedarline::peer {
namespace {

constexpr std::uint8_t record_version = 1;

}  // namespace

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
  record_.resume_token = reader.read<std::uint64_t>();
  record_.next_resume_token = reader.read<std::uint64_t>();
  replica_choice_ = reader.read<ReplicaChoice>();
  if (version != record_version || stored_protocol_ > Protocol::tcp || !reader.is_complete()) {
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
      .write(record.device, record.resume_counter, record.resume_token, record.next_resume_token)
      .write(replica_choice_);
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
