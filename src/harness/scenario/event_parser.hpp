#pragma once

#include "config/toml_reader.hpp"
#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

/// Reads one duration, or an array of two in ascending order, within [min, max].
DurationRange read_duration_range(const config::Value& value, Duration min, Duration max);

/// Reads one `[[event]]` of `scenario`, whose other tables have been read.
ScenarioEvent read_event(const config::Table& table, const Scenario& scenario);

}  // namespace cedarline::harness
