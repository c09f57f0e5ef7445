// A DirectoryWorld with scripted witnesses, whose role reports enter the log directly.
#pragma once

#include <set>

#include "directory/core/log_entry.hpp"
#include "directory/core/roster_table.hpp"
#include "directory/core/store_format.hpp"
#include "harness/engine/model_suite.hpp"
#include "protocol/directory/directive.hpp"
#include "protocol/witness/roster_map.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {

/// Follows the directives, and signs no permit. A test sets its waits and its faults.
class ScriptedWitness final : public Node {
 public:
  struct Table {
    std::map<UserId, std::uint32_t> floors;
    std::optional<std::uint64_t> position;
    std::uint64_t next_user = 0;
    std::uint64_t page_position = UINT64_MAX;
  };
  struct Membership {
    std::uint64_t lease_nonce = 0;
    TimePoint nonce_time;
    TimePoint lease_expiry = TimePoint::min();
    bool has_successor = false;
    std::uint32_t retirement_mark = 0;
  };

  ScriptedWitness(DirectoryCluster& cluster, const Address& address, UserId user)
      : host(cluster.network.add_host(address)),
        user(user),
        keys(cluster.suite.derive_signing_keys(cluster.random.draw_bytes<32>())),
        cluster_(cluster) {
    host.node = this;
  }

  void set_running(bool is_running) { host.node = is_running ? this : nullptr; }
  bool is_running() const { return host.node != nullptr; }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override {
    const auto directive = directory::verify_directive(
        cluster_.suite, cluster_.config.network.ticket_keys, keys.public_key, datagram);
    if (!directive || (directive->has_fences() && ignores_fences)) {
      return;
    }
    directory::proto::WitnessReport report;
    report.set_nonce(directive->nonce());
    report.set_history_number(directive->history_number());
    report.set_roster_position(directive->roster_position());
    report.set_member_index(directive->member_index());
    update_table(now, *directive, report);
    update_membership(now, *directive, report);
    const wire::Writer reply = directory::encode_witness_report(cluster_.suite, keys, report);
    CEDARLINE_CHECK(reply.size() <= datagram.size());
    host.send(source, reply.get_view());
  }
  void handle_timeout(TimePoint /*now*/) override {}
  TimePoint poll_timeout() const override { return no_deadline; }

  TestNetwork::Host& host;
  UserId user;
  crypto::SigningKeyPair keys;
  Role role = Role::candidate;
  std::uint64_t session_id = 1;
  std::uint64_t state_location = 0;
  std::uint32_t login_epoch = 1;
  bool has_short_leases = true;
  /// By history number.
  std::map<std::uint32_t, Table> tables;
  std::map<witness::RosterId, Membership> memberships;
  std::size_t page_count = 0;
  /// It acknowledges neither a floor nor a retirement before this.
  TimePoint ready_time = TimePoint::min();
  bool ignores_fences = false;
  std::vector<UserId> parties;

 private:
  std::uint32_t get_wait_ms(TimePoint now) const {
    return now >= ready_time ? 0 : static_cast<std::uint32_t>((ready_time - now) / 1ms + 1);
  }

  void update_table(TimePoint now, const directory::proto::Directive& directive,
                    directory::proto::WitnessReport& report) {
    Table& table = tables[directive.history_number()];
    for (const auto* floors :
         {&directive.fences(), &directive.page().floors(), &directive.update().floors()}) {
      for (int index = 0; index < floors->users_size(); ++index) {
        std::uint32_t& floor = table.floors[UserId{floors->users(index)}];
        floor = std::max(floor, floors->login_epochs(index));
      }
    }
    table.next_user = std::max(table.next_user, directive.first_user());
    if (const auto& page = directive.page(); directive.has_page()) {
      ++page_count;
      if (page.first_user() == table.next_user) {
        table.page_position = std::min(table.page_position, page.position());
        table.next_user = page.last_user() + 1;
        table.position = page.last_user() == directive.last_user()
                             ? std::optional(table.page_position)
                             : std::nullopt;
      }
    }
    if (directive.has_update() && table.position >= directive.update().previous_position()) {
      table.position = std::max(*table.position, directive.update().position());
    }
    if (table.position) {
      report.set_table_position(*table.position);
    } else {
      report.set_next_user(table.next_user);
    }
    for (int index = 0; index < directive.fences().users_size(); ++index) {
      directory::proto::FenceResult& result = *report.add_fences();
      result.set_wait_ms(get_wait_ms(now));
      for (const UserId party : parties) {
        result.add_parties(to_underlying(party));
      }
    }
  }

  void update_membership(TimePoint now, const directory::proto::Directive& directive,
                         directory::proto::WitnessReport& report) {
    Membership& member = memberships[{directive.history_number(), directive.roster_position()}];
    if (member.lease_nonce != 0 && directive.lease_nonce() == member.lease_nonce) {
      member.lease_expiry =
          member.nonce_time +
          (directive.is_provisional() ? witness::short_lease_lifetime : witness::lease_lifetime);
      member.lease_nonce = 0;
    }
    if (member.lease_nonce == 0) {
      member.lease_nonce = cluster_.random();
      member.nonce_time = now;
    }
    member.has_successor |= directive.has_successor();
    if (member.retirement_mark == 0) {
      member.retirement_mark = directive.retirement_mark();
    }
    report.set_lease_nonce(member.lease_nonce);
    report.set_lease_remaining_s(member.lease_expiry > now
                                     ? static_cast<std::uint32_t>((member.lease_expiry - now) / 1s)
                                     : 0);
    report.set_has_short_leases(has_short_leases);
    report.set_has_successor(member.has_successor);
    report.set_retirement_mark(member.retirement_mark);
    report.set_retirement_wait_ms(member.retirement_mark != 0 ? get_wait_ms(now) : 0);
  }

