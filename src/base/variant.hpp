#pragma once

#include <array>
#include <cstddef>
#include <utility>
#include <variant>

namespace cedarline {

/// Returns a Variant that holds the default value of its alternative number `index`.
template <typename Variant>
Variant make_variant(std::size_t index) {
  static constexpr auto alternatives = []<std::size_t... Index>(std::index_sequence<Index...>) {
    return std::array{Variant(std::in_place_index<Index>)...};
  }(std::make_index_sequence<std::variant_size_v<Variant>>());
  return alternatives.at(index);
}

}  // namespace cedarline
