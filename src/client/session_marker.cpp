#include "client/session_marker.hpp"

#include "runtime/files.hpp"

namespace cedarline::client {

bool SessionMarker::is_set() const try {
  return runtime::read_file(path_) == user_;
} catch (const std::system_error&) {
  return true;
}

void SessionMarker::handle_event(const Event& event) const {
  if (event.user != user_) {
    return;
  }
  if (event.kind == EventKind::signed_in && !is_set()) {
    runtime::write_file_atomically(path_, user_);
  } else if (event.kind == EventKind::sign_in_refused &&
             (event.error.code == ErrorCode::not_signed_in ||
              event.error.code == ErrorCode::stale_state)) {
    std::filesystem::remove(path_);
  }
}

void SessionMarker::acknowledge_takeover() const {
  // If the file stays, the next start reports the takeover again, which displaces nobody.
  std::error_code error;
  std::filesystem::remove(path_, error);
}

}  // namespace cedarline::client
