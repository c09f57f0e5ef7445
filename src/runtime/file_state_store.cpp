#include "runtime/file_state_store.hpp"

#include <algorithm>

#include "base/constants.hpp"
#include "runtime/clock.hpp"

namespace cedarline::runtime {
namespace {

constexpr auto file_names = std::to_array<std::string_view>(
    {"session", "contacts", "presence", "supernode-cache", "uptime-history", "network"});
static_assert(file_names.size() == overlay::state_key_count);

/// A file is the record, which starts with its own format version, and then the record's digest.
constexpr std::size_t digest_size = std::tuple_size_v<crypto::Digest>;
constexpr std::uint8_t invalid_format_version = 0;

crypto::Digest compute_digest(ByteView record) {
  return crypto::get_sodium_suite().compute_hash(record);
}

bool is_durable(overlay::StateKey key) {
  return key == overlay::StateKey::session || key == overlay::StateKey::presence;
}

}  // namespace

FileStateStore::FileStateStore(const std::filesystem::path& directory, WarningCallback on_warning,
                               DeadlineCallback get_deadline)
    : directory_(std::filesystem::absolute(directory)),
      lock_(directory),
      on_warning_(std::move(on_warning)),
      get_deadline_(std::move(get_deadline)),
      writer_([this](const std::stop_token& stop_token) { write_pending_records(stop_token); }) {}

std::optional<Bytes> FileStateStore::load_record(overlay::StateKey key) {
  if (const std::scoped_lock lock(mutex_); slots_[to_underlying(key)].is_pending()) {
    return slots_[to_underlying(key)].record;
  }
  const std::filesystem::path path = directory_ / file_names[to_underlying(key)];
  std::optional<std::string> contents;
  try {
    contents = read_file(path);
  } catch (const std::system_error&) {
    if (key != overlay::StateKey::presence) {
      throw;
    }
    contents.emplace();
  }
  if (!contents) {
    return std::nullopt;
  }
  const ByteView bytes = as_byte_view(*contents);
  const ByteView record = bytes.first(bytes.size() - std::min(bytes.size(), digest_size));
  if (!std::ranges::equal(compute_digest(record), bytes.subspan(record.size()))) {
    if (key == overlay::StateKey::session && on_warning_) {
      on_warning_(path.string() + " is corrupt, so the session cannot be resumed; sign in again");
    }
    if (key == overlay::StateKey::presence) {
      if (on_warning_) {
        on_warning_(path.string() + " is corrupt, so the presence is invisible until set_presence");
      }
      confirmed_presence_ = {invalid_format_version};
      return confirmed_presence_;
    }
    return std::nullopt;
  }
  if (key == overlay::StateKey::presence) {
    confirmed_presence_ = to_bytes(record);
  }
  return to_bytes(record);
}

bool FileStateStore::store_record(overlay::StateKey key, ByteView record) {
  std::unique_lock lock(mutex_);
  Slot& slot = slots_[to_underlying(key)];
  queue_write(slot, record);
  if (!is_durable(key)) {
    return !slot.has_failed;
  }
  const TimePoint now = read_boot_clock();
  const TimePoint deadline =
      std::min(now + command_timeout, get_deadline_ ? get_deadline_() : no_deadline);
  const bool is_stored = slot_changed_.wait_for(lock, deadline - now, [&] {
    return !slot.is_pending();
  }) && !slot.has_failed;
  if (key == overlay::StateKey::presence) {
    if (is_stored) {
      confirmed_presence_ = to_bytes(record);
    } else {
      // A refused change must not take effect at the next start.
      queue_write(slot, confirmed_presence_);
    }
  }
  return is_stored;
}

void FileStateStore::queue_record(overlay::StateKey key, ByteView record) {
  const std::scoped_lock lock(mutex_);
  queue_write(slots_[to_underlying(key)], record);
}

void FileStateStore::queue_write(Slot& slot, ByteView record) {
  if (!slot.record || !std::ranges::equal(*slot.record, record)) {
    slot.record = to_bytes(record);
    ++slot.requested_count;
    slot_changed_.notify_all();
  }
}

void FileStateStore::write_pending_records(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (slot_changed_.wait(lock, stop_token,
                            [this] { return std::ranges::any_of(slots_, &Slot::is_pending); })) {
    // The session is the first key, so it never waits for more than one other write.
    Slot& slot = *std::ranges::find_if(slots_, &Slot::is_pending);
    const Bytes record = *slot.record;
    const std::uint64_t count = slot.requested_count;
    lock.unlock();
    const bool is_written =
        write_record(static_cast<overlay::StateKey>(&slot - slots_.data()), record);
    lock.lock();
    slot.finished_count = count;
    slot.has_failed = !is_written;
    if (!slot.is_pending() &&
        (!is_written || &slot != &slots_[to_underlying(overlay::StateKey::session)])) {
      slot.record.reset();
    }
    slot_changed_.notify_all();
  }
}

bool FileStateStore::write_record(overlay::StateKey key, ByteView record) const {
  std::string contents(as_string_view(record));
  contents += as_string_view(compute_digest(record));
  try {
    write_file_atomically(directory_ / file_names[to_underlying(key)], contents,
                          {.is_durable = is_durable(key)});
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

}  // namespace cedarline::runtime
