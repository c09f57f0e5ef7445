// `cedarline probe`: two clients in one process that call each other through the network.
#pragma once

#include <filesystem>

#include "runtime/termination_signal.hpp"

namespace cedarline::probe {

struct ProbeOptions {
  std::filesystem::path network_file;
  /// Holds both clients' state, and their accounts, which are created at the first start.
  std::filesystem::path state_directory;
  std::string metrics_address = "127.0.0.1:7405";
  /// From one dial to the next, unless the call takes longer.
  std::uint32_t interval_seconds = 5;
  /// With 0, the probe runs until the signal.
  std::uint32_t call_count = 0;
};

/// Prints one JSON line for each call, and returns whether all `call_count` succeeded. Throws
/// InputError.
bool run_probe(const ProbeOptions& options, const runtime::TerminationSignal& signal);

}  // namespace cedarline::probe
