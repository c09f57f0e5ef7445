#pragma once

#include <algorithm>
#include <vector>

#include "harness/checker/model/run_state.hpp"

namespace cedarline::harness::checker {

/// The base of each class that checks one promise or computes related metrics. Checker calls those
/// of the following members that the class declares:
///
///   handle_time()                         When the time has advanced, before the record.
///   handle_record(device, body)           Before RunState applies a device's record.
///   handle_run_record(body)               The same, whether or not the record has a device.
///   handle_status(device, previous)       After RunState has changed a DeviceStatus.
///   close_samples()                       Once, at the end of the drain or of the history.
///   add_findings(findings)                Once, at the end of the history.
///
/// The bounds of promises and metrics are restated in the analyzers, not taken from the product's
/// constants, so that no change to the product can loosen them.
class Analyzer {
 public:
  explicit Analyzer(const RunState& state) : state_(state) {}

 protected:
  const RunState& state_;
};

/// For iteration that does not depend on the hash order.
template <typename Map>
std::vector<typename Map::key_type> get_sorted_keys(const Map& map) {
  std::vector<typename Map::key_type> keys;
  keys.reserve(map.size());
  for (const auto& entry : map) {
    keys.push_back(entry.first);
  }
  std::ranges::sort(keys);
  return keys;
}

}  // namespace cedarline::harness::checker
