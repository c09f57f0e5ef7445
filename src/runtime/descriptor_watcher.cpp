#include "runtime/descriptor_watcher.hpp"

#include <utility>

#include <asio/io_context.hpp>
#include <asio/posix/basic_stream_descriptor.hpp>

namespace cedarline::runtime {

struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  State(asio::io_context& io_context, int number) : descriptor(io_context, number) {}

  void wait_until_ready(asio::posix::descriptor_base::wait_type type,
                        std::function<void()> callback) {
    descriptor.async_wait(
        type, [self = shared_from_this(), callback = std::move(callback)](const std::error_code&) {
          // A wait that completed before the watcher's destruction is not cancelled by it.
          if (self->descriptor.is_open()) {
            callback();
          }
        });
  }

  asio::posix::basic_stream_descriptor<asio::io_context::executor_type> descriptor;
};

DescriptorWatcher::DescriptorWatcher(EventLoop& loop, int descriptor)
    : state_(std::make_shared<State>(loop.get_io_context(), descriptor)) {}

DescriptorWatcher::~DescriptorWatcher() { state_->descriptor.release(); }

void DescriptorWatcher::wait_until_readable(std::function<void()> callback) {
  state_->wait_until_ready(asio::posix::descriptor_base::wait_read, std::move(callback));
}

void DescriptorWatcher::wait_until_writable(std::function<void()> callback) {
  state_->wait_until_ready(asio::posix::descriptor_base::wait_write, std::move(callback));
}

}  // namespace cedarline::runtime
