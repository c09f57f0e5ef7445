// ALSA devices, such as "default" or "plughw:1". Each function throws std::runtime_error.
#pragma once

#include <memory>
#include <string>

#include "audio/pcm.hpp"

namespace cedarline::audio {

std::unique_ptr<Source> open_capture_device(const std::string& name);
std::unique_ptr<Sink> open_playback_device(const std::string& name);

}  // namespace cedarline::audio
