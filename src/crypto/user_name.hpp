#pragma once

#include <string>
#include <string_view>

#include "base/ids.hpp"
#include "base/result.hpp"

namespace cedarline::crypto {

/// Trims white space and folds case. A name has 1 to user_name_size_max characters of a-z, 0-9,
/// '.', '_' and '-'.
Result<std::string> normalize_user_name(std::string_view name);

/// The first eight bytes of the name's BLAKE2b hash. The directory refuses a second name with the
/// same id.
UserId derive_user_id(std::string_view normalized_name);

}  // namespace cedarline::crypto
