#include "migration/directory/presence_key_merge.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::migration {
namespace {

using directory::Account;

/// In place of the LogRules with which a batch of commands starts.
constexpr std::uint8_t merge_entry_tag = 0xFE;

/// Each change of an account raises it, so an entry that is late or repeated changes nothing.
struct KeyPosition {
  std::uint32_t presence_key_version = 0;
  std::uint32_t grant_key_version = 0;
  std::uint32_t grant_key_step = 0;

  auto operator<=>(const KeyPosition&) const = default;
};

KeyPosition get_key_position(const Account& account) {
  return {account.presence_key_version, account.attributes.grant_key_version(),
          account.attributes.grant_key_step()};
}

}  // namespace

// Only a user with a login time has changed a list. A scan cannot be stopped, so each is of 1/256.
std::vector<Bytes> build_presence_key_merges(directory::KeyValueStore& store,
                                             const directory::ReplicatedState& state,
                                             const std::stop_token& stop_token) {
  constexpr std::size_t item_size = sizeof(UserId) + sizeof(KeyPosition);
  std::vector<Bytes> entries;
  for (unsigned high_byte = 0; high_byte <= UINT8_MAX; ++high_byte) {
    std::vector<UserId> users;
    store.scan_prefix(ByteArray<2>{to_underlying(directory::KeyPrefix::login_time),
                                   static_cast<std::uint8_t>(high_byte)},
                      [&](ByteView key, ByteView /*value*/) {
                        users.push_back(UserId{directory::get_key_number(key)});
                      });
    for (const UserId user : users) {
      const auto lock = state.lock_for_reading();
      if (stop_token.stop_requested() || state.get_login_times().find_installation_id(user) != 0) {
        return {};
      }
      const KeyPosition position =
          get_key_position(state.get_accounts().find_account(user).value_or(Account()));
      if (position.grant_key_version == 0) {
        continue;
      }
      if (entries.empty() || entries.back().size() + item_size > directory::log_entry_size_max) {
        entries.push_back({merge_entry_tag});
      }
      directory::append_values(entries.back(), user, position);
    }
  }
  return entries;
}

bool is_presence_key_merge(ByteView entry) {
  return !entry.empty() && entry.front() == merge_entry_tag;
}

bool apply_presence_key_merge(directory::KeyValueStore& store, ByteView entry) {
  directory::AccountStore accounts(store);
  bool is_changed = false;
  for (wire::Reader reader(entry.subspan(1)); reader.get_remaining_size() > 0;) {
    const auto user = reader.read<UserId>();
    const auto position = reader.read<KeyPosition>();
    if (!reader.is_valid()) {
      break;
    }
    if (auto account = accounts.find_account(user);
        account && get_key_position(*account) < position) {
      account->presence_key_version = position.presence_key_version;
      account->attributes.set_grant_key_version(position.grant_key_version);
      account->attributes.set_grant_key_step(position.grant_key_step);
      accounts.put_account(user, *account);
      is_changed = true;
    }
  }
  return is_changed;
}

}  // namespace cedarline::migration
