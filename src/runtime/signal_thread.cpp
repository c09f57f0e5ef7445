#include "runtime/signal_thread.hpp"

#include <list>

#include <asio/signal_set.hpp>
#include <asio/thread_pool.hpp>

namespace cedarline::runtime {
namespace {

void wait_for_signal(asio::signal_set& signals, std::function<void(int)> callback) {
  signals.async_wait(
      [&signals, callback = std::move(callback)](const std::error_code& error, int signal_number) {
        if (!error) {
          wait_for_signal(signals, callback);
          callback(signal_number);
        }
      });
}

}  // namespace

struct SignalThread::State {
  asio::thread_pool pool{1};
  std::list<asio::signal_set> signal_sets;
};

SignalThread::SignalThread() : state_(std::make_unique<State>()) {}

SignalThread::~SignalThread() {
  state_->pool.stop();
  state_->pool.join();
}

void SignalThread::watch_signals(std::initializer_list<int> signal_numbers,
                                 std::function<void(int)> callback) {
  asio::signal_set& signals = state_->signal_sets.emplace_back(state_->pool);
  for (const int signal_number : signal_numbers) {
    signals.add(signal_number);
    // Asio omits SA_RESTART, without which the blocking calls of any thread could fail with EINTR.
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    action.sa_flags |= SA_RESTART;
    sigaction(signal_number, &action, nullptr);
  }
  wait_for_signal(signals, std::move(callback));
}

}  // namespace cedarline::runtime
