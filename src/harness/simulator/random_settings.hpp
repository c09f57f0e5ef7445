#pragma once

#include <toml++/toml.h>

#include "base/random.hpp"

namespace cedarline::harness {

/// Each order of magnitude between `low` and `high` is equally likely.
double draw_log_uniform(Random& random, double low, double high);

std::string format_milliseconds(Duration duration);

/// Replaces the tables population, nat, link, supernode, directory and traffic of `scenario` by
/// random ones. The eligible peers always have the slots and the uplink for the drawn load.
/// A storm has at least 3,000 clients, longer contact lists and more password changes.
void draw_settings(Random& random, toml::table& scenario, bool is_storm);

}  // namespace cedarline::harness
