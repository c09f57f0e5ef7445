#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "harness/scenario/scenario.hpp"

namespace cedarline::harness {

/// Each of `overrides` is the argument of one `--set`, such as `event.0.window=60s`; `--seed N` is
/// `seed=N`. Throws InputError with a message that names `source_name`, the line and the key.
Scenario parse_scenario(std::string_view text, const std::string& source_name,
                        const std::vector<std::string>& overrides = {});

Scenario load_scenario(const std::filesystem::path& path,
                       const std::vector<std::string>& overrides = {});

}  // namespace cedarline::harness
