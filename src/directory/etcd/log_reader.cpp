#include "directory/etcd/log_reader.hpp"

#include <set>

#include <fmt/core.h>

#include "directory/etcd/wal.hpp"

namespace cedarline::directory::etcd {
namespace {

namespace fs = std::filesystem;

constexpr const char* mismatch_description = "etcd's database does not match its WAL";
constexpr std::size_t copied_batch_size = 64;

/// Takes the database's records, and then repeats what etcd does with the WAL.
class LogReplay {
 public:
  LogReplay(const DatabaseMetadata& metadata, const RecordVisitor& visit_record)
      : metadata_(metadata), visit_record_(visit_record) {
    summary_.set_last_revision(first_write_revision - 1);
  }

  void add_record(const LogRecord& record) {
    if (record.revision != summary_.last_revision() + 1) {
      check_log(record.revision <= metadata_.compacted_revision,
                "a revision is missing from etcd's database");
      summary_.clear_checksums();
    }
    summary_.set_last_revision(record.revision);
    summary_.add_checksums(record.is_entry ? get_entry_checksum(record.value) : 0);
    if (record.is_entry) {
      last_entry_checksum_ = get_entry_checksum(record.value);
    } else {
      configuration_revisions_.insert(record.revision);
    }
    if (is_loss_marker(record)) {
      marker_revisions_.insert(record.revision);
    }
    if (visit_record_) {
      visit_record_(record);
    }
  }

  recovery::LogSummary replay_wal(const WalScanner& wal) {
    const std::deque<RaftEntry>& entries = wal.get_entries();
    check_log(
        metadata_.compacted_revision <= std::max(summary_.last_revision(), first_write_revision),
        "etcd's database ends before its compacted revision");
    // etcd syncs an entry to the WAL before it applies it.
    check_log(metadata_.applied_index >= entries.front().position.index &&
                  metadata_.applied_index <= entries.back().position.index,
              "the consistent_index of etcd's database is not in its WAL");
    const auto applied =
        entries.begin() +
        static_cast<std::ptrdiff_t>(metadata_.applied_index - entries.front().position.index);
    auto entry = find_first_shared_entry(entries.begin(), applied);
    if (!summary_.has_confirmed_revisions()) {
      check_log(std::none_of(std::next(applied), entries.end(),
                             [&](const RaftEntry& later) {
                               return later.operation == Operation::put_entry &&
                                      later.checksum == last_entry_checksum_;
                             }),
                mismatch_description);
    }
    const std::uint64_t database_revision = summary_.last_revision();
    const std::uint64_t commit_index = std::max(wal.get_commit_index(), metadata_.applied_index);
    while (true) {
      check_log(entry != applied || revision_ == database_revision, mismatch_description);
      record_position(entry->position, commit_index);
      if (++entry == entries.end()) {
        return std::move(summary_);
      }
      apply_entry(*entry);
    }
  }

 private:
  using Iterator = std::deque<RaftEntry>::const_iterator;

  /// Pairs the WAL's puts up to `applied` with the database's entries, from the last one back.
  /// Returns the first pair's WAL entry, or `applied` if there is none, and sets revision_.
  Iterator find_first_shared_entry(const Iterator& begin, const Iterator& applied) {
    Iterator shared_entry = applied;
    revision_ = summary_.last_revision();
    std::uint64_t revision = revision_;
    for (Iterator entry = applied; entry != begin; --entry) {
      while (configuration_revisions_.contains(revision) &&
             revision >= metadata_.compacted_revision) {
        --revision;
      }
      if (revision < metadata_.compacted_revision) {
        break;
      }
      if (entry->operation == Operation::put_entry) {
        check_log(entry->checksum == get_checksum(revision), mismatch_description);
        summary_.set_has_confirmed_revisions(true);
        shared_entry = entry;
        revision_ = revision--;
      }
    }
    return shared_entry;
  }

  void apply_entry(const RaftEntry& entry) {
    if (entry.operation == Operation::none ||
        (entry.operation == Operation::put_configuration &&
         entry.expected_revision != *std::prev(configuration_revisions_.upper_bound(revision_)))) {
      return;
    }
    ++revision_;
    if (entry.position.index > metadata_.applied_index) {
      add_record({revision_, entry.operation == Operation::put_entry, entry.value});
    } else {
      check_log(revision_ <= summary_.last_revision() && entry.checksum == get_checksum(revision_),
                mismatch_description);
    }
  }

