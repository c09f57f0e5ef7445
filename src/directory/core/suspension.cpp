#include "directory/core/suspension.hpp"

#include "directory/core/store_format.hpp"

namespace cedarline::directory {

SuspensionState load_suspension(KeyValueStore& store, std::uint32_t epoch_floor) {
  const auto value = store.get_value(encode_store_key(KeyPrefix::service_suspension, 0));
  if (!value) {
    return {};
  }
  wire::Reader reader = open_versioned_value(*value, "the suspension");
  SuspensionState state{.sequence = reader.read<std::uint32_t>(),
                        .is_suspended = reader.read<std::uint8_t>() != 0,
                        .request_id = reader.read<std::uint64_t>()};
  state.is_suspended &= reader.read<std::uint32_t>() == epoch_floor;
  check_stored_value(reader.is_valid(), "the suspension");
  return state;
}

void apply_suspension_change(const proto::SuspensionChange& change, std::uint32_t epoch_floor,
                             SuspensionState& state, KeyValueStore& store) {
  if (change.sequence() <= state.sequence) {
    return;
  }
  state = {change.sequence(), change.is_suspended(), change.request_id()};
  wire::Writer value;
  value.write(format_version, state.sequence, static_cast<std::uint8_t>(state.is_suspended),
              state.request_id, epoch_floor);
  store.put_value(encode_store_key(KeyPrefix::service_suspension, 0), value.get_view());
}

proto::Command make_suspension_command(std::uint32_t previous_sequence, bool is_suspended,
                                       std::uint64_t request_id) {
  proto::Command command;
  proto::SuspensionChange& change = *command.mutable_suspend_service();
  change.set_sequence(previous_sequence + 1);
  change.set_is_suspended(is_suspended);
  change.set_request_id(request_id);
  return command;
}

}  // namespace cedarline::directory
