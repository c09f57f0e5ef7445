// Writes a random log with every kind of command that a release proposes. A few users share all
// commands, so that conditions fail and limits are reached.
#include <cstdio>

#include <fmt/core.h>

#include "base/random.hpp"
#include "directory/core/store_format.hpp"
#include "log_replay.hpp"
#include "protocol/directory/inbox.hpp"
#include "protocol/witness/constants.hpp"

namespace cedarline::directory {
namespace {

enum class Release : std::uint8_t { version_0_2, version_0_3, current };

constexpr std::uint32_t user_count = 14;
constexpr std::uint32_t first_loss_number = 1U << 28;

class LogGenerator {
 public:
  explicit LogGenerator(Release release) : release_(release) {}

  std::vector<Bytes> generate_entries(std::size_t entry_count) {
    std::vector<Bytes> entries;
    while (entries.size() < entry_count) {
      if (const std::size_t index = entries.size(); index % (entry_count / 3) == entry_count / 4) {
        const auto number = static_cast<std::uint32_t>(first_loss_number + (index << 16));
        append_values(entries.emplace_back(), number);
      } else if (index > 20 && draw_event(3)) {
        entries.push_back(entries[index - 1 - draw_index(20)]);
      } else {
        entries.push_back(generate_batch());
        append_elements(entries.back(), draw_event(20) ? generate_batch() : Bytes());
      }
      replay_.apply_entry(entries.back());
    }
    return entries;
  }

 private:
  std::uint32_t draw_index(std::size_t count) { return random_() % count; }
  bool draw_event(std::uint32_t percent) { return draw_index(100) < percent; }
  std::uint64_t draw_condition(std::uint64_t current) { return current - (draw_event(6) ? 1 : 0); }
  std::string draw_text(std::size_t size) {
    std::string text(size, static_cast<char>('a' + draw_index(26)));
    return text;
  }
  /// The first users get most commands.
  std::string draw_name() { return fmt::format("user{}", draw_index(1 + draw_index(user_count))); }
  std::uint64_t draw_user() { return to_underlying(crypto::derive_user_id(draw_name())); }
  const ReplicatedState& get_state() const { return replay_.get_state(); }

  std::string draw_old_verifier(UserId user) {
    const auto account = get_state().get_accounts().find_account(user);
    return account && draw_event(90) ? std::string(as_string_view(account->password_verifier))
                                     : draw_text(sizeof(PasswordVerifier));
  }

  Bytes generate_batch() {
    log_time_ += 300ms;
    unix_time_ += draw_event(1) ? 200'000 : draw_index(5);
    Bytes commands;
    for (std::uint32_t count = draw_index(10); count > 0; --count) {
      append_elements(commands, generate_command());
    }
    const BatchHeader header{
        .proposer_id = 1,
        .log_time_ns = log_time_.count(),
        .replica_index = static_cast<std::uint8_t>(draw_index(3)),
        .clock_status = unix_time_ % 199 == 0 ? ClockStatus::next_era : ClockStatus{draw_event(90)},
        .clock_era = get_state().get_clock().get_era()};
    Bytes batch;
    append_values(batch, release_ == Release::current ? LogRules::latest : LogRules::version_0_3,
                  header, static_cast<std::uint32_t>(commands.size()));
    append_elements(batch, commands);
    return batch;
  }

  Bytes generate_command() {
    const std::string name = draw_name();
    const UserId user = crypto::derive_user_id(name);
    const SessionRow* stored = get_state().get_sessions().find_row(user);
    const SessionRow row = stored != nullptr ? *stored : SessionRow{.user = user};
    const bool has_account = get_state().get_accounts().find_account(user).has_value();
    wire::Writer writer;
    proto::Command command;
    command.set_user(to_underlying(user));
    if (draw_event(has_account ? 1 : 70)) {
      fill_creation(name, *command.mutable_create_account());
    } else if (draw_event(row.session_id == 0 ? 60 : 6)) {
      write_command(writer, generate_sign_in(row));
      return to_bytes(writer.get_view());
    } else if (release_ == Release::version_0_2 || draw_event(50)) {
      fill_session_fields(row, command);
      fill_operation_of_0_2(row, command);
    } else if (draw_event(25)) {
      return encode_roster_command(generate_roster_command());
    } else {
      fill_session_fields(row, command);
      fill_operation_of_0_3(name, row, command);
    }
    write_command(writer, command);
    return to_bytes(writer.get_view());
  }

