#include "local_network/surplus_witnesses.hpp"

#include "protocol/witness/member_notice.hpp"
#include "runtime/clock.hpp"
#include "runtime/file_state_store.hpp"
#include "witness/witness_store.hpp"

namespace cedarline::local_network {
namespace {

/// The notice is stored first, so that an interrupted run loses neither. Returns whether the state
/// directory is without a key.
bool try_erase_key(const std::filesystem::path& state_directory,
                   const std::filesystem::path& notice_file) {
  std::optional<runtime::FileStateStore> store;
  try {
    store.emplace(state_directory);
  } catch (const InputError&) {
    return false;  // It has been started by hand.
  }
  if (const auto seed = witness::load_key_seed(*store)) {
    const crypto::Suite& suite = crypto::get_sodium_suite();
    runtime::write_file_atomically(notice_file, as_string_view(witness::sign_member_notice(
                                                    suite, suite.derive_signing_keys(*seed),
                                                    witness::MemberNotice::Kind::erasure)));
    store->queue_record(overlay::StateKey::witness_table, {});
    store->queue_record(overlay::StateKey::witness, {});
    if (!store->finish_writes(runtime::read_boot_clock() + command_timeout)) {
      return false;
    }
    runtime::sync_directory(state_directory);
  }
  return !store->load_record(overlay::StateKey::witness);
}

}  // namespace

std::vector<Bytes> erase_surplus_witnesses(const Layout& layout) {
  std::vector<Bytes> notices;
  for (const std::filesystem::path& state_directory : layout.surplus_state_directories) {
    const std::filesystem::path notice_file = state_directory.parent_path() / "witness-erasure";
    if (const auto notice = try_erase_key(state_directory, notice_file)
                                ? runtime::read_file(notice_file)
                                : std::nullopt) {
      notices.push_back(to_bytes(as_byte_view(*notice)));
    }
  }
  return notices;
}

}  // namespace cedarline::local_network
