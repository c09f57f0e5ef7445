// The CPU time of a resume in the state machines of three replicas, with real cryptography and
// without sockets, etcd or RocksDB.
#include <benchmark/benchmark.h>

#include "crypto/user_name.hpp"
#include "directory/core/account.hpp"
#include "directory/core/authority.hpp"
#include "directory/core/directory.hpp"
#include "directory/core/store_format.hpp"
#include "protocol/directory/messages.pb.h"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr std::uint32_t replica_count = 3;
/// The tables are then far larger than the CPU's caches.
constexpr std::size_t user_count = 1'000'000;

std::string get_user_name(std::size_t index) { return "user" + std::to_string(index); }

/// Is also the replicas' transport, their log, and a store that discards writes.
class Tier final : private Transport, private ReplicatedLog, private KeyValueStore {
 public:
  Tier() {
    for (std::uint32_t index = 0; index < replica_count; ++index) {
      replicas_.push_back(
          std::make_unique<Directory>(now_, DirectoryConfig{policy_, index, replica_count, keys_},
                                      DirectoryEnvironment{*this, random_, suite_, *this, *this}));
    }
    now_ += permit_wait;
    run_batch();
    for (std::size_t index = 0; index < user_count; ++index) {
      add_password_sign_in(index);
      if (requests_.size() == 1000) {
        run_batch();
      }
    }
  }

  /// A prime stride scatters the accesses, and repeats no user within a batch.
  std::size_t draw_user_index() { return user_index_ = (user_index_ + 104'729) % user_count; }

  void add_resume(std::size_t index) {
    const CredentialId device = get_device(index);
    wire::Writer plaintext;
    add_request({DatagramType::resume_request, device,
                 authority_.derive_device_secret(keys_.generations[0], device)},
                plaintext
                    .write(ResumeRequest{.counter = ++resume_counters_[index],
                                         .login_epoch = generations_[index]})
                    .get_view());
  }

  void add_password_sign_in(std::size_t index) {
    const std::uint32_t generation = generations_[index]++;
    const ChallengeTag tag = authority_.derive_challenge_tag(
        keys_.generations[0], get_device(index), /*epoch_floor=*/0, generation, {.era = 1},
        derive_password_verifier(suite_, PasswordProof{}), false);
    proto::PasswordRequest request;
    request.set_user_name(get_user_name(index));
    request.mutable_sign_in()->mutable_proof()->resize(sizeof(PasswordProof));
    request.mutable_sign_in()->mutable_public_keys()->resize(sizeof(SessionPublicKeys));
    request.mutable_sign_in()->mutable_device_key()->resize(sizeof(crypto::PublicKey));
    request.mutable_sign_in()->mutable_challenge()->set_generation(generation);
    request.mutable_sign_in()->mutable_challenge()->set_clock_era(1);
    request.mutable_sign_in()->mutable_challenge()->set_tag(tag.data(), tag.size());
    add_request(password_key_, wire::serialize_message(request));
  }

  /// Serves the added requests through one log entry, and returns the number of sign-ins granted.
  std::uint64_t run_batch() {
    const std::uint64_t initial_count = count_grants();
    now_ += 100ms;  // Above every batch interval.
    for (const Bytes& request : std::exchange(requests_, {})) {
      replicas_[0]->handle_datagram(now_, {}, request);
    }
    replicas_[0]->handle_timeout(now_);
    for (const auto& replica : replicas_) {
      replica->handle_log_entry(now_, Revision{}, entry_);
    }
    return count_grants() - initial_count;
  }

 private:
  std::uint64_t count_grants() const {
    const DirectoryStatistics& statistics = replicas_[0]->get_statistics();
    return statistics.resume_count + statistics.password_sign_in_count;
  }

  CredentialId get_device(std::size_t index) const {
    return {crypto::derive_user_id(get_user_name(index)), authority_.derive_device_id(exchange_)};
  }

  void add_request(const RequestKey& key, ByteView plaintext) {
    requests_.push_back(to_bytes(encode_request(suite_, key, {.nonce = random_()}, plaintext)
                                     .pad_to(reply_overhead + grant_reply_size_max)
                                     .get_view()));
  }

  void send(const Endpoint& /*destination*/, ByteView /*datagram*/) override {}
  void append_entry(Bytes entry) override { entry_ = std::move(entry); }
  std::optional<Bytes> get_value(ByteView key) override {
    return key.front() == to_underlying(KeyPrefix::account) ? std::optional(account_)
                                                            : std::nullopt;
  }
  void put_value(ByteView /*key*/, ByteView /*value*/) override {}
  void erase_value(ByteView /*key*/) override {}
  void scan_prefix(ByteView /*prefix*/, const Visitor& /*visitor*/) override {}
  void commit_revision(Revision /*revision*/) override {}
  Revision get_revision() const override { return {}; }

  const crypto::Suite& suite_ = crypto::get_sodium_suite();
  /// Stands for every user's.
  const Bytes account_ =
      encode_account({.password_verifier = derive_password_verifier(suite_, PasswordProof{})});
  Policy policy_;
  SeededRandom random_{1};
  DirectoryKeys keys_ = derive_directory_keys(suite_, {});
  Authority authority_{suite_, keys_};
  ExchangeId exchange_{suite_.derive_exchange_keys({1}).public_key, keys_.generations[0].id};
  RequestKey password_key_{
      DatagramType::password_request, exchange_,
      authority_.derive_request_key(keys_.generations[0], {.key_id = exchange_}).value()};
  std::vector<std::uint32_t> generations_ = std::vector<std::uint32_t>(user_count);
  std::size_t user_index_ = 0;
  std::vector<std::uint32_t> resume_counters_ = std::vector<std::uint32_t>(user_count);
  TimePoint now_;
  std::vector<std::unique_ptr<Directory>> replicas_;
  std::vector<Bytes> requests_;
  Bytes entry_;
};

void measure_resumes(benchmark::State& state) {
  static Tier tier;
  const std::int64_t batch_size = state.range(0);
  while (state.KeepRunningBatch(batch_size)) {
    state.PauseTiming();
    for (std::int64_t index = 0; index < batch_size; ++index) {
      tier.add_resume(tier.draw_user_index());
    }
    state.ResumeTiming();
    CEDARLINE_CHECK(std::cmp_equal(tier.run_batch(), batch_size));
  }
}

BENCHMARK(measure_resumes)->Arg(1)->Arg(16)->Arg(256);

}  // namespace
}  // namespace cedarline::directory
