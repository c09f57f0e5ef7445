#pragma once

#include <filesystem>
#include <memory>

#include "audio/pcm.hpp"

namespace cedarline::audio {

/// Streams a file of any sample rate and channel count, then silence. Throws InputError.
std::unique_ptr<Source> open_wav_source(const std::filesystem::path& path);

/// Replaces `path` with a file that is valid after every frame. Throws InputError.
std::unique_ptr<Sink> open_wav_sink(const std::filesystem::path& path);

}  // namespace cedarline::audio
