// Fixed little-endian layouts, for headers, signed data and hot paths. Other messages are protobuf.
#pragma once

#include <bit>
#include <cstring>
#include <type_traits>

#include "base/address.hpp"
#include "base/bytes.hpp"
#include "base/check.hpp"
#include "base/constants.hpp"

namespace cedarline::wire {

static_assert(std::endian::native == std::endian::little);

/// Integers, enumerations, byte arrays and structures of them without padding. A reader checks the
/// range of an enumeration itself.
template <typename Value>
concept FixedLayout =
    std::has_unique_object_representations_v<Value> && !std::is_pointer_v<Value> &&
    !std::is_same_v<Value, bool> && !requires { Value::extent; } && !requires { Value::npos; };

inline constexpr std::size_t address_size = 6;

/// Builds at most one datagram on the stack. Exceeding its size is a broken invariant.
class Writer {
 public:
  template <typename... Values>
  Writer& write(const Values&... values) {
    (write_value(values), ...);
    return *this;
  }

  Writer& write_bytes(ByteView bytes) {
    if (!bytes.empty()) {
      std::memcpy(extend(bytes.size()).data(), bytes.data(), bytes.size());
    }
    return *this;
  }

  /// Appends `size` bytes for the caller to fill.
  MutableByteView extend(std::size_t size) {
    CEDARLINE_CHECK(size <= get_free_size());
    size_ += size;
    return {buffer_.data() + size_ - size, size};
  }

  /// Appends zeros until the size is at least `size`.
  Writer& pad_to(std::size_t size) {
    if (size > size_) {
      const MutableByteView padding = extend(size - size_);
      std::memset(padding.data(), 0, padding.size());
    }
    return *this;
  }

  ByteView get_view() const { return {buffer_.data(), size_}; }
  std::size_t size() const { return size_; }
  std::size_t get_free_size() const { return buffer_.size() - size_; }

 private:
  template <FixedLayout Value>
  void write_value(const Value& value) {
    std::memcpy(extend(sizeof(value)).data(), &value, sizeof(value));
  }
  void write_value(const Address& address) { write(address.ip, address.port); }

  ByteArray<datagram_size_max> buffer_;
  std::size_t size_ = 0;
};

/// Reading past the end yields zeros and clears is_valid(), so a parser checks once, at its end.
class Reader {
 public:
  explicit Reader(ByteView bytes) : remaining_(bytes) {}

  template <FixedLayout Value>
  Value read() {
    Value value{};
    if (const ByteView bytes = read_bytes(sizeof(value)); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof(value));
    }
    return value;
  }

  Address read_address() { return Address{read<std::uint32_t>(), read<std::uint16_t>()}; }

  ByteView read_bytes(std::size_t size) {
    if (size > remaining_.size()) {
      is_valid_ = false;
      remaining_ = {};
      return {};
    }
    const ByteView bytes = remaining_.first(size);
    remaining_ = remaining_.subspan(size);
    return bytes;
  }

  ByteView read_remaining() { return read_bytes(remaining_.size()); }
  std::size_t get_remaining_size() const { return remaining_.size(); }
  bool is_valid() const { return is_valid_; }
  bool is_complete() const { return is_valid_ && remaining_.empty(); }

 private:
  ByteView remaining_;
  bool is_valid_ = true;
};

}  // namespace cedarline::wire
