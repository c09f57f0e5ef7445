#pragma once

#include <ostream>

#include "directory/disk/checksum.hpp"
#include "directory/etcd/wal.pb.h"
#include "wire/codec.hpp"

namespace cedarline::directory::etcd {

/// Writes one segment of etcd's write-ahead log.
class WalWriter {
 public:
  /// `crc` is that of the segments before it.
  explicit WalWriter(std::ostream& output, std::uint32_t crc = 0) : output_(output), crc_(crc) {
    write_record(WalRecord::CRC, {});
  }

  void write_record(WalRecord::Type type, const std::string& data) {
    crc_ = compute_crc32c(data, crc_);
    WalRecord record;
    record.set_type(type);
    record.set_crc(crc_);
    record.set_data(data);
    const std::string bytes = record.SerializeAsString();
    const std::uint64_t padding_size = -bytes.size() % 8;
    const std::uint64_t header =
        bytes.size() | (padding_size == 0 ? 0 : (0x80 | padding_size) << 56);
    output_ << as_string_view(wire::Writer().write(header).get_view()) << bytes
            << std::string(padding_size, '\0');
  }

  void write_hard_state(std::uint64_t term, std::uint64_t commit_index) {
    WalHardState state;
    state.set_term(term);
    state.set_commit(commit_index);
    write_record(WalRecord::HARD_STATE, state.SerializeAsString());
  }

  std::uint32_t get_crc() const { return crc_; }

 private:
  std::ostream& output_;
  std::uint32_t crc_;
};

}  // namespace cedarline::directory::etcd
