#pragma once

#include <stdexcept>
#include <string>
#include <utility>

#include <tl/expected.hpp>

#include "base/time.hpp"
#include "cedarline/types.hpp"

namespace cedarline {

template <typename Value = void>
using Result = tl::expected<Value, Error>;

inline tl::unexpected<Error> make_error(ErrorCode code, std::string message,
                                        Duration retry_after = {}) {
  return tl::unexpected<Error>(Error{code, std::move(message), to_milliseconds(retry_after)});
}

/// A bad file or argument. The command line prints the message and exits with status 2.
class InputError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace cedarline
