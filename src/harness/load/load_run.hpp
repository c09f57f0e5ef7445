#pragma once

#include <iosfwd>

#include "harness/load/load_options.hpp"

namespace cedarline::harness {

/// Enrols the users, offers the load and reads back what was acknowledged, with one JSON object per
/// line of `output`. Returns whether every answer was correct. Throws InputError for bad options.
bool run_directory_load(const LoadOptions& options, std::ostream& output);

}  // namespace cedarline::harness
