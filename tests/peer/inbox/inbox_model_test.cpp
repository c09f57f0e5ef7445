// Random list changes and dials of three users, against the rules of docs/contacts.md.
#include <fmt/core.h>

#include <set>

#include "inbox_fixture.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

constexpr auto user_names = std::to_array<const char*>({"ann", "bob", "carl"});

/// What the commands do if they run one after another.
class InboxModel {
 public:
  struct Account {
    std::set<std::string> contacts;
    std::set<std::string> blocked_users;
    bool blocks_strangers = false;
    std::set<std::string> open_senders;
    std::set<std::string> rejected_senders;
    /// As InboxTest::list_calls gives them.
    Lines missed_calls;
  };

  void apply_command(const std::string& user, const Command& command) {
    Account& account = accounts[user];
    const std::string& target = command.user;
    if (command.kind == add_contact || command.kind == block_user) {
      (command.kind == add_contact ? account.contacts : account.blocked_users).insert(target);
      account.open_senders.erase(target);
      account.rejected_senders.erase(target);
    }
    if (command.kind == remove_contact || command.kind == unblock_user) {
      (command.kind == remove_contact ? account.contacts : account.blocked_users).erase(target);
    }
    if (command.kind == add_contact) {
      send_request(user, target);
    } else if (command.kind == remove_contact || command.kind == block_user) {
      accounts[target].open_senders.erase(user);
    } else if (command.kind == reject_contact_request && account.open_senders.erase(target) > 0) {
      account.rejected_senders.insert(target);
    } else if (command.kind == set_call_policy) {
      account.blocks_strangers = command.call_policy == CallPolicy::contacts;
    } else if (command.kind == clear_missed_calls) {
      account.missed_calls.clear();
    }
  }

  bool admits_caller(const std::string& callee, const std::string& caller) {
    const Account& account = accounts[callee];
    return !account.blocked_users.contains(caller) &&
           (!account.blocks_strangers || account.contacts.contains(caller));
  }

  void add_missed_call(const std::string& callee, const std::string& caller,
                       const std::string& reason) {
    Lines& calls = accounts[callee].missed_calls;
    calls.insert(calls.begin(), caller + " " + reason);
  }

  std::map<std::string, Account> accounts;

 private:
  void send_request(const std::string& sender, const std::string& recipient) {
    Account& account = accounts[recipient];
    if (!accounts[sender].blocked_users.contains(recipient) && !account.contacts.contains(sender) &&
        !account.blocked_users.contains(sender) && !account.rejected_senders.contains(sender)) {
      account.open_senders.insert(sender);
    }
  }
};

class InboxModelTest : public InboxTest, public testing::WithParamInterface<int> {
 protected:
  void run_step() {
    const std::size_t index = random_.draw_below(user_names.size());
    const std::string user = user_names.at(index);
    const std::string other = user_names.at((index + 1 + random_.draw_below(2)) % 3);
    const std::uint64_t choice = random_.draw_below(10);
    if (choice < 5) {
      pipeline_commands(user);
    } else if (choice == 5) {
      dial_with_late_report(user, other);
    } else if (choice == 6) {
      dial_stopped_callee(user, other);
    } else {
      dial_running_callee(user, other);
    }
    network.run_for(5s);
  }

  void check_lists() {
    for (const char* user : user_names) {
      const InboxModel::Account& expected = model_.accounts[user];
      const Lines senders = list_senders(get_peer(user));
      ASSERT_EQ(std::multiset(senders.begin(), senders.end()),
                std::multiset(expected.open_senders.begin(), expected.open_senders.end()))
          << user << '\n'
          << log_;
      ASSERT_EQ(list_calls(get_peer(user)), expected.missed_calls) << user << '\n' << log_;
    }
  }

 private:
  WholePeer* get_peer(const std::string& user) {
    return std::map<std::string, WholePeer*>{{"ann", ann}, {"bob", bob}, {"carl", carl}}.at(user);
  }

