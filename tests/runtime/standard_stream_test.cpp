#include "runtime/standard_stream.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <future>

#include <gtest/gtest.h>

#include "base/time.hpp"
#include "runtime/descriptor.hpp"

namespace cedarline::runtime {
namespace {

// A terminal can be stopped, and a pipe filled by another process, between poll(2) and write(2).
TEST(StandardStream, WriteReturnsIfTheDescriptorIsNoLongerWritable) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe2(ends.data(), O_CLOEXEC), 0);
  const Descriptor read_end(ends[0]);
  const Descriptor write_end(ends[1]);
  std::string contents(fcntl(write_end.get(), F_GETPIPE_SZ), 'x');
  ASSERT_EQ(write(write_end.get(), contents.data(), contents.size()), contents.size());

  auto error = std::async(std::launch::async,
                          [&] { return write_prefix(write_end.get(), "line\n") < 0 ? errno : 0; });
  EXPECT_EQ(error.wait_for(10s), std::future_status::ready);
  EXPECT_GT(read(read_end.get(), contents.data(), contents.size()), 0);
  EXPECT_EQ(error.get(), EINTR);
}

}  // namespace
}  // namespace cedarline::runtime
