#pragma once

#include "base/time.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::runtime {

/// SIGINT and SIGTERM, for a program that blocks instead of running an EventLoop. The first signal
/// is recorded; a repeated one kills the process. A process has one instance at a time.
class TerminationSignal {
 public:
  TerminationSignal();
  ~TerminationSignal();

  /// Returns true as soon as a signal has been received, or false after `timeout`.
  bool wait_for(Duration timeout) const;
  bool is_received() const { return wait_for(Duration{}); }

  /// Has the effect of a first signal, which bounds every wait for the reader of the output.
  void request_termination() const;

  /// Returns true once `descriptor` is readable, or false if it is not and a signal was received.
  bool wait_until_readable(int descriptor) const;

 private:
  Descriptor event_descriptor_;
};

/// Returns true once `descriptor` is writable, or false if it is not and the process's
/// TerminationSignal has received a signal.
bool wait_until_writable_or_terminated(int descriptor);
bool wait_until_writable(int descriptor, Duration timeout);

}  // namespace cedarline::runtime
