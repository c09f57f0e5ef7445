// The strict reader of every TOML file that people edit. Each failure is an InputError of the form
// "FILE:LINE: dotted.key: cause".
//
//   auto document = Document::load_file(path);
//   const Table link = document.get_root().get_table("link");
//   link.read_number("loss", loss, 0, 1);  // An absent key keeps the variable's value.
//   document.reject_unknown_keys();        // Fails on the first key that was not looked up.
#pragma once

#include <concepts>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/enum_names.hpp"
#include "base/result.hpp"
#include "config/named_address.hpp"
#include "config/range.hpp"

namespace cedarline::config {

inline constexpr std::size_t file_size_max = std::size_t{1} << 20;

struct Cursor;
class Table;

/// One value of a document. Bounds are inclusive.
class Value {
 public:
  explicit Value(std::shared_ptr<const Cursor> cursor) : cursor_(std::move(cursor)) {}

  bool is_array() const;
  bool is_string() const;

  bool to_bool() const;
  /// Accepts a whole number in floating-point notation too, such as 2e4.
  std::int64_t to_integer(std::int64_t min, std::int64_t max) const;
  /// Accepts an integer too.
  double to_number(double min, double max) const;
  /// Without the surrounding white space.
  std::string to_text() const;
  std::string to_verbatim_text() const;
  Duration to_duration(Duration min, Duration max) const;
  /// `[low, high]`, or one value for both.
  template <typename Scalar>
  Range<Scalar> to_range(Scalar min, Scalar max) const;
  /// "host:port", where the host is an IPv4 address or a name, which is resolved now.
  Address to_address() const;
  /// The same without resolving.
  NamedAddress to_named_address() const;
  /// A relative path is relative to the directory of the file.
  std::filesystem::path to_path() const;
  std::vector<Value> to_array(std::size_t size_min, std::size_t size_max) const;
  Table to_table() const;
  /// Returns the index of the value in `names`, ignoring letter case.
  std::size_t to_choice(std::span<const std::string_view> names) const;

  template <typename Enum>
  Enum to_enum() const {
    return static_cast<Enum>(to_choice(enum_names<Enum>));
  }

  /// A string of 2 * Size hexadecimal digits. An error never quotes it.
  template <std::size_t Size = 32>
  ByteArray<Size> to_key() const {
    ByteArray<Size> key{};
    decode_hex(key);
    return key;
  }

  /// The same for one or more bytes.
  Bytes to_bytes() const {
    Bytes bytes(std::max<std::size_t>(1, to_text().size() / 2));
    decode_hex(bytes);
    return bytes;
  }

  [[noreturn]] void throw_error(std::string_view cause) const;

 private:
  void decode_hex(MutableByteView output) const;

  std::shared_ptr<const Cursor> cursor_;
};

/// Looking up a key marks it as known.
class Table {
 public:
  explicit Table(std::shared_ptr<const Cursor> cursor) : cursor_(std::move(cursor)) {}

  std::optional<Value> find_value(std::string_view key) const;
  /// An absent key is an error.
  Value get_value(std::string_view key) const;
  /// An absent table is empty.
  Table get_table(std::string_view key) const;
  /// The elements of `[[key]]`; none if it is absent.
  std::vector<Table> get_tables(std::string_view key, std::size_t count_max) const;
  /// In the order of the file. It marks none as known.
  std::vector<std::string> list_keys() const;

  /// Each leaves `output` unchanged if the key is absent.
  void read_bool(std::string_view key, bool& output) const;
  void read_text(std::string_view key, std::string& output) const;
  void read_number(std::string_view key, double& output, double min, double max) const;
  void read_duration(std::string_view key, Duration& output, Duration min, Duration max) const;
  template <std::integral Integer>
  void read_integer(std::string_view key, Integer& output, std::int64_t min,
                    std::int64_t max) const {
    if (const auto value = find_value(key)) {
      output = static_cast<Integer>(value->to_integer(min, max));
    }
  }
  template <typename Scalar>
  void read_range(std::string_view key, Range<Scalar>& output, std::type_identity_t<Scalar> min,
                  std::type_identity_t<Scalar> max) const {
    if (const auto value = find_value(key)) {
      output = value->to_range(min, max);
    }
  }

  [[noreturn]] void throw_error(std::string_view cause) const;

 private:
  std::shared_ptr<const Cursor> cursor_;
};

class Document {
 public:
  struct State;

  /// In a file with `secrets`, a secret may stand in the place of a key by mistake. An error then
  /// shows an unknown key only if it has the form of a setting's name, and always its line.
  enum class Contents : std::uint8_t { settings, secrets };

  static Document load_file(const std::filesystem::path& path,
                            Contents contents = Contents::settings);
  /// `path` names the text in errors.
  static Document parse_text(std::string_view text, const std::filesystem::path& path,
                             Contents contents = Contents::settings);

  /// Applies a `--set` argument, "dotted.key=value", before any reading. A number in the key
  /// indexes an array, or appends if it is the array's size. A value that is not TOML is a string.
  void apply_override(std::string_view assignment);

  /// From now on, a range in place of one integer, number or duration gives a uniform draw, which
  /// depends only on `seed` and the key.
  void enable_range_draws(std::uint64_t seed);

  Table get_root() const;
  void reject_unknown_keys() const;

  /// The document as TOML, with its overrides, and with each drawn value in place of its range.
  std::string format_text() const;

 private:
  std::shared_ptr<State> state_;
};

}  // namespace cedarline::config
