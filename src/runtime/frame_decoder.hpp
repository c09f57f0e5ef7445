// TCP framing: each datagram follows its size, as two bytes in big-endian order.
#pragma once

#include "base/bytes.hpp"
#include "base/constants.hpp"

namespace cedarline::runtime {

inline constexpr std::size_t frame_header_size = 2;

inline void append_frame(Bytes& stream, ByteView datagram) {
  stream.push_back(static_cast<std::uint8_t>(datagram.size() >> 8));
  stream.push_back(static_cast<std::uint8_t>(datagram.size()));
  stream.insert(stream.end(), datagram.begin(), datagram.end());
}

/// Splits a byte stream into datagrams. It buffers less than one frame.
class FrameDecoder {
 public:
  /// Calls `consumer(ByteView)` for each datagram that `chunk` completes. Returns false, and must
  /// not be called again, if a frame exceeds datagram_size_max.
  template <typename Consumer>
  bool decode_chunk(ByteView chunk, Consumer&& consumer) {
    Bytes joined;
    if (!partial_frame_.empty()) {
      joined.swap(partial_frame_);
      joined.insert(joined.end(), chunk.begin(), chunk.end());
      chunk = joined;
    }
    while (chunk.size() >= frame_header_size) {
      const std::size_t size = (std::size_t{chunk[0]} << 8) | chunk[1];
      if (size > datagram_size_max) {
        return false;
      }
      if (chunk.size() < frame_header_size + size) {
        break;
      }
      consumer(chunk.subspan(frame_header_size, size));
      chunk = chunk.subspan(frame_header_size + size);
    }
    partial_frame_.assign(chunk.begin(), chunk.end());
    return true;
  }

 private:
  Bytes partial_frame_;
};

}  // namespace cedarline::runtime
