#pragma once

#include "cedarline/client.hpp"

namespace cedarline::client {

/// Parses the options of cedarline_create_client. Throws InputError, which quotes no value.
ClientOptions parse_json_options(std::string_view text);

}  // namespace cedarline::client
