#include "directory/core/administration.hpp"

namespace cedarline::directory {

void Administration::apply_command(const proto::AdminCommand& command) {
  proto::AuditRecord record = command.record();
  if (command.position().epoch_floor() != epoch_floor_ ||
      !audit_log_.is_new_request(record.request_id(), command.position().record_count())) {
    return;
  }
  if (const Result<std::uint32_t> login_epoch = apply_operation(record)) {
    record.set_login_epoch(*login_epoch);
  } else {
    *record.mutable_error() =
        make_admin_error(login_epoch.error().code, login_epoch.error().message);
  }
  audit_log_.append_record(std::move(record));
}

Result<std::uint32_t> Administration::apply_operation(const proto::AuditRecord& record) {
  const proto::AdminOperation& operation = record.operation();
  if (!operation.user_name().empty()) {
    return lifecycle_.apply_operation(operation, record.unix_time());
  }
  if (operation.has_end_lease_waits()) {
    end_lease_waits(operation.end_lease_waits());
    return 0;
  }
  return settings_.apply_operation(operation).map([&] {
    if (operation.has_ban_supernode()) {
      pool_.remove_banned_members(std::bind_front(&NetworkSettings::is_banned, &settings_));
    }
    return std::uint32_t{0};
  });
}

void Administration::end_lease_waits(const proto::LeaseWaits& waits) {
  proto::RosterCommand command;
  command.set_history_number(epoch_floor_);
  if (waits.has_history_wait()) {
    command.set_end_history_wait(true);
    rosters_.apply_command(command);
  }
  command.set_abandon_roster(true);
  for (const std::uint64_t position : waits.roster_positions()) {
    command.set_position(position);
    rosters_.apply_command(command);
  }
}

}  // namespace cedarline::directory
