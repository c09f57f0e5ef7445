#pragma once

#include <memory>

#include "base/time.hpp"
#include "harness/workload/population.hpp"
#include "overlay/config.hpp"

namespace cedarline::harness {

struct LoadOptions {
  overlay::NetworkConfig network;
  /// How many accounts were imported.
  std::uint32_t account_count = 0;
  /// How many of them this instance uses. The users of different instances are disjoint.
  std::uint32_t user_count = 0;
  std::uint32_t instance_index = 0;
  std::uint32_t instance_count = 1;
  std::uint32_t thread_count = 1;
  /// Of a scenario that uses the directory at the same time. Its users are left out of user_count.
  std::shared_ptr<const Population> concurrent_population;

  /// Of user_count, those that only report these roles, from the enrolment to the end of the run.
  std::uint32_t supernode_count = 0;
  std::uint32_t candidate_count = 0;
  /// The local IP of the supernodes, and the inclusive range of ports that they use first.
  std::uint32_t source_ip = 0;
  std::pair<std::uint16_t, std::uint16_t> supernode_ports;

  double sign_ins_per_second = 0;
  double password_share = 0;
  /// Resumes run in the production client, which retries until it is granted.
  bool uses_real_clients = false;
  double writes_per_second = 0;
  double permits_per_second = 0;
  double list_reads_per_second = 0;
  double session_reads_per_second = 0;
  /// The skew of who writes, whom they add and who is called.
  double zipf_exponent = 0.7;

  /// Users that have not started their first sign-in by then take no part.
  Duration enrolment_duration_max = 24h;
  Duration duration = 10s;
  Duration interval = 1s;
  /// Reads one line from standard input between the enrolment and the measurement.
  bool waits_for_start = false;
  /// Of the sessions.
  double read_back_share = 1;
};

/// Maps a rank to an account. N users on all instances together have the ranks below N.
inline Permutation get_account_order(std::uint32_t account_count) { return {account_count, 0}; }

}  // namespace cedarline::harness
