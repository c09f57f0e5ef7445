#pragma once

#include <memory>

#include "base/node.hpp"
#include "base/random.hpp"
#include "directory/core/config.hpp"
#include "directory/core/statistics.hpp"
#include "directory/core/storage.hpp"
#include "protocol/directory/status.hpp"

namespace cedarline::directory {

struct DirectoryEnvironment {
  Transport& transport;
  /// Must give a different sequence after each restart.
  Random& random;
  const crypto::Suite& suite;
  ReplicatedLog& log;
  KeyValueStore& store;
};

/// One replica on one thread: a DirectoryCore and a FrontEnd.
///
/// A replica answers a request only once the log has returned an entry that it proposed after
/// the request arrived, so a stale or isolated replica is silent, never wrong. It proposes lost
/// entries again by itself, and an empty entry each second when idle.
class Directory final : public Node {
 public:
  /// Loads the session table from the store, and throws InputError for an unknown format. After
  /// replacing the store's contents, construct a new Directory.
  Directory(TimePoint now, const DirectoryConfig& config, const DirectoryEnvironment& environment);
  ~Directory() override;

  /// Takes the datagrams of wire::Family::directory and wire::Family::tunnel.
  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override;

  /// Applies the entry and commits the store at `revision`. The permit wait counts from `now`, so
  /// read the clock after receiving the entry. Never call it from within append_entry.
  void handle_log_entry(TimePoint now, Revision revision, ByteView entry);

  /// Sets how long the datagrams that follow have waited in the socket's receive queue.
  void set_queue_delay(Duration queue_delay);

  /// Replaces DirectoryConfig::sign_in_capacity.
  void set_sign_in_capacity(double sign_ins_per_second);
  /// Requires the same root secret.
  void set_keys(DirectoryKeys keys);

  /// Returns DirectoryConfig::roster_record for the next start, if it has changed.
  std::optional<proto::RosterRecord> take_roster_record();

  DirectoryStatistics get_statistics() const;
  ReplicaStatus get_status(TimePoint now) const;

 private:
  struct Components;
  std::unique_ptr<Components> components_;
};

}  // namespace cedarline::directory
