#pragma once

#include "base/time.hpp"
#include "overlay/config.hpp"

namespace cedarline::harness {

struct LoadOptions {
  overlay::NetworkConfig network;
  /// How many accounts were imported.
  std::uint32_t account_count = 0;
  /// The accounts before this one do not sign in, so a scenario can use them at the same time.
  std::uint32_t first_account = 0;
  /// How many of the others this instance uses. The users of different instances are disjoint.
  std::uint32_t user_count = 0;
  std::uint32_t instance_index = 0;
  std::uint32_t instance_count = 1;
  std::uint32_t thread_count = 1;

  double sign_ins_per_second = 0;
  double password_share = 0;
  double writes_per_second = 0;
  double permits_per_second = 0;
  double list_reads_per_second = 0;
  /// The skew of who writes, whom they add and who is called.
  double zipf_exponent = 0.7;

  Duration duration = 10s;
  Duration interval = 1s;
  /// Reads one line from standard input between the enrolment and the measurement.
  bool waits_for_start = false;
};

}  // namespace cedarline::harness
