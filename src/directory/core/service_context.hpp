#pragma once

#include "directory/core/admission.hpp"
#include "directory/core/proposer.hpp"

namespace cedarline::directory {

/// What the request handlers of one front end share.
struct ServiceContext {
  const crypto::Suite& suite;
  const Authority& authority;
  const ReplicatedState& state;
  const Admission& admission;
  Proposer& proposer;
  ReplySender& sender;
  Random& secure_random;
  /// Cheaper than `secure_random`, for samples.
  Random& sampling_random;
  DirectoryStatistics& statistics;

  /// Returns the requests of the entry that will hold `command`.
  template <typename LogCommand>
  PendingRequests& propose_command(TimePoint now, const LogCommand& command) const {
    wire::Writer writer;
    write_command(writer, command);
    return proposer.add_command(now, writer.get_view());
  }
};

}  // namespace cedarline::directory
