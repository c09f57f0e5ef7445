#pragma once

#include <stdexcept>

namespace cedarline::directory {

/// The store's files are damaged, or its values contradict each other. A replica then replaces the
/// store. Any other failure, such as a full disk, is a std::runtime_error.
class CorruptStoreError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// A majority has another state digest.
class OutvotedStoreError : public CorruptStoreError {
 public:
  using CorruptStoreError::CorruptStoreError;
};

}  // namespace cedarline::directory
