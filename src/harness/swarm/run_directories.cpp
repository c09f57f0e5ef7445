#include "harness/swarm/run_directories.hpp"

namespace cedarline::harness {
namespace {

namespace fs = std::filesystem;

/// The user may have other files in the output directory, so only those of a run are removed.
void remove_files(const fs::path& directory, std::initializer_list<std::string_view> prefixes,
                  std::string_view suffix) {
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    const std::string name = entry.path().filename();
    if (name.ends_with(suffix) && std::ranges::any_of(prefixes, [&](std::string_view prefix) {
          return name.starts_with(prefix);
        })) {
      fs::remove(entry.path());
    }
  }
}

}  // namespace

// The lock is in the directory above, which is not cleared.
fs::path get_state_directory(const fs::path& parent) {
  return fs::absolute(parent) / "cedarline-state" / "run";
}

RunDirectories::RunDirectories(const RunPlan& plan, bool keeps_state)
    : plan_(plan), keeps_state_(keeps_state), lock_(plan.state_directory.parent_path()) {
  if (plan.rejoin_count > 0) {
    fs::create_directories(plan.state_directory);
    return;
  }
  fs::remove_all(plan.state_directory);
  remove_parts();
  remove_files(plan.get_log_directory(), {"workers", "replica-"}, ".log");
  // A failed run must not leave the verdict of an earlier one.
  for (const std::string_view name : {history_file_name, {"report.json"}, {"report.html"}}) {
    fs::remove(plan.output_directory / name);
  }
  fs::create_directories(plan.state_directory);
  fs::create_directories(plan.get_log_directory());
  fs::create_directories(plan.output_directory / parts_directory_name);
}

RunDirectories::~RunDirectories() {
  if (!keeps_state_) {
    std::error_code error;
    fs::remove_all(plan_.state_directory.parent_path(), error);
  }
}

void RunDirectories::remove_parts() const {
  const fs::path directory = plan_.output_directory / parts_directory_name;
  remove_files(directory, {"supervisor", "directory", "shard-", "peer-", "power-loss", "freezes"},
               ".jsonl.zst");
  fs::remove(plan_.get_worker_table_file());
  std::error_code error;
  if (fs::is_directory(directory)) {
    fs::remove(directory, error);
  }
}

}  // namespace cedarline::harness
