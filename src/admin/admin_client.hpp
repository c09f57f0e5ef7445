#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/node.hpp"
#include "base/random.hpp"
#include "overlay/config.hpp"
#include "protocol/directory/admin.hpp"
#include "protocol/directory/envelope.hpp"

namespace cedarline::admin {

/// Runs one administrative operation at a time against the directory. For a recorded one it first
/// reads the position to sign. It then repeats the signed request, at each replica in turn, until
/// the operation is complete, and fetches the further parts of the response from that replica.
class AdminClient final : public Node {
 public:
  using Outcome = Result<directory::proto::AdminResponse>;

  /// The replicas of `network` are resolved.
  AdminClient(const crypto::Suite& suite, Random& random, Transport& transport,
              overlay::NetworkConfig network, const crypto::SigningKeyPair& admin_keys)
      : suite_(suite),
        random_(random),
        transport_(transport),
        network_(std::move(network)),
        admin_keys_(admin_keys) {}

  void start_operation(TimePoint now, const directory::proto::AdminOperation& operation,
                       TimePoint deadline);
  /// Set by the deadline. A refusal of the directory is an error too.
  const std::optional<Outcome>& get_outcome() const { return outcome_; }

  void handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) override;
  void handle_timeout(TimePoint now) override;
  TimePoint poll_timeout() const override {
    return outcome_ ? no_deadline
                    : std::min({deadline_, rejection_deadline_, exchange_.retransmit_time});
  }

 private:
  /// The response that is being received.
  struct Download {
    Endpoint source;
    std::uint64_t response_id = 0;
    std::uint32_t part_count = 0;
    /// All lower indexes have been requested.
    std::uint32_t next_index = 0;
    std::map<std::uint32_t, std::string> parts;
    int stall_count = 0;
  };

  /// One signed request. Its ephemeral key identifies it to the directory.
  struct Exchange {
    crypto::ExchangeKeyPair keys;
    directory::RequestKey request_key;
    directory::proto::AdminEnvelope envelope;
    bool is_position_read = false;
    std::set<std::uint64_t> nonces;
    std::size_t transmission_count = 0;
    TimePoint retransmit_time = no_deadline;
    std::optional<Download> download;
  };

  void start_exchange(TimePoint now, const directory::proto::AdminRequest& request);
  void derive_request_key();
  void send_envelope(const Endpoint& destination, const directory::proto::AdminEnvelope& envelope);
  void request_part(std::uint32_t index);
  void handle_network_reply(ByteView signed_form);
  void handle_part(TimePoint now, const Endpoint& source, directory::proto::ResponsePart part);
  void handle_response(TimePoint now, directory::proto::AdminResponse response);
  tl::unexpected<Error> describe_timeout() const;

  const crypto::Suite& suite_;
  Random& random_;
  Transport& transport_;
  overlay::NetworkConfig network_;
  const crypto::SigningKeyPair admin_keys_;
  std::size_t replica_index_ = 0;

  directory::proto::AdminOperation operation_;
  TimePoint deadline_ = no_deadline;
  Exchange exchange_;
  /// The replicas that do not know the admin key, until another has accepted it.
  std::set<Address> rejecting_replicas_;
  TimePoint rejection_deadline_ = no_deadline;
  bool is_key_accepted_ = false;
  bool is_network_key_rejected_ = false;
  /// The directory has applied the operation, but the replaced session may still ring.
  bool is_pending_ = false;
  std::optional<Outcome> outcome_;
};

}  // namespace cedarline::admin
