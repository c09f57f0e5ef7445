// Gives a replica, a session and a tunnel arbitrary datagrams, and arbitrary plaintexts under valid
// keys. The input is a sequence of (target, size, bytes).
#include "directory/core/authority.hpp"
#include "harness/engine/model_suite.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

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
    device_.run_command(make_sign_in("ann"));
    device_.restart_process();
    device_.start_tunnel();
    CEDARLINE_CHECK(device_.wait_until_signed_in(1s) && report_role(device_, Role::supernode));
    open_requests();
  }

  void run_step(std::uint8_t target, ByteView bytes) {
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
    network.run_for(4 * network.one_way_delay);
  }

 private:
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
  bool is_device_connected_ = true;
};

}  // namespace
}  // namespace cedarline::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  cedarline::test::DirectoryFuzzer fuzzer;
  for (cedarline::wire::Reader reader({data, size}); reader.get_remaining_size() > 0;) {
    const auto target = reader.read<std::uint8_t>();
    const std::size_t step_size = reader.read<std::uint8_t>();
    fuzzer.run_step(target, reader.read_bytes(std::min(step_size, reader.get_remaining_size())));
  }
  return 0;
}
