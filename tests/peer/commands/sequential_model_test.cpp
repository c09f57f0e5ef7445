// Random overlapping commands of two users of one device, under outages and disk faults.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "account_model.hpp"
#include "base/enum_names.hpp"
#include "command_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

constexpr auto users = std::to_array<const char*>({"ann", "bob"});
constexpr auto targets = std::to_array<const char*>({"ann", "bob", "carl", "dora"});
constexpr int round_count = 8;
constexpr int commands_per_round = 12;
/// Outlasts every delayed packet, and the back-off of a sign-in.
constexpr Duration recovery_duration = 90s;

class ModelRun : private CommandWorld {
 public:
  explicit ModelRun(std::uint64_t seed) : CommandWorld(seed), random_(seed) {
    add_supernode();
    device_ = &add_peer();
    ModelState state;
    for (const char* user : users) {
      state.accounts[user].password = password;
    }
    states_ = {state};
  }

  void run_round(bool has_faults) {
    const std::ptrdiff_t revocation_count = count_revocations();
    const std::vector<GivenCommand> commands = give_commands(has_faults);
    network.run_for(random_.draw_duration({}, reply_deadline));
    remove_faults();
    network.run_for(recovery_duration);
    const bool may_lose_session = count_revocations() > revocation_count;
    ASSERT_TRUE(has_faults || !may_lose_session);
    for (const GivenCommand& given : commands) {
      const Reply& reply = device_->replies.at(given.id);
      const Outcome outcome = get_outcome(reply);
      log_ += fmt::format("{} {} {} {}: {}\n", to_string(given.command.kind), given.command.user,
                          given.command.password, given.command.new_password,
                          outcome ? reply.error->message : "ok");
      ASSERT_LE(device_->reply_times.at(given.id) - given.time, reply_deadline) << log_;
      ASSERT_TRUE(has_faults || !outcome ||
                  (!is_transient(*outcome) && outcome != ErrorCode::outcome_unknown &&
                   outcome != ErrorCode::cancelled))
          << log_;
      states_ = apply_step(states_, {given.command, reply, given.required_user, may_lose_session});
      ASSERT_FALSE(states_.empty()) << log_;
    }
    states_ = add_spontaneous_states(states_, may_lose_session);
    std::erase_if(states_, [&](const ModelState& state) { return !is_final_state(state); });
    ASSERT_FALSE(states_.empty()) << log_;
    check_restart();
  }

 private:
  struct GivenCommand {
    CommandId id{};
    Command command;
    TimePoint time;
    std::string required_user;
  };

  /// A sign-in that commits and then fails, or is cancelled, revokes the stored session.
  std::ptrdiff_t count_revocations() const {
    return std::ranges::count_if(device_->events, [](const Event& event) {
      return event.kind == EventKind::superseded || (event.kind == EventKind::sign_in_refused &&
                                                     event.error.code == ErrorCode::not_signed_in);
    });
  }

  const char* draw_name(std::span<const char* const> names) {
    return names[random_.draw_below(names.size())];
  }

  /// `guesses` has the password that each user has if every change so far has succeeded.
  Command draw_command(std::map<std::string, std::string>& guesses, const std::string& user) {
    constexpr auto kinds =
        std::to_array({sign_in, sign_in, sign_in, sign_out, change_password, update_profile,
                       update_profile, get_profile, add_contact, add_contact, remove_contact,
                       block_user, unblock_user, list_contacts, set_presence});
    Command command{kinds.at(random_.draw_below(kinds.size()))};
    const bool is_mistyped = random_.draw_bernoulli(0.2);
    const std::string unique_text = "text" + std::to_string(++text_count_);
    if (command.kind == sign_in) {
      command.user = draw_name(users);
      command.password = is_mistyped ? "wrong" : guesses.at(command.user);
    } else if (command.kind == change_password) {
      command.new_password = unique_text;
      command.password = is_mistyped ? "wrong" : std::exchange(guesses.at(user), unique_text);
    } else if (command.kind >= add_contact && command.kind <= unblock_user) {
      command.user = draw_name(targets);
    }
    command.display_name = unique_text;
    command.presence = static_cast<Presence>(1 + random_.draw_below(4));
    return command;
  }

