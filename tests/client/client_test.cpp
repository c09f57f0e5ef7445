#include "cedarline/client.hpp"

#include <atomic>
#include <future>
#include <thread>

#include <gtest/gtest.h>

#include "client/account_file.hpp"
#include "config/network_file.hpp"
#include "runtime/socket_transport.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline {
namespace {

/// The network's only replica never answers.
class ClientTest : public ::testing::Test {
 protected:
  ClientTest() {
    config::write_network_file(options.network_file, {.replicas = {replica.get_local_address()},
                                                      .directory_key = {9},
                                                      .ticket_keys = {{1}},
                                                      .password_cost = {1, 8}});
  }

  const test::TemporaryDirectory root;
  runtime::EventLoop loop;
  const runtime::SocketTransport replica{loop, {.address = {0x7f000001, 0}}};
  ClientOptions options{.network_file = root.get_path() / "network.toml",
                        .state_directory = root.get_path() / "state",
                        .listen_address = "127.0.0.1:0"};
};

TEST_F(ClientTest, ServesManyThreadsAndBlockingCallsFromHandlers) {
  constexpr int thread_count = 4;
  constexpr int commands_per_thread = 200;
  std::atomic<int> reply_count = 0;
  std::promise<void> last_reply;
  Client client(options);
  const auto handle_reply = [&](const Reply& reply) {
    EXPECT_EQ(reply.error.value().code, ErrorCode::not_signed_in);
    EXPECT_FALSE(client.get_status().error);
    if (++reply_count == thread_count * commands_per_thread) {
      last_reply.set_value();
    }
  };
  std::array<std::jthread, thread_count> threads;
  for (std::jthread& thread : threads) {
    thread = std::jthread([&] {
      for (int index = 0; index < commands_per_thread; ++index) {
        client.submit_command({.kind = CommandKind::list_contacts}, handle_reply);
      }
    });
  }
  EXPECT_EQ(last_reply.get_future().wait_for(60s), std::future_status::ready);
}

TEST_F(ClientTest, CapturesOfAReplyHandlerAreDestroyedOnTheHandlerThread) {
  Client client(options);
  for (int index = 0; index < 2000; ++index) {
    std::thread::id handler_thread;
    std::promise<std::thread::id> destroying_thread;
    std::future<std::thread::id> future = destroying_thread.get_future();
    std::shared_ptr<void> capture(nullptr, [promise = std::move(destroying_thread)](void*) mutable {
      promise.set_value(std::this_thread::get_id());
    });
    client.submit_command({.kind = CommandKind::list_contacts},
                          [&, capture = std::move(capture)](const Reply&) {
                            handler_thread = std::this_thread::get_id();
                          });
    future.wait();
    ASSERT_EQ(future.get(), handler_thread);
  }
}

TEST_F(ClientTest, PcmFramesNeedTheirOptionAndExcludeOtherAudio) {
  std::array<std::int16_t, 320> samples{1};
  EXPECT_THROW(Client(options).send_pcm_frame(CallId{1}, samples), std::logic_error);
  options.audio.pcm_sample_rate = 16'000;
  EXPECT_FALSE(Client(options).receive_pcm_frame(CallId{1}, samples));
  EXPECT_EQ(samples[0], 0);
  options.audio.sound_device = "default";
  EXPECT_THROW(Client{options}, std::runtime_error);
}

TEST_F(ClientTest, DestructorAnswersOpenCommandsAndThoseOfTheLastHandler) {
  std::vector<ErrorCode> errors;
  {
    Client client(options);
    client.submit_command(
        {.kind = CommandKind::sign_in, .user = "ann", .password = "x"}, [&](const Reply& reply) {
          errors.push_back(reply.error.value().code);
          std::this_thread::sleep_for(100ms);
          client.submit_command({.kind = CommandKind::get_status}, [&](const Reply& late_reply) {
            errors.push_back(late_reply.error.value().code);
          });
        });
  }
  EXPECT_EQ(errors, (std::vector{ErrorCode::unavailable, ErrorCode::cancelled}));
}

TEST_F(ClientTest, DestructorReturnsAlthoughAHandlerAlwaysSubmitsAgain) {
  std::atomic<int> refusal_count = 0;
  constexpr int refusal_count_max = 1000;
  std::function<void(const Reply&)> submit_again;
  {
    Client client(options);
    submit_again = [&](const Reply& reply) {
      std::this_thread::sleep_for(10ms);
      if (!reply.error || ++refusal_count < refusal_count_max) {
        client.submit_command({.kind = CommandKind::get_status}, submit_again);
      }
    };
    submit_again({});
  }
  EXPECT_GT(refusal_count, 0);
  EXPECT_LT(refusal_count, refusal_count_max);
}

TEST_F(ClientTest, KeepsItsPortUnlessAnotherProgramHasTakenIt) {
  const auto get_address = [&] { return Client(options).get_status().status.local_address; };
  const std::string first_address = get_address();
  EXPECT_EQ(get_address(), first_address);
  const runtime::SocketTransport occupant(loop, {.address = parse_address(first_address).value()});
  EXPECT_NE(get_address(), first_address);
}

TEST_F(ClientTest, RefusesAnOversizedAudioFrame) {
  Client client(options);
  EXPECT_NO_THROW(client.send_audio_frame(CallId{1}, Bytes(400)));
  EXPECT_THROW(client.send_audio_frame(CallId{1}, Bytes(401)), std::length_error);
}

TEST_F(ClientTest, AccountFileIsGeneratedOnceAndMustBePrivate) {
  const auto path = root.get_path() / "account.toml";
  client::generate_account_file(path, "first");
  client::generate_account_file(path, "second");
  EXPECT_TRUE(client::load_account_file(path).user.starts_with("first."));
  std::filesystem::permissions(path, std::filesystem::perms::all);
  EXPECT_THROW(client::load_account_file(path), InputError);
}

}  // namespace
}  // namespace cedarline
