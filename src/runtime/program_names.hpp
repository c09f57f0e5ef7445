// The programs are built and installed in one directory.
#pragma once

#include <string_view>

namespace cedarline::runtime {

inline constexpr std::string_view client_program = "cedarline";
/// The next three are also the names of their packages.
inline constexpr std::string_view directory_program = "cedarline-directory";
inline constexpr std::string_view harness_program = "cedarline-harness";
inline constexpr std::string_view sip_gateway_program = "cedarline-sip-gateway";

}  // namespace cedarline::runtime
