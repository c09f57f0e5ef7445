// The log's records in etcd's database. The bucket `key` maps each revision to a KeyValue message.
#pragma once

#include "directory/etcd/bolt_reader.hpp"
#include "directory/etcd/bolt_writer.hpp"
#include "directory/etcd/log_record.hpp"

namespace cedarline::directory::etcd {

/// Of the first write to an etcd cluster.
inline constexpr std::uint64_t first_write_revision = 2;

using RecordVisitor = std::function<void(const LogRecord&)>;

/// Nothing in the file confirms these values.
struct DatabaseMetadata {
  /// etcd's consistent_index: the last Raft entry that the database has applied.
  std::uint64_t applied_index = 0;
  /// Every record from this one on is kept, and the last earlier one of each key.
  std::uint64_t compacted_revision = first_write_revision;
};

/// Also checks the pages of every bucket but `key`. Throws DamagedLogError.
DatabaseMetadata read_database_metadata(const BoltReader& database);

/// Visits the records in revision order. Throws DamagedLogError for one that is not intact.
void scan_database_records(const BoltReader& database, const RecordVisitor& visit_record);

/// Writes a database that holds nothing but records.
class DatabaseWriter {
 public:
  explicit DatabaseWriter(std::ostream& output) : writer_(output) {}

  /// In revision order. The records before the last gap count as compacted.
  void add_record(const LogRecord& record);
  void finish_file();

 private:
  BoltWriter writer_;
  std::uint64_t next_revision_ = first_write_revision;
  std::optional<std::uint64_t> compacted_revision_;
};

}  // namespace cedarline::directory::etcd
