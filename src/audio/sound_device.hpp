// ALSA devices, such as "default" or "plughw:1".
#pragma once

#include <memory>
#include <string>

#include "audio/device_worker.hpp"

namespace cedarline::audio {

/// Each throws std::runtime_error, and blocks for as long as the device's server does.
std::unique_ptr<Source> open_capture_device(const std::string& name);
std::unique_ptr<Sink> open_playback_device(const std::string& name);

std::unique_ptr<DeviceWorker> create_capture_worker(const std::string& name);
std::unique_ptr<DeviceWorker> create_playback_worker(const std::string& name);

}  // namespace cedarline::audio
