#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include <absl/container/btree_set.h>

#include "harness/history/reader.hpp"

namespace cedarline::harness {

/// Merges the histories of one run's processes and hosts in order of corrected time. It throws
/// InputError if a file is damaged, repeated or from another run.
class HistoryMerger {
 public:
  /// Each of `inputs` is a history file or an output directory.
  explicit HistoryMerger(const std::vector<std::filesystem::path>& inputs);

  /// The header of the merged history.
  const HistoryHeader& get_header() const { return header_; }

  /// If one of several hosts ends before Phase::finished, its devices get a Stopped record there.
  void copy_records(RecordSink& sink);

 private:
  struct Host {
    HostClock clock;
    bool is_from_merged_file = false;
    std::size_t open_source_count = 0;
    bool has_finished = false;
    absl::btree_set<DeviceIndex> running_devices;
  };

  struct Source {
    HistoryReader reader;
    /// Null for a file that is already merged.
    Host* host = nullptr;
    Record next_record;
  };

  void add_source(const std::filesystem::path& path);
  /// Returns false at the end of the source.
  static bool advance_source(Source& source);
  static void track_host(Host& host, const Record& record);

  RecordParser parser_;
  HistoryHeader header_;
  std::map<std::uint32_t, Host> hosts_;
  std::vector<Source> sources_;
};

/// Merges `inputs` into the file `output_path` without checking them, at the highest compression
/// that their size allows. One host of a multi-machine run uses it on its parts.
void merge_histories(const std::vector<std::filesystem::path>& inputs,
                     const std::filesystem::path& output_path);

}  // namespace cedarline::harness
