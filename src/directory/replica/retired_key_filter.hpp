#pragma once

#include <filesystem>
#include <memory>

#include "directory/core/keys.hpp"
#include "directory/recovery/cluster_view.hpp"

namespace cedarline::directory {

/// What each replica has last reported, by index. An entry outlasts its replica's absence, or the
/// retired keys would be valid again, but not its replica's next report.
using ReportedKeys = std::vector<recovery::KeyStatus>;

/// Returns the entry of `key` in KeyStatus.admin_key_ids.
std::uint64_t get_admin_key_id(const AdminKey& key);

/// Returns what the replica's own files show.
recovery::KeyStatus describe_keys(const DirectoryKeys& keys);

/// Keeps KeyStatus.newer_reports in the runtime directory, across restarts of the replica.
class StoredKeyReports {
 public:
  explicit StoredKeyReports(const std::filesystem::path& runtime_directory);

  /// A missing or damaged file has no reports.
  ReportedKeys list_reports(std::uint64_t network_id) const;
  /// Writes the file if the reports in `status` differ from the stored ones.
  void store_reports(const recovery::KeyStatus& status);

 private:
  const std::filesystem::path path_;
  recovery::KeyStatus stored_;
};

/// Keeps a replica that has missed a step of a rotation from accepting the keys that it retired,
/// and from serving without those that it activated.
class RetiredKeyFilter {
 public:
  explicit RetiredKeyFilter(ReportedKeys& reported_keys) : reported_keys_(reported_keys) {}

  /// Returns whether get_keys or get_status may have changed. `loaded_keys` are those of the
  /// replica's files.
  bool update_keys(const std::shared_ptr<const DirectoryKeys>& loaded_keys,
                   const recovery::ClusterView& view);

  /// The loaded keys, without the generations that a newer configuration lacks.
  const DirectoryKeys& get_keys() const { return keys_; }
  /// Describes the loaded keys to the other replicas.
  const recovery::KeyStatus& get_status() const { return status_; }

 private:
  ReportedKeys& reported_keys_;
  std::shared_ptr<const DirectoryKeys> loaded_keys_;
  /// Of the highest serial in reported_keys_, and in the others' reports on absent replicas.
  recovery::KeyStatus newest_status_;
  DirectoryKeys keys_;
  recovery::KeyStatus status_;
};

}  // namespace cedarline::directory
