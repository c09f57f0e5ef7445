#pragma once

#include "harness/scenario/parser.hpp"
#include "harness/workload/workload.hpp"

namespace cedarline::harness {

inline constexpr Address test_replica_address{0x7f00'0001, 7000};

/// Returns a workload of 2,000 clients for 10 minutes, without churn, flaky peers or second devices
/// unless `overrides` turns them on. `events` holds `[[event]]` tables.
inline Workload make_test_workload(const std::string& events = "",
                                   const std::vector<std::string>& overrides = {}) {
  const std::string text = R"(
    duration = "10m"
    [population]
    accounts = 10000
    online = 2000
    mean_session = "0s"
    flaky_eligible_fraction = 0.0
    [traffic]
    second_device_logins_per_user_hour = 0.0
  )";
  const Scenario scenario = parse_scenario(text + events, "test", overrides);
  const crypto::PublicKey key = crypto::get_sodium_suite().derive_exchange_keys({1}).public_key;
  return {scenario,
          get_default_options(scenario),
          {.replicas = {test_replica_address},
           .directory_key = key,
           .password_cost = cheap_password_cost},
          TimePoint(1h)};
}

}  // namespace cedarline::harness
