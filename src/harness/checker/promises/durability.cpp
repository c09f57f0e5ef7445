#include "harness/checker/promises/durability.hpp"

#include <fmt/format.h>

namespace cedarline::harness::checker {
namespace {

constexpr std::int64_t no_account = -1;
constexpr std::uint64_t unread_percent_max = 5;

}  // namespace

Durability::Key Durability::get_key(const record::CommandSent& command) {
  switch (command.kind) {
    case CommandKind::add_contact:
    case CommandKind::remove_contact:
      return {Field::contact, command.user};
    case CommandKind::block_user:
    case CommandKind::unblock_user:
      return {Field::block, command.user};
    case CommandKind::update_profile:
      return {Field::display_name, 0};
    default:
      return {Field::password, 0};
  }
}

std::string Durability::describe_value(Key key, Value value) {
  if (key.first >= Field::contact) {
    return fmt::format("user {} {} the {} list", key.second, value != 0 ? "on" : "not on",
                       key.first == Field::contact ? "contact" : "block");
  }
  return fmt::format("{} {}", key.first == Field::password ? "password" : "display name", value);
}

Durability::Value Durability::get_initial_value(UserIndex user, Field field) const {
  const bool is_imported = user < state_.get_scenario().population.accounts;
  return field == Field::password && !is_imported ? no_account : 0;
}

Durability::Register& Durability::get_register(const Device& device,
                                               const record::CommandSent& command) {
  const UserIndex user =
      command.kind == CommandKind::create_account ? command.user : device.user->index;
  const Key key = get_key(command);
  const Value initial_value = key.first == Field::contact ? Value{command.is_imported_contact}
                                                          : get_initial_value(user, key.first);
  return registers_[user].try_emplace(key, Register{initial_value}).first->second;
}

void Durability::handle_record(const Device& device, const record::CommandSent& command) {
  if (!is_write(command.kind)) {
    return;
  }
  const bool is_insertion =
      command.kind == CommandKind::add_contact || command.kind == CommandKind::block_user;
  const Value value =
      get_key(command).first >= Field::contact ? Value{is_insertion} : command.value;
  get_register(device, command).writes.push_back({value, &device, command.id, state_.get_time()});
}

void Durability::handle_record(const Device& device, const record::ListDifference& difference) {
  differences_[device.index].push_back(difference);
}

void Durability::handle_record(const Device& device, const record::CommandReplied& reply) {
  const PendingCommand* pending = state_.find_command(device, reply.id);
  if (pending == nullptr) {
    return;
  }
  if (is_write(pending->command.kind)) {
    complete_write(device, *pending, reply.error);
  } else if (pending->command.kind == CommandKind::list_contacts && !reply.error) {
    check_lists(device, *pending);
  } else if (pending->command.kind == CommandKind::get_profile && !reply.error) {
    check_account_read({device, pending->sent_at, {Field::display_name, 0}, reply.value});
  }
}

void Durability::handle_record(const Device& device, const record::SignedIn& /*signed_in*/) {
  check_password(device, false);
}

void Durability::handle_record(const Device& device, const record::SignInRefused& refusal) {
  if (is_credential_error(refusal.error)) {
    check_password(device, true);
  }
}

void Durability::handle_record(const Device& device, const record::Stopped& stopped) {
  differences_.erase(device.index);
  if (stopped.cause == StopCause::host_lost) {
    incomplete_users_.insert(device.user->index);
  }
}

void Durability::complete_write(const Device& device, const PendingCommand& pending,
                                std::optional<ErrorCode> error) {
  std::vector<Write>& writes = get_register(device, pending.command).writes;
  const auto write = std::ranges::find_if(writes, [&](const Write& candidate) {
    return candidate.device == &device && candidate.command_id == pending.command.id &&
           candidate.sent_at == pending.sent_at && candidate.acknowledged_at == infinite_future;
  });
  if (!error) {
    write->acknowledged_at = state_.get_time();
    ++acknowledged_count_;
  } else if (error != ErrorCode::outcome_unknown) {
    writes.erase(write);
  }
}

void Durability::check_lists(const Device& device, const PendingCommand& pending) {
  std::set<Key> changed_keys;
  if (const auto differences = differences_.extract(device.index)) {
    for (const record::ListDifference& difference : differences.mapped()) {
      if (difference.id == pending.command.id) {
        changed_keys.emplace(difference.is_block_list ? Field::block : Field::contact,
                             difference.user);
      }
    }
  }
  if (const auto entry = registers_.find(device.user->index); entry != registers_.end()) {
    for (auto& [key, target] : entry->second) {
      if (key.first >= Field::contact) {
        const Value value = target.initial_value ^ static_cast<Value>(changed_keys.erase(key));
        check_read({device, pending.sent_at, key, value}, target);
      }
    }
  }
  if (!changed_keys.empty() && !incomplete_users_.contains(device.user->index)) {
    state_.add_violation(
        result_, device,
        fmt::format("list_contacts differs from the import in {} entries that no command changed, "
                    "such as user {}",
                    changed_keys.size(), changed_keys.begin()->second));
  }
}

void Durability::check_password(const Device& device, bool is_mismatch) {
  if (device.has_open_login() && device.attempt_kind == overlay::AttemptKind::password_sign_in) {
    check_account_read(
        {device, device.login_sent_at, {Field::password, 0}, device.login_password, is_mismatch});
  }
}

void Durability::check_account_read(const Read& read) {
  const UserIndex user = read.device.user->index;
  Register unwritten{get_initial_value(user, read.key.first)};
  const auto entry = registers_.find(user);
  const bool is_written = entry != registers_.end() && entry->second.contains(read.key);
  check_read(read, is_written ? entry->second.at(read.key) : unwritten);
}

const Durability::Write* Durability::find_required_write(const Read& read, const Register& target,
                                                         bool allows_clock_error) const {
  const Write* required = nullptr;
  for (const Write& write : target.writes) {
    const Duration margin =
        allows_clock_error ? state_.get_clock_error(*write.device, read.device) : 0s;
    if (write.acknowledged_at + margin <= read.sent_at) {
      required = &write;
    }
  }
  return required;
}

bool Durability::is_possible(const Read& read, const Register& target,
                             bool allows_clock_error) const {
  const auto is_match = [&](Value value) { return (value == read.value) != read.is_mismatch; };
  const Write* required = find_required_write(read, target, allows_clock_error);
  const auto is_overwritten = [&](const Write& write) {
    if (required == nullptr || &write >= required) {
      return false;
    }
    const Duration margin =
        allows_clock_error ? state_.get_clock_error(*write.device, *required->device) : 0s;
    return write.acknowledged_at + margin <= required->sent_at;
  };
  return (required == nullptr && is_match(target.initial_value)) ||
         std::ranges::any_of(target.writes, [&](const Write& write) {
           return is_match(write.value) && !is_overwritten(write);
         });
}

void Durability::check_read(const Read& read, Register& target) {
  for (Write& write : target.writes) {
    if (write.acknowledged_at <= read.sent_at && (!read.is_mismatch || write.value == read.value) &&
        !std::exchange(write.is_read_back, true)) {
      ++result_.checked_count;
    }
  }
  if (is_possible(read, target, false)) {
    return;
  }
  if (is_possible(read, target, true) || incomplete_users_.contains(read.device.user->index)) {
    ++result_.unordered_count;
    return;
  }
  std::string description =
      fmt::format("a read sent at {} {} {}, but ", state_.format_time(read.sent_at),
                  read.is_mismatch ? "refused" : "found", describe_value(read.key, read.value));
  if (const Write* required = find_required_write(read, target, true)) {
    description += fmt::format("device {} was acknowledged {} at {}", required->device->index,
                               describe_value(read.key, required->value),
                               state_.format_time(required->acknowledged_at));
  } else {
    description += "no accepted command changed the imported value";
  }
  state_.add_violation(result_, read.device, std::move(description));
}

void Durability::add_findings(Findings& findings) {
  // Nobody is left to read back the writes of a lost host's users.
  std::uint64_t unread_count = 0;
  for (const auto& [user, registers] : registers_) {
    for (const auto& [key, target] : registers) {
      const auto count = std::ranges::count_if(target.writes, [](const Write& write) {
        return write.acknowledged_at != infinite_future && !write.is_read_back;
      });
      unread_count += incomplete_users_.contains(user) ? 0 : count;
    }
  }
  if (100 * unread_count > unread_percent_max * acknowledged_count_) {
    findings.invalid_reasons.push_back(
        fmt::format("{} of {} acknowledged writes were never read back; the limit is {}%",
                    unread_count, acknowledged_count_, unread_percent_max));
  }
  findings.counters["writes_acknowledged"] = acknowledged_count_;
  findings.counters["writes_not_read_back"] = acknowledged_count_ - result_.checked_count;
  findings.promises.push_back(result_);
}

}  // namespace cedarline::harness::checker
