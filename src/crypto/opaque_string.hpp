#pragma once

#include <string>
#include <string_view>

namespace cedarline::crypto {

/// Applies the mapping and normalization rules of RFC 8265's OpaqueString profile: every space
/// (category Zs) becomes U+0020, and the result is NFC. It rejects no character, because imported
/// passwords may hold any. Invalid UTF-8 is returned unchanged.
std::string normalize_opaque_string(std::string_view text);

}  // namespace cedarline::crypto
