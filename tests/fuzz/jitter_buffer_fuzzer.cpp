#include <fuzzer/FuzzedDataProvider.h>

#include "audio/codec.hpp"
#include "audio/jitter_buffer.hpp"

/// The other party of a call chooses every sequence number and frame.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  cedarline::audio::JitterBuffer buffer;
  cedarline::audio::Decoder decoder;
  while (input.remaining_bytes() > 0) {
    if (input.ConsumeBool()) {
      const auto sequence = input.ConsumeIntegral<std::uint32_t>();
      buffer.insert_frame(sequence,
                          input.ConsumeBytes<std::uint8_t>(input.ConsumeIntegral<std::uint8_t>()));
    } else {
      decoder.decode_frame(buffer.pop_frame());
    }
  }
  return 0;
}