  void fill_creation(const std::string& name, proto::AccountCreation& creation) {
    creation.set_user_name(name);
    creation.set_verifier(draw_text(sizeof(PasswordVerifier)));
    creation.set_creation_id(1 + draw_index(4));
    creation.set_password_salt(draw_index(2));
    creation.set_ends_session(draw_event(90));
    creation.set_unix_time(release_ == Release::version_0_2 ? 0 : unix_time_);
  }

  SignInCommand generate_sign_in(const SessionRow& row) {
    const bool is_resume = row.owner_id != 0 && draw_event(50);
    SignInCommand command{
        .type = is_resume ? CommandType::resume : CommandType::password_sign_in,
        .user = row.user,
        .owner_id = is_resume ? draw_condition(row.owner_id) : random_(),
        .session_id = row.session_id != 0 && draw_event(15) ? row.session_id : random_(),
        .condition = static_cast<std::uint32_t>(is_resume ? row.resume_counter + draw_index(4)
                                                          : draw_condition(row.generation)),
        .hint = {static_cast<std::uint8_t>(draw_index(3))},
        .command_date = {static_cast<ClockEra>(draw_condition(get_state().get_clock().get_era())),
                         log_time_ - draw_index(20) * 1s},
        .has_blocked_users = draw_event(20)};
    if (release_ != Release::version_0_2) {
      command.certificate = {draw_event(70) ? row.epoch : 0, 1 + draw_index(3)};
    }
    return command;
  }

  void fill_session_fields(const SessionRow& row, proto::Command& command) {
    command.set_session_id(draw_condition(row.session_id));
    command.set_sequence(draw_event(5) ? row.write_sequence : ++sequence_);
    if (release_ != Release::version_0_2 && draw_event(8)) {
      command.set_session_id(random_());
      command.set_owner_id(draw_condition(row.owner_id));
      command.set_epoch(to_underlying(row.get_epoch()) + draw_index(3));
    }
  }

  void fill_verifier_change(UserId user, proto::VerifierChange& change) {
    change.set_old_verifier(draw_old_verifier(user));
    change.set_new_verifier(draw_text(sizeof(PasswordVerifier)));
    change.set_owner_id(random_());
    change.set_password_salt(draw_index(3));
  }

  void fill_list_changes(proto::Command& command) {
    const bool is_of_0_2 = release_ == Release::version_0_2;
    command.mutable_change_lists();
    for (std::uint32_t count = draw_event(3) ? 0 : 1 + draw_index(3); count > 0; --count) {
      proto::ListChange& change = *command.mutable_change_lists()->add_changes();
      change.set_is_block_list(draw_event(25));
      change.set_is_removal(draw_event(change.is_block_list() ? 65 : 40));
      change.set_user_name(!is_of_0_2 && change.is_block_list() && draw_event(25)
                               ? std::string(strangers_name)
                               : fmt::format("user{}", draw_index(user_count + 1)));
    }
    if (!is_of_0_2) {
      command.set_unix_time(unix_time_);
    }
  }

  void fill_presence(const SessionRow& row, proto::Command& command) {
    if (release_ != Release::version_0_2) {
      command.set_epoch(to_underlying(row.get_epoch()));
      command.set_chosen_presence(draw_index(5));
      command.set_invisibility_version(command.epoch() << invisibility_count_bit_count |
                                       draw_index(4));
    }
  }

  void fill_operation_of_0_2(const SessionRow& row, proto::Command& command) {
    switch (draw_index(24)) {
      case 0:
        return command.set_update_profile(draw_text(draw_index(4)));
      case 1:
        return fill_verifier_change(row.user, *command.mutable_change_verifier());
      case 2:
        return fill_verifier_change(row.user, *command.mutable_migrate_verifier());
      case 3:
        command.mutable_sign_out();
        return fill_presence(row, command);
      case 4:
        return command.set_update_hint(draw_text(sizeof(LocationHint)));
      case 5:
        command.mutable_report_role()->set_address(0x0a00'0001'1000 + draw_index(4));
        return command.mutable_report_role()->mutable_report()->set_role(draw_index(3));
      case 6:
        draw_event(50) ? command.mutable_record_permit() : command.mutable_record_call();
        return command.set_call_party(draw_user());
      case 7:
        (*command.mutable_bind_device_key()
              ->mutable_new_owner_ids())[draw_condition(row.owner_id)] = random_();
        return;
      case 8:
        command.mutable_raise_version_offset();
        return;
      case 9:
        return release_ == Release::version_0_2
                   ? command.set_set_presence_salt(1 + draw_index(3))
                   : command.set_replace_presence_salt(1 + draw_index(3));
      default:
        return fill_list_changes(command);
    }
  }

