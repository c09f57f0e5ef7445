#include "harness/history/merger.hpp"

#include <algorithm>
#include <queue>
#include <set>

#include <fmt/format.h>

#include "base/result.hpp"
#include "harness/history/writer.hpp"

namespace cedarline::harness {
namespace {

namespace fs = std::filesystem;

/// A directory's merged history, unless its parts are newer, as after an interrupted second run.
std::vector<fs::path> list_directory_histories(const fs::path& directory) {
  const fs::path merged_path = directory / history_file_name;
  const fs::path parts_directory = directory / parts_directory_name;
  std::vector<fs::path> parts;
  if (fs::is_directory(parts_directory)) {
    for (const fs::directory_entry& entry : fs::directory_iterator(parts_directory)) {
      if (entry.path().string().ends_with(".jsonl.zst")) {
        parts.push_back(entry.path());
      }
    }
  }
  const auto is_newer = [&](const fs::path& part) {
    return fs::last_write_time(part) > fs::last_write_time(merged_path);
  };
  if (fs::exists(merged_path) && std::ranges::none_of(parts, is_newer)) {
    return {merged_path};
  }
  if (parts.empty()) {
    throw InputError(fmt::format("{} holds neither {} nor {}/*.jsonl.zst", directory.string(),
                                 history_file_name, parts_directory_name));
  }
  return parts;
}

/// Sorted, so that the order of the arguments does not change the result.
std::set<fs::path> list_history_files(const std::vector<fs::path>& inputs) {
  std::set<fs::path> files;
  for (const fs::path& input : inputs) {
    if (!fs::exists(input)) {
      throw InputError(fmt::format("{} does not exist", input.string()));
    }
    for (const fs::path& file :
         fs::is_directory(input) ? list_directory_histories(input) : std::vector{input}) {
      files.insert(fs::canonical(file));
    }
  }
  return files;
}

}  // namespace

HistoryMerger::HistoryMerger(const std::vector<fs::path>& inputs) {
  for (const fs::path& path : list_history_files(inputs)) {
    add_source(path);
  }
  if (header_.scenario.empty()) {
    throw InputError("no history file has a header with the scenario");
  }
  for (const auto& [index, host] : hosts_) {
    header_.merged_hosts.push_back(host.clock);
  }
}

void HistoryMerger::add_source(const fs::path& path) {
  Source source{HistoryReader(path, parser_)};
  if (!source.reader.get_header()) {
    return;
  }
  const HistoryHeader& header = *source.reader.get_header();
  if (sources_.empty()) {
    header_.host_count = header.host_count;
  }
  if (header_.scenario.empty()) {
    header_.scenario = header.scenario;
    header_.runner = header.runner;
  }
  if (header.host_count != header_.host_count ||
      (!header.scenario.empty() && header.scenario != header_.scenario)) {
    throw InputError(fmt::format("{} is from another run: its scenario, seed or host count differs",
                                 path.string()));
  }
  const bool is_merged = !header.merged_hosts.empty();
  const auto add_host = [&](const HostClock& clock) -> Host& {
    const auto [entry, is_new] = hosts_.try_emplace(clock.host_index, Host{clock, is_merged});
    if (!is_new && (is_merged || entry->second.is_from_merged_file)) {
      throw InputError(fmt::format("{} repeats host {}, which another history already covers",
                                   path.string(), clock.host_index));
    }
    entry->second.clock.error_bound = std::max(entry->second.clock.error_bound, clock.error_bound);
    return entry->second;
  };
  std::ranges::for_each(header.merged_hosts, add_host);
  if (!is_merged) {
    source.host = &add_host({header.host_index, header.clock_offset, header.clock_error_bound});
    ++source.host->open_source_count;
  }
  sources_.push_back(std::move(source));
}

bool HistoryMerger::advance_source(Source& source) {
  const std::optional<Record> record = source.reader.read_record();
  if (!record) {
    if (source.host != nullptr) {
      --source.host->open_source_count;
    }
    return false;
  }
  source.next_record = *record;
  if (source.host != nullptr) {
    source.next_record.time = std::clamp(record->time + source.reader.get_header()->clock_offset,
                                         -history_time_max, history_time_max);
    if (auto* started = std::get_if<record::Started>(&source.next_record.body)) {
      started->host = source.host->clock.host_index;
    }
  }
  return true;
}

void HistoryMerger::track_host(Host& host, const Record& record) {
  if (std::holds_alternative<record::Started>(record.body)) {
    host.running_devices.insert(record.device);
  } else if (std::holds_alternative<record::Stopped>(record.body)) {
    host.running_devices.erase(record.device);
  } else if (const auto* started = std::get_if<record::PhaseStarted>(&record.body)) {
    host.has_finished |= started->phase == Phase::finished;
  }
}

void HistoryMerger::copy_records(RecordSink& sink) {
  using Entry = std::pair<Duration, std::size_t>;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
  const auto queue_next_record = [&](std::size_t source_index) {
    if (advance_source(sources_[source_index])) {
      queue.emplace(sources_[source_index].next_record.time, source_index);
    }
  };
  for (std::size_t source_index = 0; source_index < sources_.size(); ++source_index) {
    queue_next_record(source_index);
  }
  while (!queue.empty()) {
    const std::size_t source_index = queue.top().second;
    queue.pop();
    const Record record = sources_[source_index].next_record;
    sink.add_record(record);
    queue_next_record(source_index);
    Host* host = sources_[source_index].host;
    if (host == nullptr || header_.host_count == 1) {
      continue;
    }
    track_host(*host, record);
    if (host->open_source_count == 0 && !host->has_finished) {
      for (const DeviceIndex device : host->running_devices) {
        sink.add_record({record.time, device, record::Stopped{StopCause::host_lost}});
      }
    }
  }
}

void merge_histories(const std::vector<fs::path>& inputs, const fs::path& output_path) {
  // Level 19 compresses a few megabytes of text per second, so only small inputs get it.
  constexpr std::uintmax_t small_input_size = std::uintmax_t{1} << 20;
  std::uintmax_t input_size = 0;
  for (const fs::path& path : list_history_files(inputs)) {
    input_size += fs::file_size(path);
  }
  HistoryMerger merger(inputs);
  const fs::path temporary_path = output_path.string() + ".tmp";
  HistoryWriter writer(temporary_path, merger.get_header(), input_size < small_input_size ? 19 : 9,
                       TimeEncoding::delta);
  merger.copy_records(writer);
  writer.close_file();
  fs::rename(temporary_path, output_path);
}

}  // namespace cedarline::harness
