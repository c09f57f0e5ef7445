// One witness with a disk that a test controls, and a directory and a supernode that it scripts.
#pragma once

#include <deque>
#include <map>

#include "base/epoch.hpp"
#include "support/tickets.hpp"
#include "witness/witness.hpp"

namespace cedarline::test {

class ScriptedDisk final : public overlay::StateStore {
 public:
  std::optional<Bytes> load_record(overlay::StateKey key) override {
    return records.contains(key) ? std::optional(records.at(key)) : std::nullopt;
  }
  overlay::StateIdentity get_identity() const override { return identity; }
  bool store_record(overlay::StateKey key, ByteView record) override {
    records[key] = to_bytes(record);
    written_size += record.size();
    return true;
  }
  void commit_record(TimePoint now, overlay::StateKey key, ByteView record, TimePoint /*deadline*/,
                     const CommitCallback& callback) override {
    writes.push_back({key, to_bytes(record), callback});
    if (!is_stalled) {
      finish_write(now);
    }
  }

  /// A write that reports a failure may still have reached the disk.
  void finish_write(TimePoint now, bool reports_success = true, bool is_stored = true) {
    const Write write = std::move(writes.front());
    writes.pop_front();
    if (is_stored) {
      store_record(write.key, write.record);
    }
    write.callback(now, to_commit_result(reports_success));
  }

  struct Write {
    overlay::StateKey key{};
    Bytes record;
    CommitCallback callback;
  };

