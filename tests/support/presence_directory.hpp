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
    const PresenceAccount& account = accounts_[session->user_name];
    overlay::ContactList list{account.list_version, get_key(session->user_name)};
    for (const std::string& name : account.contacts) {
      list.contacts.push_back({name, get_access(name)});
    }
    list.blocked_users.assign(account.blocked_users.begin(), account.blocked_users.end());
    schedule_result(now, std::move(callback), std::move(list));
  }

  void fetch_contact_access(TimePoint now, UserId contact,
                            overlay::Callback<overlay::ContactAccess> callback) override {
    ++access_read_count;
    const auto& contacts = accounts_[session->user_name].contacts;
    const auto name = std::ranges::find(contacts, contact, crypto::derive_user_id);
    schedule_result(now, std::move(callback),
                    name != contacts.end() ? get_access(*name) : overlay::ContactAccess{contact});
  }

  void change_list(TimePoint now, CommandKind kind, const std::string& user_name,
                   overlay::Callback<overlay::ListChangeResult> callback) override {
    using enum CommandKind;
    PresenceAccount& account = accounts_[session->user_name];
    auto& names =
        kind == add_contact || kind == remove_contact ? account.contacts : account.blocked_users;
    if (kind == add_contact || kind == block_user ? names.insert(user_name).second
                                                  : names.erase(user_name) > 0) {
      ++account.list_version;
      account.key_version += kind == remove_contact || kind == block_user ? 1 : 0;
    }
    schedule_result(now, std::move(callback),
                    {account.list_version, get_key(session->user_name), get_access(user_name)});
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
  void request_permit(TimePoint, const link::SessionId&,
                      overlay::Callback<overlay::RingPermit>) override {}
  void fetch_location_hint(TimePoint, UserId, overlay::Callback<overlay::Location>) override {}
  void fetch_supernodes(TimePoint, const overlay::AddressList&,
                        overlay::Callback<overlay::PoolSample>) override {}
  void report_role(TimePoint, const overlay::RoleReport&,
                   overlay::Callback<overlay::PoolSample>) override {}

  static constexpr Duration latency = 50ms;
  std::optional<overlay::SessionInfo> session;
  /// While set, requests fail with it. A change is applied all the same.
  std::optional<ErrorCode> error_code;
  int list_read_count = 0;
  int access_read_count = 0;

 private:
  overlay::PresenceKey get_key(const std::string& name) {
    const std::uint32_t version = accounts_[name].key_version;
    return {version, SeededRandom(hash_integers(crypto::derive_user_id(name), version))
                         .draw_bytes<sizeof(crypto::ShortKey)>()};
  }

  overlay::ContactAccess get_access(const std::string& name) {
    const PresenceAccount& other = accounts_[name];
    const bool is_mutual = other.contacts.contains(session->user_name) &&
                           !other.blocked_users.contains(session->user_name);
    return {crypto::derive_user_id(name), other.list_version,
            is_mutual ? std::optional(get_key(name)) : std::nullopt};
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
