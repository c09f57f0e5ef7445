#include <fuzzer/FuzzedDataProvider.h>

#include "sip/sdp.hpp"
#include "sip/transcoders.hpp"

/// A phone chooses every session description and RTP packet.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace cedarline;
  FuzzedDataProvider input(data, size);
  constexpr std::array codecs{sip::Codec::opus, sip::Codec::pcmu, sip::Codec::pcma};
  sip::SdpNegotiator negotiator({1, 2}, codecs, 3);
  sip::InboundTranscoder transcoder({input.PickValueInArray(codecs), 0});
  for (TimePoint now; input.remaining_bytes() > 0; now += 20ms) {
    const std::string text = input.ConsumeRandomLengthString();
    negotiator.answer_offer(text, false);
    negotiator.create_offer(text.size() % 2 == 0);
    negotiator.apply_answer(text);
    if (const auto packet = sip::parse_rtp_packet(as_byte_view(text))) {
      transcoder.add_packet(now, *packet);
    }
    transcoder.produce_frame();
  }
  return 0;
}
