#pragma once

#include <deque>

#include "base/bytes.hpp"
#include "local_network/layout.hpp"
#include "runtime/process.hpp"
#include "runtime/termination_signal.hpp"

namespace cedarline::local_network {

struct RunningNode {
  explicit RunningNode(const NodeLayout& node_layout);

  NodeLayout layout;
  /// Where this run's output starts in the log file.
  std::uintmax_t log_offset;
  runtime::ChildProcess process;
};

/// The processes of `cedarline up`. They stop with it, and are never restarted.
class LocalNetwork {
 public:
  LocalNetwork(Layout layout, const runtime::TerminationSignal& signal);
  ~LocalNetwork();

  /// Returns true once a call has rung through the network, or false after a termination signal.
  /// Throws std::runtime_error if a node exits or the start times out.
  bool start_nodes();

  /// Reports each node that exits on standard error, until a termination signal arrives.
  void wait_for_termination();

  const Layout& get_layout() const { return layout_; }
  const std::deque<RunningNode>& get_replicas() const { return replicas_; }
  const std::deque<RunningNode>& get_supernodes() const { return supernodes_; }

 private:
  void wait_for_replicas();
  /// Repeats `notices` until no roster waits for their members, or until that cannot be the cause.
  void report_erasures(const std::vector<Bytes>& notices);
  void wait_for_supernodes();
  void wait_for_probe_call();
  /// Sleeps, and throws if the start cannot go on. `objective` names what is being waited for.
  void pause_start(Duration delay, std::string_view objective);

  Layout layout_;
  const runtime::TerminationSignal& signal_;
  TimePoint start_deadline_;
  std::deque<RunningNode> replicas_;
  std::deque<RunningNode> supernodes_;
};

}  // namespace cedarline::local_network
