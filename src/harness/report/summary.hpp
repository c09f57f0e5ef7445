#pragma once

#include <string>

#include "harness/checker/model/findings.hpp"

namespace cedarline::harness {

/// The report as lines of text for a terminal. The last line is the verdict.
std::string format_summary(const Scenario& scenario, const Findings& findings);

}  // namespace cedarline::harness
