#pragma once

#include <stdexcept>

namespace cedarline::directory {

/// The store's files are damaged, or its values contradict each other. A replica then replaces the
/// store. Any other failure, such as a full disk, is a std::runtime_error.
class CorruptStoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The store is intact, but has another state digest than the log certifies.
class UncertifiedStoreError : public CorruptStoreError {
 public:
  using CorruptStoreError::CorruptStoreError;
};

}  // namespace cedarline::directory
