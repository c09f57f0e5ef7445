#include "runtime/threaded_password_hasher.hpp"

#include <utility>

#include <sodium.h>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

namespace cedarline::runtime {

struct ThreadedPasswordHasher::Worker {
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
  if (!worker_) {
    worker_ = std::make_unique<Worker>();
  }
  asio::post(worker_->pool, [this, password = std::move(password), salt, cost,
                             callback = std::move(callback)]() mutable {
    const crypto::Key hash = suite_.hash_password(password, salt, cost);
    sodium_memzero(password.data(), password.size());
    loop_.post([hash, callback = std::move(callback), liveness = std::weak_ptr(after_callback_)] {
      if (const auto after_callback = liveness.lock()) {
        callback(read_boot_clock(), hash);
        (*after_callback)();
      }
    });
  });
}

}  // namespace cedarline::runtime
