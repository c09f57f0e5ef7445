#include <poll.h>

#include <gmock/gmock.h>
#include <nlohmann/json.hpp>

#include "api/command_table.hpp"
#include "cedarline/cedarline.h"
#include "client/message_queue.hpp"
#include "config/network_file.hpp"
#include "runtime/socket_transport.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline {
namespace {

using nlohmann::json;
using ::testing::HasSubstr;

std::string take_string(char* text) {
  const std::unique_ptr<char, void (*)(char*)> owner(text, cedarline_free_string);
  return text != nullptr ? text : "null";
}

/// The network's only replica never answers.
class CInterfaceTest : public ::testing::Test {
 protected:
  CInterfaceTest() {
    config::write_network_file(root.get_path() / "network.toml",
                               {.replicas = {replica.get_local_address()},
                                .directory_key = {9},
                                .ticket_keys = {{1}},
                                .password_cost = {1, 8}});
  }
  ~CInterfaceTest() override { cedarline_destroy_client(client); }

  /// Returns the error message.
  std::string create_client(json options = json::object()) {
    options.update({{"network_file", root.get_path() / "network.toml"},
                    {"state_directory", root.get_path() / "state"},
                    {"listen_address", "127.0.0.1:0"}});
    char* error = nullptr;
    client = cedarline_create_client(options.dump().c_str(), &error);
    EXPECT_NE(client == nullptr, error == nullptr);
    return take_string(error);
  }

  json execute_command(const char* request) {
    return json::parse(take_string(cedarline_execute_command(client, request)));
  }

  json receive_message(int timeout_ms) {
    return json::parse(take_string(cedarline_receive_message(client, timeout_ms)));
  }

  bool is_readable(int timeout_ms) {
    pollfd entry{cedarline_get_message_descriptor(client), POLLIN};
    return poll(&entry, 1, timeout_ms) == 1;
  }

