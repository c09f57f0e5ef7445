#pragma once

#include <memory>

#include "directory/core/keys.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory {

/// Keeps a replica that has missed a step of a rotation from accepting the keys that it retired.
class RetiredKeyFilter {
 public:
  /// Returns whether get_keys has changed. `loaded_keys` are those of the replica's files.
  bool update_keys(const std::shared_ptr<const DirectoryKeys>& loaded_keys,
                   const recovery::ClusterView& view);

  /// The loaded keys, without the generations that a newer configuration lacks.
  const DirectoryKeys& get_keys() const { return keys_; }
  /// Describes the loaded keys to the other replicas.
  const recovery::KeyStatus& get_status() const { return status_; }

 private:
  std::shared_ptr<const DirectoryKeys> loaded_keys_;
  /// Of the highest serial that any replica has reported.
  recovery::KeyStatus newest_status_;
  DirectoryKeys keys_;
  recovery::KeyStatus status_;
};

}  // namespace cedarline::directory
