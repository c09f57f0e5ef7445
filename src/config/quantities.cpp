// The members of Value that read integers, numbers, durations and ranges of them.
#include <algorithm>
#include <cmath>

#include <fmt/format.h>

#include "base/random.hpp"
#include "config/cursor.hpp"
#include "config/values.hpp"

namespace cedarline::config {
namespace {

/// Above it, a double cannot represent every integer.
constexpr double exact_integer_max = 0x1p53;

std::int64_t read_scalar(const Cursor& cursor, std::int64_t min, std::int64_t max) {
  const auto* number = cursor.node->as_floating_point();
  const bool is_whole_number = number != nullptr && std::abs(**number) <= exact_integer_max &&
                               **number == std::trunc(**number);
  const std::int64_t value = is_whole_number ? static_cast<std::int64_t>(**number)
                                             : *cursor.get_typed_node<std::int64_t>("an integer");
  if (value < min || value > max) {
    cursor.throw_error(fmt::format("expected an integer from {} to {}, found {}", min, max, value));
  }
  return value;
}

double read_scalar(const Cursor& cursor, double min, double max) {
  const auto* integer = cursor.node->as_integer();
  const double value = integer != nullptr ? static_cast<double>(**integer)
                                          : *cursor.get_typed_node<double>("a number");
  if (std::isnan(value) || value < min || value > max) {
    cursor.throw_error(fmt::format("expected a number from {} to {}, found {}", min, max, value));
  }
  return value;
}

Duration read_scalar(const Cursor& cursor, Duration min, Duration max) {
  constexpr std::string_view expected = R"(a duration such as "40ms", "90s", "20m" or "4h")";
  const std::string& text = *cursor.get_typed_node<std::string>(expected);
  const std::optional<Duration> value = parse_duration(text);
  if (!value) {
    cursor.throw_error(fmt::format("expected {}, found {:?}", expected, text));
  }
  if (*value < min || *value > max) {
    cursor.throw_error(fmt::format("expected a duration from {} to {}, found {:?}",
                                   format_duration(min), format_duration(max), text));
  }
  return *value;
}

template <typename Scalar>
Range<Scalar> read_range(const Cursor& cursor, Scalar min, Scalar max) {
  const toml::array* bounds = cursor.node->as_array();
  if (bounds == nullptr) {
    const Scalar value = read_scalar(cursor, min, max);
    return {value, value};
  }
  if (bounds->size() != 2) {
    cursor.throw_error(fmt::format("expected a range of 2 elements, found {}", bounds->size()));
  }
  const Scalar low = read_scalar(*cursor.make_child("0", bounds->front()), min, max);
  const Scalar high = read_scalar(*cursor.make_child("1", bounds->back()), min, max);
  if (low > high) {
    cursor.throw_error("the range's first element exceeds its second");
  }
  return {low, high};
}

template <typename Scalar>
Scalar read_or_draw_scalar(const Cursor& cursor, Scalar min, Scalar max) {
  Document::State& document = *cursor.document;
  if (!cursor.node->is_array() || !document.range_seed) {
    return read_scalar(cursor, min, max);
  }
  std::uint64_t seed = *document.range_seed;
  for (const unsigned char character : cursor.dotted_key) {
    seed = hash_integers(seed, character);
  }
  SeededRandom random(seed);
  const Scalar value = draw_in_range(random, read_range(cursor, min, max));
  std::string text;
  if constexpr (std::same_as<Scalar, Duration>) {
    text = quote_string(format_duration(value));
  } else {
    text = fmt::to_string(value);
  }
  document.drawn_assignments.push_back(cursor.dotted_key + '=' + text);
  return value;
}

}  // namespace

std::int64_t Value::to_integer(std::int64_t min, std::int64_t max) const {
  return read_or_draw_scalar(*cursor_, min, max);
}

double Value::to_number(double min, double max) const {
  return read_or_draw_scalar(*cursor_, min, max);
}

Duration Value::to_duration(Duration min, Duration max) const {
  return read_or_draw_scalar(*cursor_, min, max);
}

template <typename Scalar>
Range<Scalar> Value::to_range(Scalar min, Scalar max) const {
  return read_range(*cursor_, min, max);
}

template Range<std::int64_t> Value::to_range(std::int64_t, std::int64_t) const;
template Range<double> Value::to_range(double, double) const;
template Range<Duration> Value::to_range(Duration, Duration) const;

}  // namespace cedarline::config