  void fill_operation_of_0_3(const std::string& name, const SessionRow& row,
                             proto::Command& command) {
    const SuspensionState& suspension = get_state().get_suspension();
    switch (suspension.is_suspended ? 0 : draw_index(40)) {
      case 0:
        command = make_suspension_command(draw_condition(suspension.sequence + 1) - 1,
                                          draw_event(15), random_());
        return;
      case 1:
        command.mutable_delete_account()->set_unix_time(unix_time_);
        return command.mutable_delete_account()->set_verifier(
            draw_event(25) ? draw_old_verifier(row.user) : "");
      case 2:
        command.mutable_purge_contacts();
        return;
      case 3:
        command.mutable_clear_missed_calls();
        return;
      case 4:
      case 5:
        return command.set_mark_inbox_read(draw_index(100));
      case 6:
      case 7:
      case 8:
        command.set_unix_time(unix_time_);
        return command.set_reject_request(draw_user());
      case 9:
      case 10:
      case 11:
      case 12:
        command.mutable_store_presence();
        return fill_presence(row, command);
      default:
        break;
    }
    if (draw_event(25)) {
      fill_token_use(name, *command.mutable_use_token());
    } else if (draw_event(35)) {
      fill_admin_command(name, *command.mutable_administer());
    } else {
      fill_missed_calls(command);
    }
  }

  void fill_missed_calls(proto::Command& command) {
    command.set_unix_time(unix_time_);
    for (std::uint32_t count = 1 + draw_index(reports_per_request_max); count > 0; --count) {
      proto::MissedCallReport& report = *command.mutable_report_missed_calls()->add_reports();
      report.set_is_incoming(draw_event(30));
      report.set_other_user(draw_event(50) && !report.is_incoming()
                                ? to_underlying(crypto::derive_user_id("user9"))
                                : draw_user());
      report.set_dial_id(draw_index(draw_event(50) ? 3 : 1000));
      report.set_reason(static_cast<proto::InboxEntryKind>(draw_index(3)));
      report.set_age_seconds(draw_event(50) ? 0 : draw_index(100));
      report.set_is_handled(draw_event(20));
    }
  }

  std::string draw_token_hash(std::uint32_t count) {
    return fmt::format("{:<32}", draw_index(count));
  }

  void fill_token_use(const std::string& name, proto::TokenUse& use) {
    use.set_user_name(name);
    use.set_purpose(static_cast<proto::TokenPurpose>(draw_event(70) ? 0 : draw_index(3)));
    use.set_device_id(1 + draw_index(3));
    use.set_unix_time(unix_time_);
    use.set_verifier(draw_text(sizeof(PasswordVerifier)));
    use.set_password_salt(draw_index(3));
    use.set_token_hash(draw_token_hash(2));
    if (draw_event(60)) {
      use.set_token_hash(draw_token_hash(60));
      use.mutable_identity()->set_issue_time(unix_time_ - 30 + draw_index(120));
      use.mutable_identity()->set_expiry_time(unix_time_ + draw_index(3600));
      use.set_identity_key_serial(
          draw_condition(get_state().get_settings().get_values().identity_key_serial()));
    }
  }

  void fill_admin_command(const std::string& name, proto::AdminCommand& command) {
    command.mutable_position()->set_epoch_floor(draw_condition(get_state().get_epoch_floor()));
    proto::AuditRecord& record = *command.mutable_record();
    record.set_request_id(draw_index(5000));
    record.set_unix_time(unix_time_);
    record.set_key_name("admin");
    proto::AdminOperation& operation = *record.mutable_operation();
    if (draw_event(30)) {
      return fill_settings_change(name, operation);
    }
    operation.set_user_name(name);
    if (const std::uint32_t percentile = draw_index(100); percentile < 5) {
      operation.mutable_delete_account();
    } else if (percentile < 12) {
      operation.mutable_suspend_account();
    } else if (percentile < 25) {
      operation.mutable_sign_out();
    } else if (percentile < 30) {
      operation.mutable_export_account();
    } else if (percentile < 60) {
      operation.mutable_reinstate_account();
    } else {
      operation.mutable_issue_token()->set_token_hash(draw_token_hash(2));
      operation.mutable_issue_token()->set_lifetime_seconds(draw_index(600));
    }
  }

