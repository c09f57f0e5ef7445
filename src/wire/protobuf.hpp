// Conversions between protobuf messages and the project's byte and address types.
#pragma once

#include <optional>

#include <google/protobuf/message_lite.h>

#include "wire/codec.hpp"

namespace cedarline::wire {

inline void write_message(Writer& writer, const google::protobuf::MessageLite& message) {
  message.SerializeWithCachedSizesToArray(writer.extend(message.ByteSizeLong()).data());
}

inline Bytes serialize_message(const google::protobuf::MessageLite& message) {
  Bytes bytes(message.ByteSizeLong());
  message.SerializeWithCachedSizesToArray(bytes.data());
  return bytes;
}

template <typename Message>
std::optional<Message> parse_message(ByteView bytes) {
  std::optional<Message> message(std::in_place);
  if (!message->ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    message.reset();
  }
  return message;
}

/// The inverse of Address::to_integer, which is how a protobuf field holds an address.
constexpr Address to_address(std::uint64_t field) {
  return {static_cast<std::uint32_t>(field >> 16), static_cast<std::uint16_t>(field)};
}

/// Reads a `bytes` field that must have exactly the size of Value.
template <FixedLayout Value>
std::optional<Value> parse_fixed_field(std::string_view field) {
  Reader reader(as_byte_view(field));
  const auto value = reader.read<Value>();
  return reader.is_complete() ? std::optional(value) : std::nullopt;
}

}  // namespace cedarline::wire