  void pipeline_commands(const std::string& user) {
    constexpr auto kinds =
        std::to_array({add_contact, add_contact, add_contact, remove_contact, remove_contact,
                       block_user, unblock_user, unblock_user, unblock_user, reject_contact_request,
                       set_call_policy, clear_missed_calls});
    std::vector<Command> commands(1 + random_.draw_below(8));
    for (Command& command : commands) {
      command.kind = kinds.at(random_.draw_below(kinds.size()));
      do {
        command.user = user_names.at(random_.draw_below(user_names.size()));
      } while (command.user == user);
      command.call_policy = random_.draw_bernoulli(0.3) ? CallPolicy::contacts : CallPolicy::anyone;
      model_.apply_command(user, command);
      log_ += fmt::format("{}: {} {}\n", user, to_string(command.kind), command.user);
    }
    EXPECT_EQ(run_together(*get_peer(user), commands), Outcomes(commands.size(), ok)) << log_;
  }

  void dial_with_late_report(const std::string& caller, const std::string& callee) {
    log_ += fmt::format("{} dials {} without a network\n", caller, callee);
    const bool was_admitted = model_.admits_caller(callee, caller);
    cut_off_peer(*get_peer(caller));
    EXPECT_NE(dial(get_peer(caller), callee), ok);
    pipeline_commands(callee);
    network.filter = nullptr;
    network.run_for(90s);
    if (was_admitted && model_.admits_caller(callee, caller)) {
      model_.add_missed_call(callee, caller, "offline");
    }
  }

  void dial_stopped_callee(const std::string& caller, const std::string& callee) {
    log_ += fmt::format("{} dials {}, who is off\n", caller, callee);
    get_peer(callee)->kill_process();
    EXPECT_NE(dial(get_peer(caller), callee), ok);
    start_peer(get_peer(callee));
    if (model_.admits_caller(callee, caller)) {
      model_.add_missed_call(callee, caller, "offline");
    }
  }

  /// The caller's hang_up crosses the callee's reaction, follows it, or is all that happens.
  void dial_running_callee(const std::string& caller, const std::string& callee) {
    const Reply reply = get_peer(caller)->run_command({call, callee});
    ASSERT_EQ(get_outcome(reply), model_.admits_caller(callee, caller) ? ok : ErrorCode::blocked)
        << log_;
    if (reply.error) {
      return;
    }
    const Command end{.kind = hang_up, .call_id = reply.call_id};
    const Command acceptance{.kind = answer, .call_id = reply.call_id};
    const std::vector<std::pair<std::vector<Command>, std::string>> reactions{
        {{}, "no_answer"},
        {{{.kind = reject, .presence = Presence::busy, .call_id = reply.call_id}}, "busy"},
        {{{.kind = reject, .call_id = reply.call_id}}, ""},
        {{end}, ""},
        {{acceptance}, ""},
        {{acceptance, end}, ""},
        {{acceptance, {sign_out}, make_sign_in(callee)}, ""}};
    const std::size_t index = random_.draw_below(reactions.size());
    const Duration delay = random_.draw_bernoulli(0.5) ? 0ms : random_.draw_duration({}, 300ms);
    log_ += fmt::format("{} dials {}: reaction {}, hang_up after {} ms\n", caller, callee, index,
                        delay / 1ms);
    const auto& [commands, reason] = reactions.at(index);
    for (const Command& command : commands) {
      get_peer(callee)->submit_command(command);
    }
    network.run_for(delay);
    get_peer(caller)->run_command(end);
    network.run_for(10s);
    if (!reason.empty()) {
      model_.add_missed_call(callee, caller, reason);
    }
  }

  SeededRandom random_{static_cast<std::uint64_t>(GetParam())};
  InboxModel model_;
  std::string log_;
};

TEST_P(InboxModelTest, ListsMatchAfterEveryStep) {
  for (int step = 0; step < 60; ++step) {
    ASSERT_NO_FATAL_FAILURE(run_step());
    ASSERT_NO_FATAL_FAILURE(check_lists());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, InboxModelTest, testing::Range(0, 8));

}  // namespace
}  // namespace cedarline::test
