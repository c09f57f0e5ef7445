#include "runtime/file_state_store.hpp"

#include <algorithm>

#include <absl/cleanup/cleanup.h>

#include "base/constants.hpp"
#include "overlay/state_scope.hpp"
#include "runtime/clock.hpp"
#include "runtime/state_identity.hpp"

namespace cedarline::runtime {
namespace {

using overlay::StateKey;

constexpr auto file_names = std::to_array<std::string_view>(
    {"session", "contacts", "presence", "supernode-cache", "uptime-history", "installation",
     "network", "witness", "witness-table", "rosters", "missed-calls", "display-names"});
static_assert(file_names.size() == overlay::state_key_count);

/// A file is the record, which starts with its own format version, and then the record's digest.
constexpr std::size_t digest_size = std::tuple_size_v<crypto::Digest>;
constexpr std::uint8_t invalid_format_version = 0;

crypto::Digest compute_digest(ByteView record) {
  return crypto::get_sodium_suite().compute_hash(record);
}

std::string encode_file(ByteView record) {
  std::string contents(as_string_view(record));
  contents += as_string_view(compute_digest(record));
  return contents;
}

/// A record that cannot be recomputed is always synced.
bool is_essential(StateKey key) { return key == StateKey::session || key == StateKey::presence; }

/// After a failed write, such a file may hold data that the user expects to be erased.
bool is_user_cache(StateKey key) {
  return !is_essential(key) && overlay::get_scope(key) != overlay::StateScope::device;
}

void remove_temporary_file(const std::filesystem::path& path) {
  if (const std::string temporary_path = get_temporary_path(path);
      std::filesystem::is_regular_file(temporary_path)) {
    std::filesystem::remove(temporary_path);
  }
}

// On a read-only file system, the removal of an absent file fails too.
void remove_record_files(const std::filesystem::path& path) {
  if (std::filesystem::exists(std::filesystem::symlink_status(path))) {
    std::filesystem::remove(path);
  }
  remove_temporary_file(path);
}

/// The essential records come first, so that a stream of other writes does not delay them.
constexpr std::array<StateKey, overlay::state_key_count> write_order{
    StateKey::session,        StateKey::presence,      StateKey::witness,
    StateKey::contacts,       StateKey::missed_calls,  StateKey::supernode_cache,
    StateKey::uptime_history, StateKey::installation,  StateKey::network,
    StateKey::rosters,        StateKey::display_names, StateKey::witness_table};

/// Runs `operation` without `lock`, and returns whether it succeeded.
bool try_unlocked(std::unique_lock<std::mutex>& lock, const auto& operation) {
  lock.unlock();
  const absl::Cleanup relock = [&] { lock.lock(); };
  try {
    operation();
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace

FileStateStore::FileStateStore(const std::filesystem::path& directory, WarningCallback on_warning,
                               std::function<void()> on_progress)
    : directory_(std::filesystem::absolute(directory)),
      lock_(directory),
      identity_(read_state_identity(directory)),
      on_warning_(std::move(on_warning)),
      on_progress_(std::move(on_progress)),
      writer_([this](const std::stop_token& stop_token) { write_pending_records(stop_token); }) {
  std::unique_lock lock(mutex_);
  // After a failure, the record's next write or erasure removes the file.
  for (const StateKey key : write_order) {
    try_unlocked(lock, [&] { remove_temporary_file(get_path(key)); });
  }
}

std::filesystem::path FileStateStore::get_path(StateKey key) const {
  return directory_ / file_names[to_underlying(key)];
}

void FileStateStore::report_warning(const std::string& message) const {
  if (on_warning_) {
    on_warning_(message);
  }
}

FileStateStore::FileContents FileStateStore::read_record(StateKey key) const {
  const std::filesystem::path path = get_path(key);
  FileContents file;
  std::optional<std::string> contents;
  try {
    contents = read_file(path);
  } catch (const std::system_error& error) {
    if (key == StateKey::session || key == StateKey::network) {
      return {.error = std::current_exception()};
    }
    file.warning = std::string(error.what()) + "; the file counts as absent";
    // A sign-in reports an absent one as erased, but a later start may read this one again.
    if (key == StateKey::witness) {
      file.record = Bytes{invalid_format_version};
      return file;
    }
    contents.emplace();
  }
  if (!contents) {
    return file;
  }
  const ByteView bytes = as_byte_view(*contents);
  const ByteView record = bytes.first(bytes.size() - std::min(bytes.size(), digest_size));
  if (std::ranges::equal(compute_digest(record), bytes.subspan(record.size()))) {
    file.record = to_bytes(record);
  } else if (key == StateKey::session) {
    file.warning = path.string() + " is corrupt, so the session cannot be resumed; sign in again";
  } else if (key == StateKey::presence) {
    file.warning = path.string() + " is corrupt, so the presence is invisible until set_presence";
    file.record = Bytes{invalid_format_version};
  }
  return file;
}

void FileStateStore::preload_records() {
  const std::scoped_lock lock(mutex_);
  for (const StateKey key : write_order) {
    slots_[to_underlying(key)].file = read_record(key);
  }
}

std::optional<Bytes> FileStateStore::load_record(StateKey key) {
  std::optional<FileContents> file;
  {
    const std::scoped_lock lock(mutex_);
    const Slot& slot = slots_[to_underlying(key)];
    if ((slot.is_pending() || slot.needs_retry()) &&
        (key != StateKey::presence || slot.renamed_count == slot.requested_count)) {
      return slot.record == Bytes() ? std::nullopt : slot.record;
    }
    file = slot.file;
  }
  if (!file) {
    file = read_record(key);
  }
  if (file->error) {
    std::rethrow_exception(file->error);
  }
  if (!file->warning.empty()) {
    report_warning(file->warning);
  }
  return std::move(file->record);
}

bool FileStateStore::store_record(StateKey key, ByteView record) {
  const Slot& slot = slots_[to_underlying(key)];
  if (!is_essential(key)) {
    const std::scoped_lock lock(mutex_);
    queue_write(key, record, false, no_deadline);
    return !slot.has_failed;
  }
  const Write write = start_write(key, record, read_boot_clock() + command_timeout);
  std::unique_lock lock(mutex_);
  slot_changed_.wait_for(lock, command_timeout, [&] { return !slot.is_pending(); });
  lock.unlock();
  return end_write(write).has_value();
}

void FileStateStore::queue_record(StateKey key, ByteView record) {
  const std::scoped_lock lock(mutex_);
  queue_write(key, record, is_essential(key), no_deadline);
}

FileStateStore::Write FileStateStore::start_write(StateKey key, ByteView record,
                                                  TimePoint deadline) {
  const std::scoped_lock lock(mutex_);
  queue_write(key, record, true, deadline);
  return {key, slots_[to_underlying(key)].requested_count};
}

std::optional<Result<>> FileStateStore::poll_write(const Write& write) {
  const std::scoped_lock lock(mutex_);
  return slots_[to_underlying(write.key)].finished_count >= write.number
             ? std::optional(get_result(write))
             : std::nullopt;
}

Result<> FileStateStore::end_write(const Write& write) {
  const std::scoped_lock lock(mutex_);
  if (Slot& slot = slots_[to_underlying(write.key)]; slot.requested_count == write.number) {
    slot.deadline = TimePoint::min();
  }
  return get_result(write);
}

bool FileStateStore::finish_writes(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  is_finishing_ = true;
  queue_retries();
  is_abandoned_ = !slot_changed_.wait_for(lock, deadline - read_boot_clock(), [this] {
    return std::ranges::none_of(slots_, &Slot::is_pending);
  });
  return !is_abandoned_;
}

Result<> FileStateStore::get_result(const Write& write) const {
  const Slot& slot = slots_[to_underlying(write.key)];
  if (slot.finished_count >= write.number && !slot.has_failed) {
    return {};
  }
  const std::string path = get_path(write.key).string();
  if (write.key == StateKey::presence && slot.renamed_count >= write.number) {
    return make_error(ErrorCode::outcome_unknown,
                      path + " was written but not synced, so a power loss may undo the change");
  }
  return make_error(ErrorCode::storage_failure,
                    path + " could not be written, or not before the deadline");
}

void FileStateStore::queue_write(StateKey key, ByteView record, bool is_durable,
                                 TimePoint deadline) {
  Slot& slot = slots_[to_underlying(key)];
  slot.deadline = deadline;
  if (!slot.record || !std::ranges::equal(*slot.record, record) || slot.needs_retry() ||
      (is_durable && !slot.is_durable)) {
    slot.record = to_bytes(record);
    slot.is_durable |= is_durable;
    slot.needs_removal |= record.empty() && is_user_cache(key);
    ++slot.requested_count;
    slot_changed_.notify_all();
  }
}

void FileStateStore::queue_retries() {
  retry_time_ = no_deadline;
  for (Slot& slot : slots_) {
    slot.requested_count += slot.needs_retry() ? 1 : 0;
  }
  slot_changed_.notify_all();
}

bool FileStateStore::wait_for_pending_record(const std::stop_token& stop_token,
                                             std::unique_lock<std::mutex>& lock) {
  const auto has_pending_record = [this] { return std::ranges::any_of(slots_, &Slot::is_pending); };
  while (true) {
    const bool is_stopping = stop_token.stop_requested();
    if (!is_finishing_ && (is_stopping || read_boot_clock() >= retry_time_)) {
      is_finishing_ = is_stopping;
      queue_retries();
    }
    if (has_pending_record() || is_stopping) {
      return has_pending_record();
    }
    if (is_finishing_ || retry_time_ == no_deadline) {
      slot_changed_.wait(lock, stop_token, has_pending_record);
    } else {
      slot_changed_.wait_for(lock, stop_token, retry_time_ - read_boot_clock(), has_pending_record);
    }
  }
}

void FileStateStore::write_pending_records(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (wait_for_pending_record(stop_token, lock)) {
    const StateKey key = *std::ranges::find_if(
        write_order, [this](StateKey key) { return slots_[to_underlying(key)].is_pending(); });
    Slot& slot = slots_[to_underlying(key)];
    const std::uint64_t count = slot.requested_count;
    const bool had_failed = slot.has_failed;
    slot.has_failed = !write_record(key, lock);
    if (is_abandoned_) {
      return;
    }
    slot.finished_count = count;
    if (slot.has_failed && is_user_cache(key)) {
      retry_time_ = std::min(retry_time_, read_boot_clock() + retry_interval);
      if (!had_failed) {
        report_warning(get_path(key).string() +
                       " could not be written or erased; the peer retries while it runs");
      }
    } else if (!slot.is_pending() && (slot.has_failed || !is_essential(key))) {
      slot.record.reset();
    }
    slot_changed_.notify_all();
    if (slot.is_durable && on_progress_) {
      on_progress_();
    }
  }
}

bool FileStateStore::write_record(StateKey key, std::unique_lock<std::mutex>& lock) {
  Slot& slot = slots_[to_underlying(key)];
  const Bytes record = slot.record.value();
  const std::uint64_t count = slot.requested_count;
  const bool is_durable = slot.is_durable;
  const bool is_presence = key == StateKey::presence;
  const bool is_staged = is_presence && std::exchange(staged_presence_, std::nullopt) == record;
  const std::filesystem::path path = get_path(key);
  const TimePoint start_time = read_boot_clock();
  if (std::exchange(slot.needs_removal, false) &&
      !try_unlocked(lock, [&] { remove_record_files(path); })) {
    slot.needs_removal = true;
    return false;
  }
  if (!record.empty() && !is_staged && !try_unlocked(lock, [&] {
        write_temporary_file(path, encode_file(record), {.is_durable = is_durable});
      })) {
    return false;
  }
  // A refused presence must not take effect, so the rename needs the time for a second sync.
  if (const TimePoint now = read_boot_clock();
      is_presence && (count != slot.requested_count || now + (now - start_time) >= slot.deadline)) {
    staged_presence_ = record;
    return false;
  }
  const std::uint64_t previous_count = std::exchange(slot.renamed_count, count);
  const bool is_renamed = try_unlocked(lock, [&] {
    if (record.empty()) {
      remove_record_files(path);
    } else {
      rename_temporary_file(path);
    }
  });
  if (!is_renamed) {
    slot.renamed_count = previous_count;
    return false;
  }
  if (slot.file) {
    slot.file = {.record = record.empty() ? std::nullopt : std::optional(record)};
  }
  return !is_durable || try_unlocked(lock, [&] { sync_directory(directory_); });
}

}  // namespace cedarline::runtime
