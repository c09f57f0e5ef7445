#include "directory/replica/roster_record.hpp"

#include <ostream>

#include "directory/disk/data_directory.hpp"
#include "protocol/witness/constants.hpp"

namespace cedarline::directory {
namespace {

constexpr const char* file_name = "rosters";

static_assert(witness::lease_wait == 3h + 35min, "describe_history_wait states it");

}  // namespace

std::optional<proto::RosterRecord> read_roster_record(
    const std::filesystem::path& runtime_directory, std::uint64_t network_id) {
  proto::RosterRecord record;
  return read_record_file(runtime_directory / file_name, record) &&
                 record.network_id() == network_id
             ? std::optional(record)
             : std::nullopt;
}

void write_roster_record(const std::filesystem::path& runtime_directory, std::uint64_t network_id,
                         proto::RosterRecord record) {
  record.set_network_id(network_id);
  write_record_file(runtime_directory / file_name, record);
}

void record_witness_leases(const std::filesystem::path& runtime_directory, std::uint64_t network_id,
                           std::uint32_t history_number, WitnessLeases leases) {
  auto record = read_roster_record(runtime_directory, network_id);
  if (!record && leases == WitnessLeases::unknown) {
    return;
  }
  record = record.value_or(proto::RosterRecord());
  record->set_waived_history_number(leases == WitnessLeases::none ? history_number : 0);
  if (leases == WitnessLeases::possible) {
    record->clear_has_only_provisional_rosters();
  }
  write_roster_record(runtime_directory, network_id, *std::move(record));
}

void describe_history_wait(bool has_had_rosters, WitnessLeases leases, std::ostream& output) {
  if (leases == WitnessLeases::none) {
    output << "Password sign-ins will not wait for witnesses. If a lease is left, a replaced "
              "device that is cut off from the directory can ring until it ends.\n";
  } else if (has_had_rosters || leases == WitnessLeases::possible) {
    output << "Password sign-ins wait until the witnesses of the earlier history have stopped: "
              "about 20 s if the replicas know and reach the last ones, and otherwise 3 h 35 min. "
              "Devices that the data knows resume at once. If the directory has been stopped for "
              "that long, pass --witness-leases none.\n";
  } else {
    output << "This replica knows of no witnesses. If `status` has shown witness coverage, pass "
              "--witness-leases possible, so that password sign-ins wait for them.\n";
  }
}

}  // namespace cedarline::directory
