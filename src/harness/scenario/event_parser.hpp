#pragma once

#include "config/toml_reader.hpp"
#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

/// Reads one `[[event]]` of `scenario`, whose other tables have been read.
ScenarioEvent read_event(const config::Table& table, const Scenario& scenario);

}  // namespace cedarline::harness
