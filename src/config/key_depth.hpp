#pragma once

#include <string>
#include <string_view>

namespace cedarline::config {

/// toml++ recurses once for each part of a dotted key and sets no limit of its own. Throws
/// InputError if the keys that lead to one value of `text` have too many dots.
void check_key_depth(std::string_view text, const std::string& source_name);

}  // namespace cedarline::config
