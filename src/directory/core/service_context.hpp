#pragma once

#include "directory/core/admission.hpp"
#include "directory/core/proposer.hpp"
#include "directory/core/roster_service.hpp"
#include "directory/core/takeover_notifier.hpp"

namespace cedarline::directory {

/// What the request handlers of one front end share.
struct ServiceContext {
  std::uint32_t front_end_index = 0;
  const crypto::Suite& suite;
  const Authority& authority;
  const ReplicatedState& state;
  const Admission& admission;
  Proposer& proposer;
  TakeoverNotifier& notifier;
  RosterService& rosters;
  ReplySender& sender;
  Random& secure_random;
  /// Cheaper than `secure_random`, for samples.
  Random& sampling_random;
  DirectoryStatistics& statistics;
  const HostServices& host;

  template <typename Command, typename Pending>
  void propose_command(TimePoint now, const Command& command, Pending pending) const {
    wire::Writer writer;
    write_command(writer, command);
    proposer.add_request(now, writer.get_view(), front_end_index, std::move(pending));
  }

  template <typename Pending>
  void propose_read(TimePoint now, Pending pending) const {
    proposer.add_request(now, {}, front_end_index, std::move(pending));
  }

  /// These two are for a caller that does not hold the state's lock.
  std::uint32_t count_supernodes() const {
    const auto lock = state.lock_for_reading();
    return state.get_pool().get_supernode_count();
  }
  AddressSample sample_supernodes(std::span<const Address> proposed = {}) const {
    const auto lock = state.lock_for_reading();
    return state.get_pool().sample_supernodes(sampling_random, proposed);
  }
};

}  // namespace cedarline::directory
