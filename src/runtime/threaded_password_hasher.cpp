#include "runtime/threaded_password_hasher.hpp"

#include <mutex>
#include <utility>
#include <vector>

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <sodium.h>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>

#include "base/constants.hpp"
#include "base/retry_after.hpp"
#include "runtime/late_hash_cache.hpp"
#include "wire/codec.hpp"

namespace cedarline::runtime {
namespace {

/// A command may need two hashes, so one that takes this long may have made it time out.
constexpr Duration late_hash_delay = command_timeout / 2;
/// After the last late hash. The digest of its input would make guessing the password cheap.
constexpr Duration late_hash_lifetime = 1min;

crypto::Digest compute_input_digest(const crypto::Suite& suite, std::string_view password,
                                    const crypto::Salt& salt, const crypto::PasswordCost& cost) {
  return suite.derive_key(suite.compute_hash(as_byte_view(password)), "late hash",
                          wire::Writer().write(salt, cost.pass_count, cost.memory_kib).get_view());
}

}  // namespace

struct ThreadedPasswordHasher::Worker {
  /// Abandons the queued hashes and waits for the running one.
  ~Worker() {
    pool.stop();
    pool.join();
  }

  /// Keeps a late hash for the command's retry, which would otherwise be as late.
  crypto::Key compute_hash(const crypto::Suite& suite, std::string_view password,
                           const crypto::Salt& salt, const crypto::PasswordCost& cost,
                           TimePoint request_time) {
    crypto::Digest digest = compute_input_digest(suite, password, salt, cost);
    const absl::Cleanup erase_digest = [&] { sodium_memzero(digest.data(), digest.size()); };
    if (const auto hash = late_hashes.find_hash(digest)) {
      return *hash;
    }
    const crypto::Key hash = suite.hash_password(password, salt, cost);
    if (read_boot_clock() - request_time >= late_hash_delay &&
        late_hashes.try_add_hash(digest, hash)) {
      expiry_timer.expires_after(late_hash_lifetime);
      expiry_timer.async_wait([this](std::error_code error) {
        if (!error) {
          late_hashes.erase_hashes();
        }
      });
    }
    return hash;
  }

  /// The newest job runs first: behind a burst, the commands of the oldest have timed out.
  void add_job(std::function<void()> job) {
    const std::scoped_lock lock(mutex);
    jobs.push_back(std::move(job));
    asio::post(pool, [this] { take_newest_job()(); });
  }

  std::function<void()> take_newest_job() {
    const std::scoped_lock lock(mutex);
    std::function<void()> job = std::move(jobs.back());
    jobs.pop_back();
    return job;
  }

  std::mutex mutex;
  std::vector<std::function<void()>> jobs;
  /// Only the pool's thread uses this and the timer.
  LateHashCache late_hashes;
  asio::thread_pool pool{1};
  asio::steady_timer expiry_timer{pool};
};

ThreadedPasswordHasher::ThreadedPasswordHasher(EventLoop& loop, const crypto::Suite& suite,
                                               std::function<void()> after_callback)
    : loop_(loop),
      suite_(suite),
      after_callback_(std::make_shared<std::function<void()>>(std::move(after_callback))) {}

ThreadedPasswordHasher::~ThreadedPasswordHasher() = default;

void ThreadedPasswordHasher::hash_password(std::string password, const crypto::Salt& salt,
                                           const crypto::PasswordCost& cost, Callback callback) {
  const auto deliver_hash = [this,
                             callback = std::move(callback)](const Result<crypto::Key>& hash) {
    loop_.post([hash, callback, liveness = std::weak_ptr(after_callback_)] {
      if (const auto after_callback = liveness.lock()) {
        callback(read_boot_clock(), hash);
        (*after_callback)();
      }
    });
  };
  const auto refuse_hash = [deliver_hash, cost] {
    deliver_hash(make_error(
        ErrorCode::unavailable,
        fmt::format("cannot allocate a thread and {} KiB to hash the password", cost.memory_kib),
        default_retry_after));
  };
  try {
    if (!worker_) {
      worker_ = std::make_unique<Worker>();
    }
  } catch (const std::exception&) {
    refuse_hash();
    return;
  }
  worker_->add_job([=, this, worker = worker_.get(), password = std::move(password),
                    request_time = read_boot_clock()]() mutable {
    try {
      deliver_hash(worker->compute_hash(suite_, password, salt, cost, request_time));
    } catch (const std::bad_alloc&) {
      refuse_hash();
    }
    sodium_memzero(password.data(), password.size());
  });
}

}  // namespace cedarline::runtime