  void fill_settings_change(const std::string& name, proto::AdminOperation& operation) {
    proto::IdentityKey key;
    key.set_public_key(draw_token_hash(2));
    switch (draw_index(7)) {
      case 0:
        return operation.mutable_ban_supernode()->set_user_name(name);
      case 1:
        return operation.mutable_unban_supernode()->set_user_name(name);
      case 2:
        return operation.set_set_minimum_version(draw_index(3));
      case 3:
        *operation.mutable_add_identity_key() = key;
        return;
      case 4:
        return operation.set_remove_identity_key(compute_identity_key_id(key));
      case 5:
        return operation.set_require_sign_up_token(draw_event(20));
      default:
        operation.mutable_end_lease_waits()->set_has_history_wait(draw_event(30));
        operation.mutable_end_lease_waits()->add_roster_positions(draw_roster().position());
    }
  }

  proto::LiveRoster draw_roster() {
    const RosterTable::Rosters& rosters = get_state().get_rosters().get_rosters();
    return rosters.empty() ? proto::LiveRoster()
                           : std::next(rosters.begin(), draw_index(rosters.size()))->second;
  }

  void fill_roster(auto& roster) {
    const UserRange first_half = get_first_half({});
    *roster.mutable_range() = encode_range(
        draw_event(50) ? UserRange{}
                       : (draw_event(50) ? first_half : subtract_ranges({}, {first_half}).front()));
    for (std::size_t index = 0; index < witness::roster_size; ++index) {
      roster.add_members()->set_key(fmt::format("{:<32}", index));
    }
  }

  proto::RosterCommand generate_roster_command() {
    const RosterTable& table = get_state().get_rosters();
    const proto::LiveRoster roster = draw_roster();
    proto::RosterCommand command;
    command.set_history_number(draw_condition(table.get_history_number()));
    command.set_position(roster.position());
    if (draw_event(table.get_rosters().size() < 2 ? 10 : 2)) {
      if (table.get_unsettled_ranges().empty()) {
        command.mutable_create_roster()->set_last_roster_position(
            draw_condition(table.get_last_roster_position()));
        fill_roster(*command.mutable_create_roster());
      } else {
        proto::LiveRoster& adopted = *command.mutable_adopt_rosters()->add_rosters();
        adopted.set_history_number(table.get_history_number() - 1);
        adopted.set_position(1 + draw_index(100));
        fill_roster(adopted);
      }
    } else if (const auto& fences = table.get_fences(); !fences.empty() && draw_event(35)) {
      const auto& [user, fence] = *std::next(fences.begin(), draw_index(fences.size()));
      command.set_position(draw_condition(fence.position));
      command.mutable_end_fence()->set_user(to_underlying(user));
      command.mutable_end_fence()->add_parties(draw_user());
    } else {
      fill_roster_change(roster, command);
    }
    return command;
  }

  void fill_roster_change(const proto::LiveRoster& roster, proto::RosterCommand& command) {
    switch (draw_index(draw_event(50) ? 9 : 40)) {
      case 0:
        return command.set_start_retirement(true);
      case 1:
        return command.set_expire_roster(roster.renewal_count() + draw_index(2));
      case 2:
        return draw_event(50) ? command.set_end_roster(true) : command.set_abandon_roster(true);
      case 3:
        return draw_event(70) ? command.set_end_last_roster(true)
                              : command.set_end_history_wait(true);
      case 4:
        return command.set_start_history_wait(true);
      case 5:
        return command.set_erase_member(draw_index(witness::roster_size + 1));
      default:
        command.mutable_renew_lease()->set_renewal_count(draw_condition(roster.renewal_count()));
    }
  }

  const Release release_;
  SeededRandom random_{1};
  test::LogReplay replay_;
  Duration log_time_{};
  std::int64_t unix_time_ = 1'800'000'001;
  std::uint32_t sequence_ = 0;
};

}  // namespace
}  // namespace cedarline::directory

int main(int argument_count, char** arguments) {
  using namespace cedarline;
  using directory::Release;
  if (argument_count != 3) {
    fmt::print(stderr, "usage: generate_log 0.2|0.3|current ENTRY_COUNT > LOG_FILE\n");
    return 2;
  }
  const std::map<std::string, Release> releases{
      {"0.2", Release::version_0_2}, {"0.3", Release::version_0_3}, {"current", Release::current}};
  Bytes contents;
  for (const Bytes& entry : directory::LogGenerator(releases.at(arguments[1]))
                                .generate_entries(std::stoul(arguments[2]))) {
    directory::append_values(contents, static_cast<std::uint32_t>(entry.size()));
    directory::append_elements(contents, entry);
  }
  return std::fwrite(contents.data(), 1, contents.size(), stdout) == contents.size() ? 0 : 1;
}