  std::vector<GivenCommand> give_commands(bool has_faults) {
    std::map<std::string, std::string> guesses;
    for (const auto& [name, account] : states_.begin()->accounts) {
      guesses[name] = account.password;
    }
    std::string user = states_.begin()->user.empty() ? users[0] : states_.begin()->user;
    std::optional<CommandId> sign_in_id;
    std::vector<GivenCommand> commands;
    for (int index = 0; index < commands_per_round; ++index) {
      if (has_faults && (index == 0 || random_.draw_bernoulli(0.25))) {
        change_faults();
      }
      const Command command = draw_command(guesses, user);
      const bool is_sign_in_open = sign_in_id && !device_->replies.contains(*sign_in_id);
      commands.push_back(
          {device_->submit_command(command), command, network.now, is_sign_in_open ? user : ""});
      if (command.kind == sign_in) {
        user = command.user;
        sign_in_id = commands.back().id;
      }
      if (random_.draw_bernoulli(0.4)) {
        network.run_for(random_.draw_duration({}, random_.draw_bernoulli(0.5) ? 150ms : 4s));
      }
    }
    return commands;
  }

  void remove_faults() {
    network.filter = nullptr;
    device_->disk_fault = DiskFault::none;
    device_->write_duration = 5ms;
    if (!device_->has_route) {
      device_->restore_route();
    }
  }

  void change_faults() {
    remove_faults();
    const Address address = device_->host.address;
    switch (random_.draw_below(7)) {
      case 0:
        cut_off_peer(*device_);
        break;
      case 1:
        network.filter = [=](const Packet& packet) {
          return packet.destination.address != address;
        };
        break;
      case 2:
        network.filter = [=, this](Packet& packet) {
          packet.extra_delay = packet.source == address ? random_.draw_duration({}, 20s) : 0s;
          return true;
        };
        break;
      case 3:
        device_->has_route = false;
        break;
      default:
        break;
    }
    const std::uint64_t disk_index = random_.draw_below(7);
    if (disk_index < 2) {
      device_->disk_fault = disk_index == 0 ? DiskFault::full : DiskFault::read_only;
    } else if (disk_index == 2) {
      device_->write_duration = random_.draw_duration(1s, 7s);
    }
  }

  static bool has_users(const std::vector<UserId>& ids, const std::set<std::string>& names) {
    return ids.size() == names.size() && std::ranges::all_of(names, [&](const std::string& name) {
             return std::ranges::count(ids, crypto::derive_user_id(name)) == 1;
           });
  }

  bool is_stored_account(const std::string& name, const ModelAccount& expected) {
    const directory::Account account = get_account(name);
    return account.display_name == expected.display_name &&
           has_users(account.contacts, expected.contacts) &&
           has_users(account.blocked, expected.blocked_users) &&
           account.password_verifier ==
               directory::derive_password_verifier(cluster.suite, name, expected.password,
                                                   cluster.config.network.password_cost,
                                                   account.password_salt);
  }

  bool is_final_state(const ModelState& state) {
    const Status status = device_->get_status();
    return state.pending_user.empty() && state.user == status.user &&
           status.is_signed_in == !state.user.empty() &&
           (state.user.empty() || state.accounts.at(state.user).presence == status.presence) &&
           std::ranges::all_of(state.accounts, [&](const auto& entry) {
             return is_stored_account(entry.first, entry.second);
           });
  }

  void check_restart() {
    std::set<ModelState> settled;
    for (ModelState state : states_) {
      for (auto& [name, account] : state.accounts) {
        account.is_password_uncertain = false;
      }
      settled.insert(state);
    }
    states_ = settled;
    log_ += "end of round\n";
    if (random_.draw_bernoulli(0.5)) {
      restart_peer(*device_);
      network.run_for(30s);
      log_ += "restart\n";
      std::erase_if(states_, [&](const ModelState& state) { return !is_final_state(state); });
      ASSERT_FALSE(states_.empty()) << log_;
    }
  }

  SeededRandom random_;
  WholePeer* device_ = nullptr;
  std::set<ModelState> states_;
  int text_count_ = 0;
  std::string log_;
};

class SequentialModelTest : public testing::TestWithParam<int> {};

TEST_P(SequentialModelTest, RepliesAndFinalStateMatch) {
  constexpr int seeds_per_test = 10;
  for (int seed = GetParam() * seeds_per_test; seed < (GetParam() + 1) * seeds_per_test; ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    ModelRun run(seed);
    for (int round = 0; round < round_count; ++round) {
      ASSERT_NO_FATAL_FAILURE(run.run_round(round % 4 != 0));
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SequentialModelTest, testing::Range(0, 10));

}  // namespace
}  // namespace cedarline::test
