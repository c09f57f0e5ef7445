#pragma once

#include <cstdint>
#include <type_traits>

#include "harness/history/record.hpp"

namespace cedarline::harness {

/// What a host keeps when its process is killed: its position in the schedule, and what its user
/// remembers. The peer's own state is in its StateStore.
struct HostState {
  /// One bit for each event that has a `supernode_fraction`: whether it hits this host.
  std::uint64_t victim_mask = 0;
  std::uint32_t action_index = 0;
  std::uint32_t boot_count = 0;
  std::uint32_t call_count = 0;
  /// The reboots at a new address so far.
  std::uint32_t address_change_count = 0;
  ValueToken password = 0;
  /// Differs from `password` while the outcome of a change is unknown.
  ValueToken alternate_password = 0;
  /// The stops that no start has matched yet. Outages may overlap; the peer runs at 0.
  std::uint16_t outage_count = 1;
  /// The machine failed, and Host::restore_power is due.
  bool has_lost_power = false;
  /// The last choice that the device has acknowledged. A login asks for it again, because the
  /// checker follows the choice of each device.
  Presence presence = Presence::online;
  bool is_superseded = false;
  bool has_changed_contacts = false;
  bool has_changed_profile = false;
  bool has_changed_password = false;
  bool has_created_account = false;
  /// In the read-back, the host has become a new device of the account that it created.
  bool is_account_reader = false;
};

static_assert(std::is_trivially_copyable_v<HostState>);

}  // namespace cedarline::harness
