#include "runtime/threaded_password_hasher.hpp"

#include <mutex>
#include <utility>
#include <vector>

#include <fmt/format.h>
#include <sodium.h>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include "base/retry_after.hpp"

namespace cedarline::runtime {

struct ThreadedPasswordHasher::Worker {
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
  /// Its destructor abandons the queued hashes and waits for the running one.
  asio::thread_pool pool{1};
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
  worker_->add_job([=, this, password = std::move(password)]() mutable {
    try {
      deliver_hash(suite_.hash_password(password, salt, cost));
    } catch (const std::bad_alloc&) {
      refuse_hash();
    }
    sodium_memzero(password.data(), password.size());
  });
}

}  // namespace cedarline::runtime
