#pragma once

#include <csignal>
#include <filesystem>
#include <memory>
#include <mutex>

#include "base/address.hpp"
#include "directory/etcd/member_client.hpp"
#include "runtime/log_output.hpp"
#include "runtime/process.hpp"

namespace cedarline::directory::etcd {

/// What every etcd process of one replica shares.
class Host {
 public:
  /// `socket_directory` exists. Its mode is set to 0700. `thread_count` is the replica's.
  /// Throws InputError if the installed etcd is not supported.
  Host(std::uint32_t replica_index, std::filesystem::path socket_directory, rpc::TlsFiles tls_files,
       std::uint32_t thread_count = 1);

  std::uint32_t get_replica_index() const { return replica_index_; }
  const rpc::TlsFiles& get_tls_files() const { return tls_files_; }

  /// Valid in this process only. It fits sockaddr_un however long the directory's path is.
  std::string get_socket_path(const std::string& socket_name) const;

  /// Deletes the previous process's client socket, and returns a name that no Client has dialled. A
  /// Client that reconnected to the isolated member would read entries that are not committed.
  std::string replace_client_socket() const;

  /// Runs `command`, which may start with NAME=VALUE, in the socket directory, without the ETCD_*
  /// and proxy variables of this process. The child stays in the process group, and dies with the
  /// calling thread.
  runtime::ProcessOptions make_process_options(const std::vector<std::string>& command) const;
  /// Runs it to its end. Returns whether it succeeded, and all that it printed.
  std::pair<bool, std::string> run_command(const std::vector<std::string>& command) const;

 private:
  std::uint32_t replica_index_;
  std::filesystem::path socket_directory_;
  runtime::Descriptor socket_directory_descriptor_;
  rpc::TlsFiles tls_files_;
  std::uint32_t thread_count_;
  runtime::LogPipe log_pipe_;
  /// Only the thread that starts members uses it.
  mutable std::uint64_t client_socket_number_ = 0;
};

/// Where the member in `slot` listens, given its replica's peer address.
Address get_member_address(const Address& peer_address, std::uint32_t slot);

/// The flags that name a new member and its cluster, for etcd and `etcdctl snapshot restore`.
std::vector<std::string> make_identity_flags(const recovery::MemberAddress& own_address,
                                             std::span<const recovery::MemberAddress> members);

/// A running etcd. Destroying it kills the process: a voter never runs again, so it has nothing
/// to save.
class MemberProcess {
 public:
  /// Starts an initial voter, from a restored seed, or a learner, from an empty `data_directory`.
  /// Its timeouts follow `rtt_max`, the round trip to the most distant replica.
  static std::unique_ptr<MemberProcess> start_clustered(
      const Host& host, const std::filesystem::path& data_directory, std::uint32_t slot,
      std::span<const recovery::MemberAddress> members, Duration rtt_max = {});

  MemberProcess(const Host& host, const std::filesystem::path& data_directory,
                const std::vector<std::string>& flags);

  const std::shared_ptr<MemberClient>& get_client() const { return client_; }
  std::optional<int> wait_for_exit(Duration timeout) { return process_->wait_for_exit(timeout); }
  /// Does not wait for the exit.
  void kill_process() { process_->send_signal(SIGKILL); }

  /// Runs `task` while every thread of the process is stopped. If another caller has paused it,
  /// this one either `waits` or does nothing.
  void run_while_paused(const std::function<void()>& task, bool waits = true);

 private:
  std::optional<runtime::ChildProcess> process_;
  std::shared_ptr<MemberClient> client_;
  std::mutex pause_mutex_;
};

}  // namespace cedarline::directory::etcd
