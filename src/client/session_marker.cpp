#include "client/session_marker.hpp"

#include "runtime/files.hpp"

namespace cedarline::client {

bool SessionMarker::has_unhandled_takeover() const {
  std::error_code error;
  return std::filesystem::exists(get_path(), error) &&
         !std::filesystem::exists(state_directory_ / "session", error) && !error;
}

void SessionMarker::handle_event(const Event& event) const {
  if (event.kind == EventKind::signed_in && !std::filesystem::exists(get_path())) {
    runtime::write_file_atomically(get_path(), "");
  } else if (event.kind == EventKind::sign_in_refused &&
             (event.error.code == ErrorCode::not_signed_in ||
              event.error.code == ErrorCode::stale_state)) {
    std::filesystem::remove(get_path());
  }
}

void SessionMarker::acknowledge_takeover() const {
  // If the file stays, the next start reports the takeover again, which displaces nobody.
  std::error_code error;
  std::filesystem::remove(get_path(), error);
}

}  // namespace cedarline::client
