#include "directory/replica/history_ledger.hpp"

#include <fmt/format.h>

#include "base/result.hpp"
#include "config/toml_reader.hpp"
#include "config/values.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

constexpr std::int64_t ledger_format_version = 1;

}  // namespace

void check_history_number(std::uint32_t number, std::uint32_t previous_version) {
  if (number <= previous_version) {
    throw InputError(fmt::format(
        "history number {} is not above the previous one, {}: sign another history, or pass "
        "--epoch-floor with a number above every epoch granted so far",
        number, previous_version));
  }
}

HistoryLedger::HistoryLedger(const std::filesystem::path& signing_key_file)
    : path_(std::filesystem::weakly_canonical(std::filesystem::absolute(signing_key_file))
                .replace_filename("history-ledger.toml")) {
  if (!std::filesystem::exists(path_)) {
    return;
  }
  const auto document = config::Document::load_file(path_);
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(ledger_format_version, ledger_format_version);
  last_number_ = root.get_value("last_number").to_integer(0, history_number_max);
  version_ = root.get_value("history_version").to_integer(0, UINT32_MAX);
  replica_count_ = root.get_value("replica_count").to_integer(0, overlay::replicas_max);
  staged_backup_id_ = root.get_value("staged_backup_id").to_integer(0, UINT32_MAX);
  staged_replicas_ = root.get_value("staged_replicas").to_integer(0, UINT32_MAX);
  if (const auto directories = root.find_value("staged_runtime_dirs")) {
    for (const config::Value& value : directories->to_array(0, overlay::replicas_max)) {
      staged_runtime_directories_.insert(value.to_text());
    }
  }
  document.reject_unknown_keys();
}

std::uint32_t HistoryLedger::draw_number(std::uint32_t previous_version,
                                         std::uint32_t requested_number) {
  last_number_ = choose_number(previous_version, requested_number);
  staged_replicas_ = 0;
  staged_runtime_directories_.clear();
  write_file();
  return last_number_;
}

std::uint32_t HistoryLedger::stage_restore(std::uint32_t previous_version,
                                           std::uint32_t requested_number, std::uint32_t backup_id,
                                           std::uint32_t replica_index,
                                           const std::filesystem::path& runtime_directory) {
  const std::uint32_t replica_bit = 1U << replica_index;
  const bool continues_restore = staged_replicas_ != 0 && backup_id == staged_backup_id_ &&
                                 last_number_ > previous_version &&
                                 (requested_number != 0 ? requested_number == last_number_
                                                        : (staged_replicas_ & replica_bit) == 0);
  if (!continues_restore) {
    last_number_ = choose_number(previous_version, requested_number);
    staged_backup_id_ = backup_id;
    staged_replicas_ = 0;
    staged_runtime_directories_.clear();
  }
  if ((staged_replicas_ & replica_bit) == 0) {
    staged_runtime_directories_.insert(runtime_directory);
  }
  staged_replicas_ |= replica_bit;
  write_file();
  return last_number_;
}

void HistoryLedger::record_history(const overlay::History& history) {
  if (history.get_version() >= version_) {
    version_ = history.get_version();
    replica_count_ = history.replica_count;
    write_file();
  }
}

std::uint32_t HistoryLedger::choose_number(std::uint32_t previous_version,
                                           std::uint32_t requested_number) const {
  const std::uint32_t previous = std::max({previous_version, last_number_, version_});
  if (requested_number != 0) {
    check_history_number(requested_number, previous);
    return requested_number;
  }
  if (previous > history_number_max - history_number_step) {
    throw InputError(fmt::format(
        "history number {} leaves no room for another step of {}: pass --epoch-floor with a number "
        "above every epoch granted so far, and at most {}",
        previous, history_number_step, history_number_max));
  }
  return std::max(previous + history_number_step, first_history_number);
}

void HistoryLedger::write_file() const {
  std::vector<std::string> directories;
  directories.reserve(staged_runtime_directories_.size());
  for (const std::filesystem::path& directory : staged_runtime_directories_) {
    directories.push_back(config::quote_string(directory.string()));
  }
  runtime::write_file_atomically(
      path_,
      fmt::format(
          "# The histories that the signing key has signed. Keep and copy it with that key.\n"
          "version = {}\nlast_number = {}\nhistory_version = {}\nreplica_count = {}\n"
          "staged_backup_id = {}\nstaged_replicas = {}\nstaged_runtime_dirs = [{}]\n",
          ledger_format_version, last_number_, version_, replica_count_, staged_backup_id_,
          staged_replicas_, fmt::join(directories, ", ")));
}

}  // namespace cedarline::directory
