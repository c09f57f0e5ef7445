#include "directory/etcd/database_file.hpp"

#include <fmt/core.h>

#include "directory/etcd/damaged_log_error.hpp"
#include "directory/rpc/etcd.pb.h"

namespace cedarline::directory::etcd {
namespace {

constexpr const char* record_bucket = "key";
constexpr const char* metadata_bucket = "meta";
constexpr const char* applied_index_key = "consistent_index";
constexpr const char* finished_compaction_key = "finishedCompactRev";
constexpr const char* scheduled_compaction_key = "scheduledCompactRev";

std::uint64_t decode_big_endian(std::string_view bytes) {
  return __builtin_bswap64(wire::Reader(as_byte_view(bytes)).read<std::uint64_t>());
}

/// The last part counts the writes within a revision.
std::string encode_revision(std::uint64_t revision) {
  wire::Writer writer;
  writer.write(__builtin_bswap64(revision), '_', std::uint64_t{0});
  return std::string(as_string_view(writer.get_view()));
}

}  // namespace

DatabaseMetadata read_database_metadata(const BoltReader& database) {
  DatabaseMetadata metadata;
  for (const std::string& bucket : database.list_buckets()) {
    if (bucket == record_bucket) {
      continue;
    }
    database.scan_bucket(bucket, [&](std::string_view key, std::string_view value) {
      if (bucket == metadata_bucket && key == applied_index_key) {
        metadata.applied_index = decode_big_endian(value);
      } else if (bucket == metadata_bucket && key == scheduled_compaction_key) {
        metadata.compacted_revision = std::max(decode_big_endian(value), first_write_revision);
      }
    });
  }
  return metadata;
}

void scan_database_records(const BoltReader& database, const RecordVisitor& visit_record) {
  etcdserverpb::KeyValue message;
  database.scan_bucket(record_bucket, [&](std::string_view key, std::string_view value) {
    const bool is_parsed = message.ParseFromArray(value.data(), static_cast<int>(value.size()));
    const LogRecord record{message.mod_revision(), message.key() == entry_key, message.value()};
    if (!is_parsed || key != encode_revision(record.revision) ||
        (!record.is_entry && message.key() != configuration_key) || !is_record_intact(record)) {
      throw DamagedLogError(
          fmt::format("revision {} in etcd's database is corrupt", decode_big_endian(key)));
    }
    visit_record(record);
  });
}

void DatabaseWriter::add_record(const LogRecord& record) {
  if (record.revision != next_revision_) {
    compacted_revision_ = record.revision;
  }
  next_revision_ = record.revision + 1;
  // etcd only reports create_revision and version, and no replica reads them.
  etcdserverpb::KeyValue message;
  message.set_key(record.is_entry ? entry_key : configuration_key);
  message.set_mod_revision(record.revision);
  message.mutable_value()->assign(record.value);
  writer_.add_pair(encode_revision(record.revision), message.SerializeAsString());
}

void DatabaseWriter::finish_file() {
  writer_.finish_bucket(record_bucket);
  if (compacted_revision_) {
    for (const char* key : {finished_compaction_key, scheduled_compaction_key}) {
      writer_.add_pair(key, encode_revision(*compacted_revision_));
    }
  }
  writer_.finish_bucket(metadata_bucket);
  writer_.finish_file();
}

}  // namespace cedarline::directory::etcd