  const test::TemporaryDirectory root;
  runtime::EventLoop loop;
  const runtime::SocketTransport replica{loop, {.address = {0x7f000001, 0}}};
  cedarline_client* client = nullptr;
};

TEST_F(CInterfaceTest, BadOptionIsNamed) {
  EXPECT_THAT(create_client({{"colour", 1}}), HasSubstr("unknown option \"colour\""));
  EXPECT_THAT(create_client({{"sends_telemetry", 0}}), HasSubstr("must be a boolean"));
  EXPECT_THAT(create_client({{"supernode_capacity", 4'294'967'297}}), HasSubstr("an integer"));
  EXPECT_THAT(create_client({{"supernode_capacity", 0}}), HasSubstr("from 1 to 100000"));
  EXPECT_THAT(create_client({{"supernode_mode", "sometimes"}}), HasSubstr("never"));
  EXPECT_THAT(create_client({{"pcm_sample_rate", 44100}}), HasSubstr("44100"));
  EXPECT_THAT(create_client({{"supernode_mode", "always"}, {"proxy_url", "127.0.0.1:1"}}),
              HasSubstr("behind a proxy"));
  for (const char* options : {"", "[]", "{}", static_cast<const char*>(nullptr)}) {
    EXPECT_EQ(cedarline_create_client(options, nullptr), nullptr);
  }
}

TEST_F(CInterfaceTest, EveryRequestGetsAReply) {
  create_client();
  EXPECT_EQ(execute_command(R"({"command":"get_status"})")["signed_in"], false);
  EXPECT_EQ(execute_command(R"({"id":"a","command":"get_status"})")["id"], "a");
  EXPECT_EQ(execute_command(R"({"command":"call","user":"bob","call_id":5})")["call_id"], 5);
  for (const char* request : {"", "\xff", R"({"command":"dance"})", R"({"command":"sign_in"})",
                              R"({"id":[],"command":"get_status"})"}) {
    EXPECT_EQ(execute_command(request)["error"], "invalid_argument") << request;
    EXPECT_EQ(cedarline_submit_command(client, request), CEDARLINE_OK);
    EXPECT_EQ(receive_message(30'000)["error"], "invalid_argument") << request;
  }
  EXPECT_EQ(execute_command(std::string((1 << 20) + 1, ' ').c_str())["error"], "limit_exceeded");
}

TEST_F(CInterfaceTest, DescriptorIsReadableWhileAMessageWaits) {
  create_client();
  EXPECT_FALSE(is_readable(0));
  EXPECT_EQ(receive_message(1), nullptr);
  ASSERT_EQ(cedarline_submit_command(client, R"({"id":7,"command":"get_status"})"), CEDARLINE_OK);
  EXPECT_TRUE(is_readable(30'000));
  EXPECT_EQ(receive_message(-1)["id"], 7);
  EXPECT_FALSE(is_readable(0));
}

TEST_F(CInterfaceTest, UnreadRepliesAreLimitedAndNoneIsLost) {
  create_client();
  const char* request = R"({"id":1,"command":"answer","call_id":1})";
  for (std::size_t index = 0; index < client::MessageQueue::replies_max; ++index) {
    ASSERT_EQ(cedarline_submit_command(client, request), CEDARLINE_OK);
  }
  EXPECT_EQ(cedarline_submit_command(client, request), CEDARLINE_LIMIT_EXCEEDED);
  for (std::size_t index = 0; index < client::MessageQueue::replies_max; ++index) {
    ASSERT_EQ(receive_message(30'000)["error"], "unknown_call");
  }
  EXPECT_EQ(cedarline_submit_command(client, request), CEDARLINE_OK);
}

TEST_F(CInterfaceTest, MisuseIsAStatus) {
  create_client({{"pcm_sample_rate", 8000}});
  std::array<std::int16_t, 160> samples{1};
  EXPECT_EQ(cedarline_send_pcm_frame(client, 1, samples.data(), 159), CEDARLINE_INVALID_ARGUMENT);
  EXPECT_EQ(cedarline_send_pcm_frame(client, 1, nullptr, 160), CEDARLINE_INVALID_ARGUMENT);
  EXPECT_EQ(cedarline_send_pcm_frame(nullptr, 1, samples.data(), 160), CEDARLINE_INVALID_ARGUMENT);
  EXPECT_EQ(cedarline_receive_pcm_frame(client, 1, samples.data(), 160), CEDARLINE_NOT_CONNECTED);
  EXPECT_EQ(samples[0], 0);
  EXPECT_EQ(cedarline_submit_command(client, nullptr), CEDARLINE_INVALID_ARGUMENT);
  EXPECT_EQ(cedarline_execute_command(nullptr, "{}"), nullptr);
  EXPECT_EQ(cedarline_receive_message(nullptr, -1), nullptr);
}

TEST(CInterface, DescribesEveryCommandOfTheTable) {
  const json commands = json::parse(take_string(cedarline_describe_commands()));
  EXPECT_EQ(commands.size(), api::get_commands().size());
  EXPECT_EQ(commands.at(1)["parameters"], json::parse(R"([
      {"name":"user","type":"string","required":true},
      {"name":"password","type":"string","required":false},
      {"name":"presence","type":"string","required":false},
      {"name":"token","type":"string","required":false}])"));
}

TEST(MessageQueue, OneWarningReplacesTheEventsPastTheLimitAndRepliesStay) {
  client::MessageQueue queue;
  for (std::size_t index = 0; index < client::MessageQueue::events_max + 10; ++index) {
    queue.push_event("event");
  }
  ASSERT_TRUE(queue.try_reserve_reply());
  queue.push_reply("reply");
  for (std::size_t index = 0; index < client::MessageQueue::events_max; ++index) {
    ASSERT_EQ(queue.pop_message(0ms), "event");
  }
  EXPECT_THAT(queue.pop_message(0ms).value(), HasSubstr("events were dropped"));
  EXPECT_EQ(queue.pop_message(0ms), "reply");
  EXPECT_EQ(queue.pop_message(0ms), std::nullopt);
}

}  // namespace
}  // namespace cedarline
