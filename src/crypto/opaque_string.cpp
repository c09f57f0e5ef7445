#include "crypto/opaque_string.hpp"

#include <cstdlib>
#include <memory>

#include <utf8proc.h>

#include "base/bytes.hpp"
#include "base/check.hpp"

namespace cedarline::crypto {
namespace {

utf8proc_int32_t map_space(utf8proc_int32_t code_point, void* /*data*/) {
  return utf8proc_category(code_point) == UTF8PROC_CATEGORY_ZS ? ' ' : code_point;
}

}  // namespace

std::string normalize_opaque_string(std::string_view text) {
  utf8proc_uint8_t* output = nullptr;
  const utf8proc_ssize_t size = utf8proc_map_custom(
      as_byte_view(text).data(), std::ssize(text), &output,
      static_cast<utf8proc_option_t>(UTF8PROC_STABLE | UTF8PROC_COMPOSE), map_space, nullptr);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(output, std::free);
  CEDARLINE_CHECK(size >= 0 || size == UTF8PROC_ERROR_INVALIDUTF8);
  return std::string(size < 0 ? text : as_string_view({output, static_cast<std::size_t>(size)}));
}

}  // namespace cedarline::crypto