  void record_position(const RaftPosition& position, std::uint64_t commit_index) {
    if (position.index <= commit_index) {
      summary_.set_committed_revision(revision_);
    }
    auto& term_ends = *summary_.mutable_term_ends();
    const bool is_new_term = term_ends.empty() || term_ends.rbegin()->term() != position.term;
    recovery::LogSummary::TermEnd& term_end = is_new_term ? *term_ends.Add() : *term_ends.rbegin();
    term_end.set_term(position.term);
    term_end.set_index(position.index);
    term_end.set_revision(revision_);
    // A seed's first term stands for the log that it was built from, which has no loss marker.
    while (marker_revisions_.contains(term_end.revision())) {
      term_end.set_revision(term_end.revision() - 1);
    }
  }

  std::uint32_t get_checksum(std::uint64_t revision) const {
    return summary_.checksums().rbegin()[static_cast<int>(summary_.last_revision() - revision)];
  }

  const DatabaseMetadata metadata_;
  const RecordVisitor& visit_record_;
  recovery::LogSummary summary_;
  /// etcd compares a key that was never written as having the revision 0.
  std::set<std::uint64_t> configuration_revisions_{0};
  std::set<std::uint64_t> marker_revisions_;
  std::optional<std::uint32_t> last_entry_checksum_;
  /// After the WAL entry that was replayed last.
  std::uint64_t revision_ = 0;
};

struct OpenDatabase {
  explicit OpenDatabase(const fs::path& path)
      : file(open_log_file(path)), reader(file), metadata(read_database_metadata(reader)) {}

  std::ifstream file;
  BoltReader reader;
  DatabaseMetadata metadata;
};

}  // namespace

std::optional<recovery::LogSummary> read_log(const fs::path& data_directory,
                                             const ReadOptions& options) {
  if (!fs::exists(data_directory / "member")) {
    return std::nullopt;
  }
  const fs::path snapshot_directory = data_directory / "member/snap";
  auto database = std::make_unique<OpenDatabase>(
      options.database_copy.empty() ? snapshot_directory / "db" : options.database_copy);
  const WalScanner wal = scan_wal(data_directory, database->metadata.applied_index);
  check_log(!wal.get_entries().empty(), "etcd's WAL has no entry");
  // etcd records a received snapshot in the WAL before it renames the snapshot's database.
  const fs::path received_database =
      snapshot_directory / fmt::format("{:016x}.snap.db", wal.get_entries().front().position.index);
  if (fs::exists(received_database)) {
    database = std::make_unique<OpenDatabase>(received_database);
  }
  LogReplay replay(database->metadata, options.visit_record);
  scan_database_records(database->reader, std::bind_front(&LogReplay::add_record, &replay));
  return replay.replay_wal(wal);
}

void read_copied_entries(const fs::path& database_copy, std::uint64_t after_revision,
                         const std::function<void(EntryBatch)>& deliver_batch) {
  const OpenDatabase database(database_copy);
  EntryBatch batch{.last_revision = after_revision};
  scan_database_records(database.reader, [&](const LogRecord& record) {
    if (record.revision != batch.last_revision + 1) {
      return;
    }
    batch.last_revision = record.revision;
    if (record.is_entry) {
      std::string value(record.value);
      check_log(decode_entry_value(value), "an entry of etcd's database has a wrong checksum");
      batch.entries.push_back({record.revision, std::move(value)});
    }
    if (batch.entries.size() == copied_batch_size) {
      deliver_batch(std::exchange(batch, {.last_revision = record.revision}));
    }
  });
  deliver_batch(std::move(batch));
}

void verify_pending_snapshots(const fs::path& data_directory) {
  const RecordVisitor no_visitor;
  for (const fs::path& path : fs::directory_iterator(data_directory / "member/snap")) {
    if (path.string().ends_with(".snap.db")) {
      const OpenDatabase database(path);
      LogReplay replay(database.metadata, no_visitor);
      scan_database_records(database.reader, std::bind_front(&LogReplay::add_record, &replay));
    }
  }
}

std::uintmax_t measure_pending_snapshots(const fs::path& data_directory) {
  std::uintmax_t total_size = 0;
  std::error_code error;
  for (const fs::path& path : fs::directory_iterator(data_directory / "member/snap", error)) {
    if (path.filename().string().starts_with("tmp") || path.string().ends_with(".snap.db")) {
      const std::uintmax_t size = fs::file_size(path, error);
      total_size += error ? 0 : size;
    }
  }
  return total_size;
}

std::uintmax_t read_database_size(const fs::path& data_directory) {
  std::ifstream file = open_log_file(data_directory / "member/snap/db");
  const bolt::Meta meta = read_newest_meta(file);
  return meta.page_count * meta.page_size;
}

}  // namespace cedarline::directory::etcd
