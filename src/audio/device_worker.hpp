#pragma once

#include <functional>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "audio/pcm.hpp"

namespace cedarline::audio {

/// Uses one direction of a sound device on its own thread, because ALSA's plugins can block without
/// a timeout. It opens the device again after each failure. No function waits for the device.
class DeviceWorker {
 public:
  /// Plays the frame, or fills it with captured samples. Its destruction closes the device.
  using Transfer = std::function<void(PcmFrame& frame)>;
  /// It and its result throw std::runtime_error. Both may run after the worker's destruction.
  using Opener = std::function<Transfer()>;

  static constexpr Duration reopen_interval = 500ms;
  /// An operation of the device that takes longer causes a warning.
  static constexpr Duration operation_timeout = 1s;

  /// `description` names the device in warnings.
  DeviceWorker(std::string description, Opener open_device);
  DeviceWorker(const DeviceWorker&) = delete;
  DeviceWorker& operator=(const DeviceWorker&) = delete;
  /// Detaches the thread if the device blocks it for operation_timeout.
  ~DeviceWorker();

  /// Queues the transfer of `frame`, which opens the device if it is closed. Returns the frame of
  /// the oldest finished transfer, or silence.
  PcmFrame exchange_frame(const PcmFrame& frame);
  void close_device();
  /// Returns one message for each change between a working and a failed device.
  std::vector<std::string> take_warnings();

 private:
  class State;

  std::shared_ptr<State> state_;
  std::thread thread_;
};

}  // namespace cedarline::audio
