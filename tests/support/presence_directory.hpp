// An in-memory model of the directory's contact lists, for tests of presence.
#pragma once

#include <map>
#include <set>

#include "crypto/user_name.hpp"
#include "overlay/services.hpp"

namespace cedarline::test {

struct PresenceAccount {
  std::uint64_t epoch = 0;
  std::uint32_t list_version = 0;
  std::uint32_t key_version = 0;
  std::set<std::string> contacts;
  std::set<std::string> blocked_users;
  std::uint32_t epoch_floor = 0;
  /// Both versions are reported with it added. The owner's read or change sets it to the floor.
  std::uint32_t version_offset = 0;
  std::uint64_t presence_salt = 0;

  std::uint32_t get_reported_list_version() const { return version_offset + list_version; }
  std::uint32_t get_granted_list_version() const { return epoch_floor + list_version; }
};

using PresenceAccounts = std::map<std::string, PresenceAccount>;

/// Answers each request after `latency`, from handle_timeout.
class PresenceDirectory final : public overlay::DirectoryService {
 public:
  explicit PresenceDirectory(PresenceAccounts& accounts) : accounts_(accounts) {}

  const overlay::SessionInfo* get_session() const override { return session ? &*session : nullptr; }

  void fetch_contact_list(TimePoint now,
                          overlay::Callback<overlay::ContactList> callback) override {
    ++list_read_count;
    PresenceAccount& account = accounts_[session->user_name];
    raise_version_offset(account);
    overlay::ContactList list{.list_version = account.get_reported_list_version(),
                              .own_presence_key = get_key(session->user_name),
                              .epoch_floor = account.epoch_floor};
    for (const std::string& name : account.contacts) {
      list.contacts.push_back({name, get_access(name)});
    }
    list.blocked_users.assign(account.blocked_users.begin(), account.blocked_users.end());
    schedule_result(now, std::move(callback), std::move(list));
  }

  void fetch_contact_access(TimePoint now, UserId contact, std::uint32_t key_version,
                            overlay::Callback<overlay::ContactAccess> callback) override {
    ++access_read_count;
    const auto& contacts = accounts_[session->user_name].contacts;
    const auto name = std::ranges::find(contacts, contact, crypto::derive_user_id);
    schedule_result(
        now + access_delay, std::move(callback),
        name != contacts.end()
            ? get_access(*name, key_version)
            : overlay::ContactAccess{.user = contact,
                                     .epoch_floor = accounts_[session->user_name].epoch_floor});
  }

  void change_list(TimePoint now, CommandKind kind, const std::string& user_name,
                   overlay::Callback<overlay::ListChangeResult> callback) override {
    using enum CommandKind;
    PresenceAccount& account = accounts_[session->user_name];
    raise_version_offset(account);
    auto& names =
        kind == add_contact || kind == remove_contact ? account.contacts : account.blocked_users;
    if (is_request_applied() &&
        (kind == add_contact || kind == block_user ? names.insert(user_name).second
                                                   : names.erase(user_name) > 0)) {
      ++account.list_version;
      account.key_version += kind == remove_contact || kind == block_user ? 1 : 0;
    }
    schedule_result(
        now, std::move(callback),
        {account.get_reported_list_version(), get_key(session->user_name), get_access(user_name)});
  }

  void replace_presence_key(TimePoint /*now*/, overlay::Callback<> /*callback*/) override {
    // No list of this directory has a retired presence key.
    CEDARLINE_CHECK(false);
  }

  void handle_timeout(TimePoint now) {
    while (poll_timeout() <= now) {
      results_.extract(results_.begin()).mapped()(now);
    }
  }
  TimePoint poll_timeout() const {
    return results_.empty() ? no_deadline : results_.begin()->first;
  }

  // Presence uses none of these.
  bool is_signing_in() const override { return false; }
  void restart_session(TimePoint) override {}
  void request_permit(TimePoint, const overlay::Caller&,
                      overlay::Callback<overlay::RingPermit>) override {}
  void fetch_location_hint(TimePoint, UserId, overlay::Callback<overlay::Location>) override {}
  void fetch_supernodes(TimePoint, const overlay::AddressList&, bool,
                        overlay::Callback<overlay::PoolSample>) override {}
  void report_role(TimePoint, const overlay::RoleReport&,
                   overlay::Callback<overlay::PoolSample>) override {}

  static constexpr Duration latency = 50ms;
  std::optional<overlay::SessionInfo> session;
  /// While set, requests fail with it. With outcome_unknown, a change is applied all the same.
  std::optional<ErrorCode> error_code;
  /// Added to the latency of the replies to fetch_contact_access.
  Duration access_delay{};
  int list_read_count = 0;
  int access_read_count = 0;

 private:
  bool is_request_applied() const {
    return error_code.value_or(ErrorCode::outcome_unknown) == ErrorCode::outcome_unknown;
  }

  void raise_version_offset(PresenceAccount& account) const {
    if (is_request_applied()) {
      account.version_offset = account.epoch_floor;
    }
  }

  overlay::PresenceKey get_key(const std::string& name, std::uint32_t requested_version = 0) {
    const PresenceAccount& account = accounts_[name];
    const std::uint32_t current_version = account.version_offset + account.key_version;
    const std::uint32_t version =
        requested_version != 0
            ? std::min(requested_version, std::max(current_version, account.epoch_floor))
            : current_version;
    // A real floor exceeds every lost key version. Tests use lower ones, which repeat no key
    // either.
    const std::uint32_t offset = version >= account.version_offset ? account.version_offset : 0;
    return {version, SeededRandom(hash_integers(crypto::derive_user_id(name), version, offset) +
                                  account.presence_salt)
                         .draw_bytes<sizeof(crypto::ShortKey)>()};
  }

  overlay::ContactAccess get_access(const std::string& name, std::uint32_t key_version = 0) {
    const PresenceAccount& other = accounts_[name];
    const bool is_mutual = other.contacts.contains(session->user_name) &&
                           !other.blocked_users.contains(session->user_name);
    return {crypto::derive_user_id(name), other.get_reported_list_version(),
            is_mutual ? std::optional(get_key(name, key_version)) : std::nullopt,
            other.epoch_floor};
  }

  template <typename Value>
  void schedule_result(TimePoint now, overlay::Callback<Value> callback, Value value) {
    Result<Value> result = std::move(value);
    if (error_code) {
      result = make_error(*error_code, "injected failure");
    }
    results_.emplace(now + latency, [callback = std::move(callback), result](TimePoint time) {
      callback(time, result);
    });
  }

  PresenceAccounts& accounts_;
  std::multimap<TimePoint, std::function<void(TimePoint)>> results_;
};

}  // namespace cedarline::test
