// The input is a peer's stored session, contact cache and presence. attachment_fuzzer has the other
// records.
#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"
#include "support/presence_network.hpp"

namespace cedarline::test {
namespace {

void start_with_session(const Bytes& record) try {
  DirectoryWorld world(1, harness::get_model_suite());
  SessionDevice& device = world.add_device();
  device.session_record = record;
  device.restart_process();
  CEDARLINE_CHECK(!device.wait_until_signed_in(200ms));
} catch (const InputError&) {
  return;
}

Bytes create_contact_cache() {
  PresenceNetwork world;
  world.link_accounts("ann", "bob");
  const PresenceDevice& device = world.add_device("ann");
  world.network.run_for(2s);
  return device.state.at(overlay::StateKey::contacts);
}

void start_with_contacts(const Bytes& record) {
  // The input flips the bits of a valid cache, and extends it.
  static const Bytes valid_cache = create_contact_cache();
  Bytes cache = valid_cache;
  cache.resize(std::max(cache.size(), record.size()));
  std::ranges::transform(record, cache, cache.begin(), std::bit_xor<std::uint8_t>());
  PresenceNetwork world;
  world.add_supernodes(1);
  world.link_accounts("ann", "bob");
  PresenceDevice& device = world.add_device(
      "ann", {}, {{overlay::StateKey::contacts, cache}, {overlay::StateKey::presence, record}});
  world.network.run_for(500ms);
  device.run_command({.kind = CommandKind::list_contacts});
}

}  // namespace
}  // namespace cedarline::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const cedarline::Bytes record(data, data + size);
  cedarline::test::start_with_session(record);
  cedarline::test::start_with_contacts(record);
  return 0;
}
