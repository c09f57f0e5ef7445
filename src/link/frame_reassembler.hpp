// A path may drop large datagrams, and IP fragments, without an ICMP message. Some retransmissions
// of a large frame are therefore sent as two halves.
#pragma once

#include <optional>
#include <vector>

#include "link/messages.hpp"

namespace cedarline::link {

/// Larger frames can be split.
inline constexpr std::size_t half_size_max = (frame_header_size_max + payload_size_max + 1) / 2;

/// Two datagrams are lost more often than one, so the whole frame is tried first, and again between
/// the split attempts. A response is split if its request's attempt was due to be.
constexpr bool is_split_attempt(std::uint8_t attempt) { return attempt >= 3 && attempt % 3 != 2; }

class FrameReassembler {
 public:
  /// Past this many halves that lack their other half, the oldest is dropped.
  static constexpr std::size_t halves_max = 32;

  struct Half {
    LinkId link{};
    /// Differs between transmissions and between handshakes.
    std::uint32_t frame_id = 0;
    bool is_first = false;
    Bytes bytes;
  };

  /// Returns the frame that `half` completes, if any.
  std::optional<Bytes> add_half(Half half) {
    const auto other = std::ranges::find_if(halves_, [&](const Half& held) {
      return held.link == half.link && held.frame_id == half.frame_id &&
             held.is_first != half.is_first;
    });
    if (other == halves_.end()) {
      if (halves_.size() == halves_max) {
        halves_.erase(halves_.begin());
      }
      halves_.push_back(std::move(half));
      return std::nullopt;
    }
    Bytes frame = std::move(half.bytes);
    frame.insert(half.is_first ? frame.end() : frame.begin(), other->bytes.begin(),
                 other->bytes.end());
    halves_.erase(other);
    return frame;
  }

  bool empty() const { return halves_.empty(); }

 private:
  std::vector<Half> halves_;
};

}  // namespace cedarline::link
