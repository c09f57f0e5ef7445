#pragma once

#include <queue>

#include "harness/load/emulated_witness.hpp"
#include "harness/load/user_operations.hpp"
#include "protocol/directory/evidence.hpp"

namespace cedarline::harness {

/// One thread's share of the supernodes and candidates, as the directory sees them. Each supernode
/// has its own socket, reports its role, acknowledges takeover notices and serves as a witness.
/// Candidates only report, from the supernodes' sockets.
class EmulatedPool {
 public:
  /// All `users` have sessions, and the first `supernode_count`, at least one, are supernodes.
  /// Throws std::system_error if the ports or descriptors run out.
  EmulatedPool(const LoadOptions& options, std::uint32_t thread_index,
               std::span<const LoadUser> users, std::size_t supernode_count,
               runtime::EventLoop& loop, RequestTable& requests, Random& random);

  /// To be called about once a millisecond.
  void send_due_reports(TimePoint now, bool offers_witnesses);
  LoadStatistics take_statistics() { return std::exchange(statistics_, {}); }

 private:
  struct Supernode {
    std::unique_ptr<runtime::SocketTransport> socket;
    EmulatedWitness witness;
    /// The nonces of the last notices with a lookup, the latest first.
    std::array<std::uint64_t, 16> lookup_nonces{};
  };
  struct Reporter {
    std::uint64_t cookie = 0;
    /// The directory's order, whose result is in the next report.
    std::optional<directory::AuditOrder> audit;
  };
  /// The due time, and the index in `users_`.
  using DueReport = std::pair<TimePoint, std::size_t>;

  Duration get_report_interval(std::size_t index) const;
  void fill_supernode_report(std::size_t index, bool offers_witness,
                             directory::proto::RoleReport& report);
  void send_report(const DueReport& due, bool offers_witness);
  OperationOutcome read_reply(std::size_t index, ByteView plaintext);
  void handle_datagram(TimePoint now, Supernode& supernode,
                       const runtime::ReceivedDatagram& datagram);

  const crypto::Suite& suite_ = crypto::get_sodium_suite();
  const LoadOptions& options_;
  std::span<const LoadUser> users_;
  RequestTable& requests_;
  Random& random_;
  std::deque<Supernode> supernodes_;
  std::vector<Reporter> reporters_;
  std::priority_queue<DueReport, std::vector<DueReport>, std::greater<>> due_reports_;
  /// Addresses from earlier replies, which stand for those of gossip.
  std::array<std::uint64_t, 4096> gossiped_addresses_{};
  LoadStatistics statistics_;
};

}  // namespace cedarline::harness
