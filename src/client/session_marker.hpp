#pragma once

#include <filesystem>

#include "cedarline/types.hpp"

namespace cedarline::client {

/// For a program that signs in by itself, and so must not forget a takeover. The peer erases a
/// replaced session before the program hears of it, and a crash in between would look like a first
/// start. So a file in the state directory marks each session until its end has been handled.
class SessionMarker {
 public:
  SessionMarker(const std::filesystem::path& state_directory, std::string user)
      : path_(state_directory / "held-session"), user_(std::move(user)) {}

  /// Without a session, this means that a takeover may have ended the last one.
  bool is_set() const;
  /// Takes each event of the Client. Throws std::system_error.
  void handle_event(const Event& event) const;
  /// Call it once the takeover is recorded or reported.
  void acknowledge_takeover() const;

 private:
  std::filesystem::path path_;
  std::string user_;
};

}  // namespace cedarline::client
