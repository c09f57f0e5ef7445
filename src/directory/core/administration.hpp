#pragma once

#include "directory/core/account_lifecycle.hpp"
#include "directory/core/audit_log.hpp"
#include "directory/core/network_settings.hpp"
#include "directory/core/roster_table.hpp"
#include "directory/core/supernode_pool.hpp"

namespace cedarline::directory {

/// The part of the replicated state that applies the operator's commands.
class Administration {
 public:
  Administration(KeyValueStore& store, AccountLifecycle& lifecycle, SupernodePool& pool,
                 RosterTable& rosters)
      : lifecycle_(lifecycle),
        pool_(pool),
        rosters_(rosters),
        epoch_floor_(load_epoch_floor(store)),
        audit_log_(store),
        settings_(store) {}

  /// Records the operation with its outcome. A copy, or one of another history, changes nothing.
  void apply_command(const proto::AdminCommand& command);

  const AuditLog& get_audit_log() const { return audit_log_; }
  const NetworkSettings& get_settings() const { return settings_; }

 private:
  /// Returns AuditRecord::login_epoch.
  Result<std::uint32_t> apply_operation(const proto::AuditRecord& record);
  void end_lease_waits(const proto::LeaseWaits& waits);

  AccountLifecycle& lifecycle_;
  SupernodePool& pool_;
  RosterTable& rosters_;
  const std::uint32_t epoch_floor_;
  AuditLog audit_log_;
  NetworkSettings settings_;
};

}  // namespace cedarline::directory
