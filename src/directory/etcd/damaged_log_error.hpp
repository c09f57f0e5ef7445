#pragma once

#include <stdexcept>

namespace cedarline::directory::etcd {

/// A member's files are unreadable, fail a checksum or contradict each other.
class DamagedLogError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

inline void check_log(bool is_intact, const char* damage_description) {
  if (!is_intact) {
    throw DamagedLogError(damage_description);
  }
}

}  // namespace cedarline::directory::etcd
