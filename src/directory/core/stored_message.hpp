// Values of the KeyValueStore that are one protobuf message without maps, or one number.
#pragma once

#include "directory/core/store_format.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {

inline void put_message(KeyValueStore& store, const StoreKey& key,
                        const google::protobuf::MessageLite& message) {
  Bytes value{format_version};
  append_elements(value, wire::serialize_message(message));
  store.put_value(key, value);
}

template <typename Message>
std::optional<Message> find_message(KeyValueStore& store, const StoreKey& key,
                                    std::string_view description) {
  const auto value = store.get_value(key);
  if (!value) {
    return std::nullopt;
  }
  auto message =
      wire::parse_message<Message>(open_versioned_value(*value, description).read_remaining());
  check_stored_value(message.has_value(), description);
  return message;
}

inline void put_number(KeyValueStore& store, const StoreKey& key, std::uint64_t number) {
  wire::Writer value;
  store.put_value(key, value.write(format_version, number).get_view());
}

inline std::uint64_t decode_number(ByteView value, std::string_view description) {
  wire::Reader reader = open_versioned_value(value, description);
  const auto number = reader.read<std::uint64_t>();
  check_stored_value(reader.is_complete(), description);
  return number;
}

}  // namespace cedarline::directory
