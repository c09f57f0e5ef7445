#pragma once

#include "directory/supervisor/start_guard.hpp"

namespace cedarline::directory {

/// Runs the replica's etcd members, one after the other, on the calling thread.
class MemberSupervisor {
 public:
  /// The log is kept for absent replicas while it is smaller than `log_retention_size` bytes.
  MemberSupervisor(SupervisorState& state, MemberIo& io, std::uint64_t log_retention_size)
      : state_(state), io_(io), log_retention_size_(log_retention_size), guard_(state, io) {}

  /// Starts one member through the guard. Returns or throws once that member has been stopped.
  void run_member(const std::stop_token& stop_token);

 private:
  SupervisorState& state_;
  MemberIo& io_;
  std::uint64_t log_retention_size_;
  StartGuard guard_;
};

}  // namespace cedarline::directory
