#pragma once

#include "directory/disk/checksum.hpp"
#include "directory/etcd/wal.hpp"
#include "directory/etcd/wal.pb.h"

namespace cedarline::directory::etcd {

struct WalWriter {
  void add_record(WalRecord::Type type, const std::string& data = {}) {
    crc = compute_crc32c(data, crc);
    WalRecord record;
    record.set_type(type);
    record.set_crc(crc);
    record.set_data(data);
    bytes += encode_wal_frame(record);
  }

  template <typename Message>
  void add_position(WalRecord::Type type, RaftPosition position) {
    Message message;
    message.set_term(position.term);
    message.set_index(position.index);
    add_record(type, message.SerializeAsString());
  }

  void add_entry(RaftPosition position) { add_position<WalEntry>(WalRecord::ENTRY, position); }

  void add_commit(RaftPosition position) {
    WalHardState state;
    state.set_term(position.term);
    state.set_commit(position.index);
    add_record(WalRecord::HARD_STATE, state.SerializeAsString());
  }

  std::uint32_t crc = 0;
  std::string bytes;
};

}  // namespace cedarline::directory::etcd
