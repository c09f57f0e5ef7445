#pragma once

#include <cstdint>

namespace cedarline::directory {

/// An operator-run supernode without clients asks for a dial-back with this nonce, which needs no
/// secrecy. It gets one over TCP and one over UDP, because its router may forward only either.
inline constexpr std::uint64_t operator_dial_back_nonce = 1;

}  // namespace cedarline::directory
