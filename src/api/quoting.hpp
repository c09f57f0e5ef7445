#pragma once

#include <string>
#include <string_view>

namespace cedarline::api {

/// Returns `text` quoted, with its control characters escaped, the bidirectional ones included.
std::string quote_text(std::string_view text);
/// The same for the start of `text`, for an error message.
std::string quote_excerpt(std::string_view text);

}  // namespace cedarline::api
