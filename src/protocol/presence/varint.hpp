// Integers in protobuf's variable-length encoding.
#pragma once

#include <google/protobuf/io/coded_stream.h>

#include "wire/codec.hpp"

namespace cedarline::presence {

inline void write_varint(wire::Writer& writer, std::uint64_t value) {
  using google::protobuf::io::CodedOutputStream;
  CodedOutputStream::WriteVarint64ToArray(
      value, writer.extend(CodedOutputStream::VarintSize64(value)).data());
}

/// A malformed integer invalidates `reader`.
inline std::uint64_t read_varint(wire::Reader& reader) {
  const ByteView bytes = wire::Reader(reader).read_remaining();
  google::protobuf::io::CodedInputStream input(bytes.data(), static_cast<int>(bytes.size()));
  std::uint64_t value = 0;
  const bool is_valid = input.ReadVarint64(&value);
  reader.read_bytes(is_valid ? input.CurrentPosition() : bytes.size() + 1);
  return value;
}

}  // namespace cedarline::presence
