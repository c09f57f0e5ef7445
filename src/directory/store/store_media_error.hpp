#pragma once

#include "directory/core/corrupt_store_error.hpp"

namespace cedarline::directory {

/// The disk failed a read, write or sync of the store. Unlike a wrong checksum, that may be
/// transient.
class StoreMediaError : public CorruptStoreError {
 public:
  using CorruptStoreError::CorruptStoreError;
};

}  // namespace cedarline::directory