  std::map<overlay::StateKey, Bytes> records;
  overlay::StateIdentity identity;
  std::deque<Write> writes;
  bool is_stalled = false;
  std::size_t written_size = 0;
};

class WitnessFixture : private Transport,
                       private overlay::PasswordHasher,
                       private overlay::Observer {
 public:
  using Directive = directory::proto::Directive;
  using Report = directory::proto::WitnessReport;
  using Floors = std::vector<std::pair<UserId, std::uint32_t>>;

  static constexpr UserId ann{100};
  static constexpr UserId bob{UINT64_MAX - 100};
  static constexpr witness::UserRange lower_half{.last = UserId{UINT64_MAX / 2}};
  static constexpr witness::RosterId roster{0, 10};

  WitnessFixture() { start_process(); }

  /// Writes that have not finished are lost.
  void start_process() {
    disk.writes.clear();
    witness.emplace(now, overlay::Environment{*this, random, suite, disk, *this, *this}, network,
                    drops, random.draw_bytes<sizeof(crypto::Key)>());
  }

  static Directive make_directive(const witness::RosterId& id = roster,
                                  const witness::UserRange& range = {}) {
    Directive directive;
    directive.set_history_number(id.history);
    directive.set_roster_position(id.position);
    directive.set_first_user(to_underlying(range.first));
    directive.set_last_user(to_underlying(range.last));
    return directive;
  }

  static void set_floors(directory::proto::Floors& field, const Floors& floors) {
    for (const auto& [user, login_epoch] : floors) {
      field.add_users(to_underlying(user));
      field.add_login_epochs(login_epoch);
    }
  }

  Bytes encode_directive(const Directive& directive) {
    return to_bytes(directory::encode_directive(suite, directory_keys,
                                                witness->get_keys().public_key, directive)
                        .get_view());
  }

  /// Returns the answer that follows at once.
  std::optional<Bytes> send_datagram(ByteView datagram) {
    sent.clear();
    witness->handle_datagram(now, source, datagram);
    CEDARLINE_CHECK(sent.size() <= 1 && (sent.empty() || sent[0].size() <= datagram.size()));
    return sent.empty() ? std::nullopt : std::optional(sent[0]);
  }

  std::optional<Report> send_directive(const Directive& directive = make_directive()) {
    const auto answer = send_datagram(encode_directive(directive));
    return answer ? directory::parse_witness_report(*answer) : std::nullopt;
  }

  std::optional<Report> send_page(const witness::UserRange& range, std::uint64_t position,
                                  const Floors& floors, Directive directive = make_directive()) {
    directory::proto::TablePage& page = *directive.mutable_page();
    page.set_first_user(to_underlying(range.first));
    page.set_last_user(to_underlying(range.last));
    page.set_position(position);
    set_floors(*page.mutable_floors(), floors);
    return send_directive(directive);
  }

  std::optional<Report> send_update(std::uint64_t previous_position, std::uint64_t position,
                                    const Floors& floors, Directive directive = make_directive()) {
    directive.mutable_update()->set_previous_position(previous_position);
    directive.mutable_update()->set_position(position);
    set_floors(*directive.mutable_update()->mutable_floors(), floors);
    return send_directive(directive);
  }

  std::optional<Report> send_fence(UserId user, std::uint32_t login_epoch,
                                   Directive directive = make_directive()) {
    set_floors(*directive.mutable_fences(), {{user, login_epoch}});
    return send_directive(directive);
  }

  std::optional<Report> send_retirement(Directive directive = make_directive(),
                                        std::uint32_t mark = 1) {
    directive.set_retirement_mark(mark);
    return send_directive(directive);
  }

  Report renew_lease(Directive directive = make_directive()) {
    directive.set_lease_nonce(send_directive(directive).value().lease_nonce());
    return send_directive(directive).value();
  }

  /// Loads a table in which both users have the login epoch 1, and grants a lease.
  void join_roster() {
    send_page({}, roster.position, {{ann, 1}, {bob, 1}});
    renew_lease();
  }

  /// Sends enough pages that the next write is a snapshot. User i * 2^32 gets the login epoch 7.
  void send_large_table(std::size_t page_count = 40) {
    for (std::uint64_t index = 0; index < page_count; ++index) {
      const std::uint64_t first = index * directory::directive_floors_max;
      const std::uint64_t end = first + directory::directive_floors_max;
      Floors floors;
      for (std::uint64_t user = first; user < end; ++user) {
        floors.emplace_back(UserId{user << 32}, 7);
      }
      send_page(
          {UserId{first << 32}, UserId{index + 1 == page_count ? UINT64_MAX : (end << 32) - 1}},
          roster.position, floors);
    }
  }

  std::optional<witness::Attestation> send_inquiry(const witness::Inquiry& inquiry,
                                                   const witness::RosterId& id = roster) {
    const auto answer = send_datagram(witness::encode_witness_request({1, id, inquiry}).get_view());
    return answer ? std::optional(witness::parse_witness_answer(*answer).value().attestation)
                  : std::nullopt;
  }

  std::optional<witness::Verdict> ask_ring(const link::SessionId& caller,
                                           const link::SessionId& callee,
                                           const witness::RosterId& id = roster,
                                           std::uint32_t list_version = 0) {
    const auto answer =
        send_inquiry({{witness::Purpose::ring, {}, caller, callee, list_version}}, id);
    return answer ? std::optional(answer->verdict) : std::nullopt;
  }

  /// Asks for a call from bob's first login to `user`.
  std::optional<witness::Verdict> ask_for_callee(UserId user, std::uint32_t login_epoch,
                                                 const witness::RosterId& id = roster) {
    return ask_ring({bob, make_epoch(1)}, {user, make_epoch(login_epoch)}, id);
  }

  bool is_vouching(const witness::RosterId& id = roster) {
    const link::SessionId session{ann, make_epoch(1)};
    return send_inquiry({{witness::Purpose::ring, {}, session, session}}, id).value().is_vouching;
  }

  /// Each call stands for another process.
  witness::Inquiry make_confirmation(const link::SessionId& session, std::uint32_t list_version = 0,
                                     std::uint32_t installation_tag = 0) {
    const crypto::SessionKeys keys = crypto::generate_session_keys(suite, random);
    const crypto::TicketClaims claims{session.user, session.epoch, keys.exchange.public_key,
                                      keys.signing.public_key};
    const witness::Question question{
        witness::Purpose::confirmation, {}, session, session, list_version, installation_tag};
    return {question,
            witness::sign_ticket_proof(
                suite, keys.signing,
                crypto::issue_tickets(suite, directory_keys, random, {&claims, 1})[0], question)};
  }

  const crypto::Suite& suite = crypto::get_sodium_suite();
  SeededRandom random{1};
  crypto::SigningKeyPair directory_keys = suite.derive_signing_keys({1});
  overlay::NetworkConfig network{.ticket_keys = {directory_keys.public_key}};
  TimePoint now{1000s};
  Endpoint source{{0x0a000001, 7000}};
  ScriptedDisk disk;
  DropCounters drops;
  std::vector<Bytes> sent;
  std::optional<witness::Witness> witness;

 private:
  void send(const Endpoint& /*destination*/, ByteView datagram) override {
    sent.push_back(to_bytes(datagram));
  }
  void hash_password(std::string /*password*/, const crypto::Salt& /*salt*/,
                     const crypto::PasswordCost& /*cost*/, Callback /*callback*/) override {}
  void handle_reply(CommandId /*id*/, const Reply& /*reply*/) override {}
  void handle_event(const Event& /*event*/) override {}
  void handle_audio(CallId /*call_id*/, std::uint32_t /*sequence*/, ByteView /*frame*/) override {}
  void handle_trace(const overlay::Trace& /*trace*/) override {}
};

}  // namespace cedarline::test
