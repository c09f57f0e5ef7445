#include <algorithm>

#include "base/check.hpp"
#include "runtime/frame_decoder.hpp"

/// The decoded datagrams, framed again, are a prefix of the stream.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  runtime::FrameDecoder decoder;
  Bytes reframed;
  for (ByteView rest(data, size); !rest.empty();) {
    const ByteView chunk = rest.first(std::min<std::size_t>(rest.size(), rest.back() + 1));
    if (!decoder.decode_chunk(
            chunk, [&](ByteView datagram) { runtime::append_frame(reframed, datagram); })) {
      break;
    }
    rest = rest.subspan(chunk.size());
  }
  CEDARLINE_CHECK(reframed.size() <= size && std::equal(reframed.begin(), reframed.end(), data));
  return 0;
}
