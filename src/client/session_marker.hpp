#pragma once

#include <filesystem>

#include "cedarline/types.hpp"

namespace cedarline::client {

/// For a program that signs in by itself, and so must not forget a takeover. The peer erases a
/// replaced session before the program hears of it, and a crash in between would look like a first
/// start. So a file in the state directory marks each session until its end has been handled.
class SessionMarker {
 public:
  explicit SessionMarker(std::filesystem::path state_directory)
      : state_directory_(std::move(state_directory)) {}

  /// Call it before the Client is constructed.
  bool has_unhandled_takeover() const;
  /// Takes each event of the Client. Throws std::system_error.
  void handle_event(const Event& event) const;
  /// Call it once the takeover is recorded or reported.
  void acknowledge_takeover() const;

 private:
  std::filesystem::path get_path() const { return state_directory_ / "held-session"; }

  std::filesystem::path state_directory_;
};

}  // namespace cedarline::client
