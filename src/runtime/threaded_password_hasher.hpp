#pragma once

#include <memory>

#include "overlay/environment.hpp"
#include "runtime/event_loop.hpp"

namespace cedarline::runtime {

/// Runs Argon2id on one worker thread, which starts on first use. Destroy it with its peer.
class ThreadedPasswordHasher final : public overlay::PasswordHasher {
 public:
  /// `after_callback` runs after each delivered hash, normally to call NodeDriver::update_timer.
  ThreadedPasswordHasher(EventLoop& loop, const crypto::Suite& suite,
                         std::function<void()> after_callback);
  ~ThreadedPasswordHasher() override;

  void hash_password(std::string password, const crypto::Salt& salt,
                     const crypto::PasswordCost& cost, Callback callback) override;

 private:
  struct Worker;

  EventLoop& loop_;
  const crypto::Suite& suite_;
  std::shared_ptr<std::function<void()>> after_callback_;
  std::unique_ptr<Worker> worker_;
};

}  // namespace cedarline::runtime
