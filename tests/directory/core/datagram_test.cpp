#include <gmock/gmock.h>

#include "protocol/directory/session_request.hpp"
#include "support/directory_world.hpp"

namespace cedarline::test {
namespace {

namespace proto = directory::proto;

class DatagramTest : public testing::Test, public DirectoryWorld {
 protected:
  /// Records one request of each kind.
  DatagramTest() {
    SessionDevice& device = add_device();
    record_packets(device, requests, true);
    device.run_command({CommandKind::create_account, "new", password});
    device.run_command(make_sign_in("new"));
    device.restart_process();
    EXPECT_TRUE(change_list(device, CommandKind::add_contact, "bob") && fetch_list(device) &&
                report_role(device, Role::supernode) && fetch_location(device, "new") &&
                can_ring(device));
    network.run_for(reply_deadline);
    device.host.node = nullptr;  // It would go on to survey the replicas.
  }

  std::vector<Packet> requests;
  directory::Directory& replica = *cluster.replicas[0].directory;
};

TEST_F(DatagramTest, NoAnswerIsLargerThanItsRequestEvenWithoutPadding) {
  requests.push_back({.datagram = directory::encode_status_request(1)});
  std::size_t answer_count = 0;
  // The source port of each request is its size.
  network.filter = [&](const Packet& answer) {
    ++answer_count;
    EXPECT_LE(answer.datagram.size(), answer.destination.address.port);
    return false;
  };
  for (const Packet& request : requests) {
    for (std::size_t size = request.datagram.size(); size > 7; size -= 7) {
      replica.handle_datagram(network.now, {{0x0c000001, static_cast<std::uint16_t>(size)}},
                              ByteView(request.datagram).first(size));
    }
    network.run_for(reply_deadline);
  }
  EXPECT_GE(answer_count, requests.size());
}

TEST_F(DatagramTest, EveryCorruptedRequestIsDroppedAndCounted) {
  bool is_version_corrupted = false;
  network.filter = [&](const Packet& packet) {
    EXPECT_TRUE(is_version_corrupted && directory::is_version_notice(packet.datagram))
        << "a corrupted request was answered";
    return false;
  };
  std::size_t corrupted_count = 0;
  for (const Packet& request : requests) {
    const auto envelope = directory::parse_request(request.datagram).value();
    if (envelope.type == directory::DatagramType::probe_request) {
      continue;  // It has no key, and is answered only with a cookie.
    }
    const std::size_t size = envelope.associated_data.size() + envelope.ciphertext.size();
    for (std::size_t index = 0; index < size; ++index, ++corrupted_count) {
      Bytes datagram = request.datagram;
      datagram[index] ^= 0x40;
      is_version_corrupted = index == 0;
      replica.handle_datagram(network.now, {request.source}, datagram);
    }
  }
  network.run_for(reply_deadline);
  EXPECT_EQ(
      replica.get_statistics().drops.malformed + replica.get_statistics().drops.unauthenticated,
      corrupted_count);
}

TEST_F(DatagramTest, FloodedReplicaAnswersOnlyTheProbesWithACookie) {
  const auto count_answers = [&](const directory::RequestHeader& header) {
    const std::uint64_t initial_count = replica.get_statistics().cookie_count;
    const wire::Writer probe = directory::encode_request(
        crypto::get_sodium_suite(), {.type = directory::DatagramType::probe_request}, header, {});
    replica.handle_datagram(network.now, {{0x0c000001, 1}}, probe.get_view());
    return replica.get_statistics().cookie_count - initial_count;
  };
  const auto resume = std::ranges::find_if(requests, [](const Packet& packet) {
    return directory::parse_request(packet.datagram).value().type ==
           directory::DatagramType::resume_request;
  });
  network.filter = [](const Packet&) { return false; };
  replica.set_queue_delay(400ms);
  for (int step = 0; step < 4000; ++step) {
    replica.handle_datagram(network.now, {resume->source}, resume->datagram);
    network.run_for(100us);
  }
  EXPECT_EQ(count_answers({.nonce = 1}), 0);
  EXPECT_EQ(count_answers({.nonce = 1, .cookie = 1}), 1);
}

TEST_F(DatagramTest, StatusQueryReturnsTheReplicaStatus) {
  Bytes reply;
  network.filter = [&](const Packet& packet) {
    reply = packet.datagram;
    return false;
  };
  replica.handle_datagram(network.now, {}, directory::encode_status_request(7));
  EXPECT_FALSE(directory::parse_status_reply(reply, 8));
  const directory::ReplicaStatus status = directory::parse_status_reply(reply, 7).value();
  EXPECT_EQ(status, replica.get_status(network.now));
  EXPECT_TRUE(status.is_serving);
  EXPECT_EQ(status.supernode_count, 1);
  EXPECT_EQ(status.free_slot_count, 100);
}

proto::Response make_largest_response(std::size_t contact_count, std::size_t name_size) {
  proto::Response response;
  proto::Access& access = *response.mutable_own_access();
  access.set_list_version(UINT32_MAX);
  access.set_presence_key_version(UINT32_MAX);
  access.set_presence_key(std::string(sizeof(crypto::ShortKey), 'k'));
  for (std::size_t index = 0; index < contact_count; ++index) {
    (*response.add_contacts() = access).set_user_name(std::string(name_size, 'n'));
  }
  response.set_contact_count(contacts_max);
  response.set_blocked_count(blocked_users_max);
  response.set_has_retired_presence_key(true);
  return response;
}

TEST(ReplySizeTest, LargestRepliesFitThePaddingOfTheirRequests) {
  EXPECT_LT(make_largest_response(directory::contacts_per_page, user_name_size_max).ByteSizeLong(),
            directory::reply_plaintext_size_max);
  proto::Response blocked_page = make_largest_response(0, 0);
  for (std::size_t index = 0; index < directory::blocked_users_per_page; ++index) {
    blocked_page.add_blocked_names(std::string(user_name_size_max, 'n'));
  }
  EXPECT_LT(blocked_page.ByteSizeLong(), directory::reply_plaintext_size_max);

  proto::SessionRequest write;
  for (std::size_t count = 1; count <= directory::changes_per_write_max; ++count) {
    write.mutable_change_lists()->add_changes();
    EXPECT_LT(make_largest_response(count, 0).ByteSizeLong(), directory::get_reply_size_max(write));
  }
  EXPECT_LE(directory::get_reply_size_max(write), directory::reply_plaintext_size_max);
}

}  // namespace
}  // namespace cedarline::test
