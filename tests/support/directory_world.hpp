// A network with a DirectoryCluster and SessionDevices, and the steps that their tests share.
#pragma once

#include "crypto/user_name.hpp"
#include "support/session_device.hpp"

namespace cedarline::test {

inline std::optional<ErrorCode> get_error_code(const Reply& reply) {
  return reply.error ? std::optional(reply.error->code) : std::nullopt;
}

template <typename Value>
std::optional<ErrorCode> get_error_code(const Result<Value>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

struct DirectoryWorld {
  static constexpr const char* password = "correct password";

  explicit DirectoryWorld(std::uint32_t replica_count = 3,
                          const crypto::Suite& suite = crypto::get_sodium_suite(),
                          std::uint64_t seed = 1)
      : cluster(network, replica_count, suite, seed) {
    for (const char* name : {"ann", "bob", "eve"}) {
      cluster.import_account({.name = name}, password);
    }
    network.run_for(permit_wait);
  }

  SessionDevice& add_device() {
    const auto index = static_cast<std::uint32_t>(devices.size());
    return devices.emplace_back(cluster, Address{0x0b000001 + (index % 4 << 16) + index, 5000});
  }

  static Command make_sign_in(const std::string& user, const std::string& guess = password) {
    return {.kind = CommandKind::sign_in, .user = user, .password = guess};
  }

  SessionDevice& add_signed_in_device(const std::string& user) {
    SessionDevice& device = add_device();
    CEDARLINE_CHECK(!device.run_command(make_sign_in(user)).error);
    return device;
  }

  /// Adds `count` accounts, each signed in on a device of its own.
  void add_users(std::size_t count) {
    for (std::size_t index = 0; index < count; ++index) {
      const std::string name = "user" + std::to_string(devices.size());
      cluster.import_account({.name = name}, password);
      add_signed_in_device(name);
    }
  }

  std::size_t count_signed_in() {
    return std::ranges::count_if(devices, &SessionDevice::is_signed_in);
  }

  /// Drops what clients send to the other replicas.
  void use_only_replica(std::size_t index) {
    network.filter = [this, index](const Packet& packet) {
      return !cluster.is_replica(packet.destination.address) ||
             packet.destination.address == cluster.replicas[index].host.address;
    };
  }

  /// Appends what `device` sends to `packets`.
  void record_packets(const SessionDevice& device, std::vector<Packet>& packets,
                      bool is_delivered) {
    network.filter = [&packets, source = device.host.address, is_delivered](const Packet& packet) {
      if (packet.source == source) {
        packets.push_back(packet);
      }
      return packet.source != source || is_delivered;
    };
  }

  void replay_packets(const std::vector<Packet>& packets) {
    CEDARLINE_CHECK(!packets.empty());
    network.filter = nullptr;
    for (const Packet& packet : packets) {
      network.send_packet(packet);
    }
    network.run_for(reply_deadline);
  }

  static Result<overlay::RingPermit> request_permit(SessionDevice& callee,
                                                    const link::SessionId& caller) {
    return callee.run_request<overlay::RingPermit>(&peer::Session::request_permit, caller);
  }

  /// Returns whether the directory lets the device's session ring.
  static bool can_ring(SessionDevice& device) {
    return device.is_signed_in() && request_permit(device, device.get_session_id()).has_value();
  }

  static Result<overlay::ListChangeResult> change_list(SessionDevice& device, CommandKind kind,
                                                       const std::string& user) {
    return device.run_request<overlay::ListChangeResult>(&peer::Session::change_list, kind, user);
  }

  static Result<overlay::ContactList> fetch_list(SessionDevice& device) {
    return device.run_request<overlay::ContactList>(&peer::Session::fetch_contact_list);
  }

  static Result<overlay::Location> fetch_location(SessionDevice& device, const std::string& user) {
    return device.run_request<overlay::Location>(&peer::Session::fetch_location_hint,
                                                 crypto::derive_user_id(user));
  }

  static Result<overlay::PoolSample> report_role(SessionDevice& device, Role role,
                                                 std::uint32_t free_slot_count = 100) {
    return device.run_request<overlay::PoolSample>(&peer::Session::report_role,
                                                   overlay::RoleReport{role, 10, free_slot_count});
  }

  TestNetwork network;
  DirectoryCluster cluster;
  std::deque<SessionDevice> devices;
};

}  // namespace cedarline::test
