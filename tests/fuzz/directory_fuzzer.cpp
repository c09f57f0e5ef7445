// Gives a replica, a session and a tunnel arbitrary datagrams, and arbitrary plaintexts under valid
// keys. The replica applies what it commits, and arbitrary entries too, and must then start from
// its store. The input is a sequence of (target, size, bytes).
#include "directory/core/authority.hpp"
#include "directory/core/log_entry.hpp"
#include "directory/core/store_format.hpp"
#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

/// The lower targets are datagrams.
enum class EntryTarget : std::uint8_t { entry = 252, batch, commands, session_command };

struct RecordedRequest {
  directory::RequestKey key;
  directory::RequestHeader header;
};

class DirectoryFuzzer : private DirectoryWorld {
 public:
  DirectoryFuzzer() : DirectoryWorld(1, harness::get_model_suite()) {
    network.filter = [this](const Packet& packet) {
      const auto request = directory::parse_request(packet.datagram);
      if (request && packet.source == device_.host.address) {
        requests_.push_back(
            {{request->type, request->key_id,
              authority_.derive_request_key(cluster.keys.generations[0], *request).value()},
             request->header});
        return is_device_connected_;
      }
      return true;
    };
    // With a key, it parses and verifies the history in a history_request.
    cluster.replicas[0].history_fence->set_signing_key(crypto::PublicKey{1});
    device_.run_command(make_sign_in("ann"));
    device_.restart_process();
    device_.start_tunnel();
    CEDARLINE_CHECK(device_.wait_until_signed_in(1s) && report_role(device_, Role::supernode));
    session_key_ = requests_.back().key;
    open_requests();
  }

  void run_step(std::uint8_t target, ByteView bytes) {
    if (target >= to_underlying(EntryTarget::entry)) {
      cluster.replicas[0].append_entry(build_entry(EntryTarget{target}, bytes));
    } else {
      send_datagram(target, bytes);
    }
    network.run_for(4 * network.one_way_delay);
  }

  void restart_replica() {
    cluster.restart_replica(0);
    network.run_for(4 * network.one_way_delay);
  }

 private:
  Bytes build_entry(EntryTarget target, ByteView bytes) const {
    wire::Writer entry;
    if (target == EntryTarget::entry) {
      return to_bytes(bytes);
    }
    if (target == EntryTarget::batch) {
      return to_bytes(entry.write(directory::format_version).write_bytes(bytes).get_view());
    }
    wire::Writer commands;
    if (target == EntryTarget::session_command) {
      // A parser merges concatenated messages.
      const auto& session = std::get<directory::CredentialId>(session_key_.id);
      directory::proto::Command prefix;
      prefix.set_user(to_underlying(session.user));
      prefix.set_session_id(session.id);
      prefix.set_sequence(1);
      commands.write(directory::CommandType::protobuf,
                     static_cast<std::uint16_t>(prefix.ByteSizeLong() + bytes.size()));
      wire::write_message(commands, prefix);
    }
    commands.write_bytes(bytes);
    entry.write(directory::format_version, directory::BatchHeader{},
                static_cast<std::uint32_t>(commands.size()));
    return to_bytes(entry.write_bytes(commands.get_view()).get_view());
  }

  void send_datagram(std::uint8_t target, ByteView bytes) {
    const RecordedRequest request = requests_[target / 4 % requests_.size()];
    const Address device_address = device_.host.address;
    const Address replica_address = cluster.replicas[0].host.address;
    const bool is_to_replica = (target & 1) != 0;
    wire::Writer datagram;
    if ((target & 2) == 0) {
      datagram.write_bytes(bytes);
    } else if (is_to_replica) {
      datagram = directory::encode_request(cluster.suite, request.key, request.header, bytes);
    } else {
      directory::write_reply(datagram, cluster.suite, request.key.key, request.header.nonce, 1,
                             bytes);
    }
    network.send_packet({is_to_replica ? device_address : replica_address,
                         {is_to_replica ? replica_address : device_address},
                         to_bytes(datagram.get_view())});
  }

  /// Leaves one request of each kind waiting for its reply.
  void open_requests() {
    is_device_connected_ = false;
    peer::Session& session = device_.get_session();
    const auto ignore_result = [](TimePoint, const auto&) {};
    session.request_permit(network.now, device_.get_session_id(), ignore_result);
    session.fetch_location_hint(network.now, UserId{1}, ignore_result);
    session.report_role(network.now, {}, ignore_result);
    session.fetch_contact_access(network.now, UserId{1}, 0, ignore_result);
    session.change_list(network.now, CommandKind::add_contact, "bob", ignore_result);
    session.fetch_contact_list(network.now, ignore_result);
    device_.start_command(make_sign_in("bob"));
  }

  directory::Authority authority_{cluster.suite, cluster.keys};
  SessionDevice& device_ = add_device();
  std::vector<RecordedRequest> requests_;
  directory::RequestKey session_key_;
  bool is_device_connected_ = true;
};

}  // namespace
}  // namespace cedarline::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cedarline::test::DirectoryFuzzer fuzzer;
  try {
    for (cedarline::wire::Reader reader({data, size}); reader.get_remaining_size() > 0;) {
      const auto target = reader.read<std::uint8_t>();
      const std::size_t step_size = reader.read<std::uint8_t>();
      fuzzer.run_step(target, reader.read_bytes(std::min(step_size, reader.get_remaining_size())));
    }
  } catch (const cedarline::InputError& error) {
    // An entry of a later format version is for a newer program.
    CEDARLINE_CHECK(std::string_view(error.what()).starts_with("a log entry has format version"));
    return 0;
  }
  fuzzer.restart_replica();
  return 0;
}
