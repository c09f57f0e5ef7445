#pragma once

#include "base/bytes.hpp"
#include "cedarline/types.hpp"

namespace cedarline::audio {

/// What the protocol tells the built-in voice, which serves one call at a time. Each function is
/// thread-safe, waits for no codec or device, and ignores any call but the one started last.
class Voice {
 public:
  virtual ~Voice() = default;

  virtual void start_call(CallId call_id) = 0;
  virtual void stop_call(CallId call_id) = 0;
  virtual void set_frame_size_max(CallId call_id, std::size_t size) = 0;
  virtual void receive_frame(CallId call_id, std::uint32_t sequence, Bytes frame) = 0;
};

}  // namespace cedarline::audio
