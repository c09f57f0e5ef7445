// Several front ends on their own threads, over one DirectoryCore.
#include <set>
#include <thread>

#include <gtest/gtest.h>

#include "crypto/user_name.hpp"
#include "directory/core/account_import.hpp"
#include "directory/core/front_end.hpp"
#include "support/memory_key_value_store.hpp"

namespace cedarline::directory {
namespace {

constexpr std::uint32_t thread_count = 4;
constexpr const char* user_name = "ann";
/// Time stands still, after the permit wait of the start.
constexpr TimePoint now{1min};
constexpr PasswordProof correct_proof{1};

class FrontEndThreadsTest : public testing::Test, private ReplicatedLog {
 protected:
  /// A front end, and a client that sends one request at a time to it.
  class Client final : private Transport {
   public:
    Client(FrontEndThreadsTest& test, std::uint32_t index)
        : test_(test),
          index_(index),
          random_(index),
          front_end_(test.core_, index, test.policy_, *this, random_) {}

    tl::expected<Epoch, ErrorCode> sign_in(const PasswordProof& proof) {
      const ExchangeId exchange{random_.draw_bytes<sizeof(crypto::PublicKey)>(),
                                test_.keys_.generations[0].id};
      key_ = {
          DatagramType::password_request, exchange,
          test_.core_.authority.derive_request_key(test_.keys_.generations[0], {.key_id = exchange})
              .value()};
      proto::PasswordRequest request;
      request.set_user_name(user_name);
      request.mutable_get_challenge();
      const auto response = wire::parse_message<proto::Response>(run_request(request).value());
      *request.mutable_sign_in()->mutable_challenge() = response.value().challenge();
      request.mutable_sign_in()->set_proof(proof.data(), proof.size());
      request.mutable_sign_in()->mutable_public_keys()->resize(sizeof(SessionPublicKeys));
      request.mutable_sign_in()->mutable_device_key()->resize(sizeof(crypto::PublicKey));
      return run_request(request).map(
          [](const Bytes& body) { return parse_grant(body).value().epoch; });
    }

   private:
    tl::expected<Bytes, ErrorCode> run_request(const proto::PasswordRequest& request) {
      reply_.clear();
      front_end_.handle_datagram(
          now, {},
          encode_request(test_.suite_, key_, {.nonce = random_()}, wire::serialize_message(request))
              .pad_to(envelope_size_max)
              .get_view());
      for (; reply_.empty(); std::this_thread::yield()) {
        front_end_.handle_timeout(now);
        front_end_.answer_requests(now, test_.take_requests(index_));
      }
      wire::Reader reader(reply_);
      if (const auto failure = read_reply_status(reader)) {
        return tl::unexpected(failure->code);
      }
      return to_bytes(reader.read_remaining());
    }

    void send(const Endpoint& /*destination*/, ByteView datagram) override {
      PlaintextBuffer buffer;
      reply_ = to_bytes(
          decrypt_reply(test_.suite_, key_.key, parse_answer(datagram).value(), buffer).value());
    }

    FrontEndThreadsTest& test_;
    std::uint32_t index_;
    SeededRandom random_;
    FrontEnd front_end_;
    RequestKey key_;
    Bytes reply_;
  };

  FrontEndThreadsTest() {
    const auto [key, value] = encode_imported_account(
        {.name = user_name, .password_verifier = derive_password_verifier(suite_, correct_proof)});
    store_.put_value(key, value);
  }

  /// Runs `attempt_count` sign-ins on each thread, while the calling thread applies the log.
  std::vector<tl::expected<Epoch, ErrorCode>> run_sign_ins(const PasswordProof& proof,
                                                           std::size_t attempt_count) {
    std::vector<tl::expected<Epoch, ErrorCode>> results(thread_count * attempt_count);
    std::atomic<std::uint32_t> running_count = thread_count;
    std::array<std::jthread, thread_count> threads;
    for (std::uint32_t index = 0; index < thread_count; ++index) {
      threads[index] = std::jthread([&, index] {
        Client client(*this, index);
        std::generate_n(&results[index * attempt_count], attempt_count,
                        [&] { return client.sign_in(proof); });
        --running_count;
      });
    }
    for (; running_count > 0; std::this_thread::yield()) {
      apply_entries();
    }
    return results;
  }

 private:
  void append_entry(Bytes entry) override {
    const std::scoped_lock lock(mutex_);
    entries_.push_back(std::move(entry));
  }

  void apply_entries() {
    std::unique_lock lock(mutex_);
    for (const Bytes& entry : std::exchange(entries_, {})) {
      lock.unlock();
      core_.apply_entry(now, Revision{++revision_}, entry,
                        [this](std::size_t index, PendingRequests requests) {
                          const std::scoped_lock queue_lock(mutex_);
                          applied_requests_[index].push_back(std::move(requests));
                        });
      lock.lock();
    }
  }

  PendingRequests take_requests(std::uint32_t index) {
    const std::scoped_lock lock(mutex_);
    PendingRequests requests;
    if (auto& queue = applied_requests_[index]; !queue.empty()) {
      requests = std::move(queue.front());
      queue.pop_front();
    }
    return requests;
  }

  const crypto::Suite& suite_ = crypto::get_sodium_suite();
  Policy policy_;
  DirectoryKeys keys_ = derive_directory_keys(suite_, {});
  test::MemoryKeyValueStore store_;
  DirectoryCore core_{
      TimePoint{},
      {.policy = policy_, .keys = keys_, .batch_interval = {}, .front_end_count = thread_count},
      suite_,
      1,
      *this,
      store_};
  std::uint64_t revision_ = 0;
  std::mutex mutex_;
  std::vector<Bytes> entries_;
  std::array<std::deque<PendingRequests>, thread_count> applied_requests_;
};

TEST_F(FrontEndThreadsTest, RacingSignInsOfOneUserGetDistinctEpochs) {
  std::set<Epoch> epochs;
  for (const auto& result : run_sign_ins(correct_proof, 50)) {
    if (result) {
      EXPECT_TRUE(epochs.insert(*result).second);
    } else {
      EXPECT_EQ(result.error(), ErrorCode::challenge_expired);
    }
  }
  EXPECT_FALSE(epochs.empty());
}

TEST_F(FrontEndThreadsTest, ThreadsShareTheLimitOnWrongPasswords) {
  constexpr std::ptrdiff_t guess_count_max = 10;
  const auto guess_count = std::ranges::count_if(
      run_sign_ins(PasswordProof{2}, 30),
      [](const auto& result) { return !result && result.error() == ErrorCode::wrong_password; });
  EXPECT_GE(guess_count, guess_count_max);
  EXPECT_LT(guess_count, guess_count_max + thread_count);
}

}  // namespace
}  // namespace cedarline::directory