  DirectoryCluster& cluster_;
};

struct RosterWorld : DirectoryWorld, private Node {
  explicit RosterWorld(std::size_t witness_count = witness::roster_size, std::uint64_t seed = 1)
      : DirectoryWorld(3, harness::get_model_suite(), seed) {
    network.add_host({0x0d000001, 1}).node = this;
    add_witnesses(witness_count);
  }

  void add_witnesses(std::size_t count) {
    const std::vector<UserId> users = add_rows(count);
    for (const UserId user : users) {
      const auto index = static_cast<std::uint32_t>(witnesses.size());
      witnesses.emplace_back(cluster, Address{0x14000001 + (index << 16), 6000}, user);
    }
    report_time_ = network.now + 10ms;
  }

  /// Signs in `count` users without a device.
  std::vector<UserId> add_rows(std::size_t count) {
    std::vector<UserId> users;
    Bytes commands;
    while (users.size() < count) {
      wire::Writer writer;
      write_command(writer,
                    directory::SignInCommand{.type = directory::CommandType::password_sign_in,
                                             .user = users.emplace_back(UserId{cluster.random()}),
                                             .owner_id = 1,
                                             .session_id = 1,
                                             .command_date = {clock_era}});
      directory::append_elements(commands, writer.get_view());
    }
    append_commands(commands);
    network.run_for(cluster.log_faults.delay_max);
    return users;
  }

  void append_commands(const Bytes& commands) {
    const auto replica = std::ranges::find_if(
        cluster.replicas, [](const auto& other) { return other.directory != nullptr; });
    if (replica == cluster.replicas.end()) {
      return;
    }
    Bytes entry;
    directory::append_values(entry, directory::format_version,
                             directory::BatchHeader{.replica_index = static_cast<std::uint8_t>(
                                                        replica - cluster.replicas.begin())},
                             static_cast<std::uint32_t>(commands.size()));
    directory::append_elements(entry, commands);
    replica->append_entry(std::move(entry));
  }

  directory::WitnessStatus get_status(std::size_t replica_index = 0) {
    return cluster.replicas[replica_index].directory->get_status(network.now).witnesses;
  }

  bool wait_for_coverage(Duration timeout = 20s) {
    return wait_until(
        [&] { return get_status().coverage_ppm == directory::WitnessStatus::whole_ppm; }, timeout);
  }

  /// Checks `predicate` once a second.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout) {
    for (const TimePoint deadline = network.now + timeout; !predicate(); network.run_for(1s)) {
      if (network.now >= deadline) {
        return false;
      }
    }
    return true;
  }

  /// As a restarted replica would load it.
  directory::RosterTable load_table(std::size_t replica_index = 0) {
    MemoryKeyValueStore& store = cluster.replicas[replica_index].store;
    return {store, directory::load_epoch_floor(store)};
  }

  std::vector<ScriptedWitness*> list_members(const directory::proto::LiveRoster& roster) {
    std::vector<ScriptedWitness*> members;
    for (const auto& member : roster.members()) {
      members.push_back(
          &*std::ranges::find(witnesses, UserId{member.user()}, &ScriptedWitness::user));
    }
    return members;
  }

  std::vector<ScriptedWitness*> list_latest_members() {
    return list_members(load_table().get_rosters().rbegin()->second);
  }

  void stop_members(std::size_t count) {
    for (ScriptedWitness* member : list_latest_members()) {
      if (count > 0 && member->is_running()) {
        member->set_running(false);
        --count;
      }
    }
  }

  /// Counts the witnesses that refuse the login epochs of `user` below `login_epoch`.
  std::size_t count_floors(const std::string& user, std::uint32_t login_epoch) {
    return std::ranges::count_if(witnesses, [&](ScriptedWitness& witness) {
      return witness.tables[0].floors[crypto::derive_user_id(user)] >= login_epoch;
    });
  }

  std::deque<ScriptedWitness> witnesses;
  directory::ClockEra clock_era = 1;
  std::uint32_t primary_client_count = 0;

 private:
  void handle_datagram(TimePoint /*now*/, const Endpoint& /*source*/,
                       ByteView /*datagram*/) override {}
  TimePoint poll_timeout() const override { return report_time_; }

  void handle_timeout(TimePoint now) override {
    report_time_ = now + 5s;
    Bytes commands;
    for (const ScriptedWitness& witness : witnesses) {
      directory::proto::Command command;
      command.set_user(to_underlying(witness.user));
      command.set_session_id(witness.session_id);
      command.mutable_report_role()->set_address(witness.host.address.to_integer());
      directory::proto::RoleReport& report = *command.mutable_report_role()->mutable_report();
      report.set_role(to_underlying(witness.role));
      report.set_state_location(witness.state_location);
      command.mutable_report_role()->set_login_epoch(witness.login_epoch);
      report.set_primary_client_count(primary_client_count);
      *report.mutable_witness_key() = as_string_view(witness.keys.public_key);
      if (wire::Writer writer; witness.is_running()) {
        directory::write_command(writer, command);
        directory::append_elements(commands, writer.get_view());
      }
    }
    append_commands(commands);
  }

  TimePoint report_time_ = no_deadline;
};

}  // namespace cedarline::test
