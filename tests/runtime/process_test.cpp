#include "runtime/process.hpp"

#include <array>
#include <csignal>
#include <thread>

#include <gtest/gtest.h>

#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::runtime {
namespace {

TEST(ChildProcess, LogsOutputAndReportsTheExitStatus) {
  const test::TemporaryDirectory root;
  ChildProcess child({.command = {"sh", "-c", "cat; echo $HOME; echo error >&2; exit 3"},
                      .environment = {"HOME=replaced"},
                      .log_file = root.get_path() / "log"});
  EXPECT_EQ(child.wait_for_exit(30s), 3);
  EXPECT_EQ(read_file(root.get_path() / "log"), "replaced\nerror\n");
}

TEST(ChildProcess, MissingProgramIsAnError) {
  EXPECT_THROW(ChildProcess({.command = {"/nonexistent/program"}}), std::system_error);
}

TEST(ChildProcess, ReportsAFatalSignalButNotAStop) {
  ChildProcess child({.command = {"sleep", "60"}});
  EXPECT_EQ(getpgid(child.get_pid()), getpgrp());
  child.send_signal(SIGSTOP);
  EXPECT_EQ(child.poll_exit(), std::nullopt);
  child.send_signal(SIGKILL);
  EXPECT_EQ(child.wait_for_exit(30s), 128 + SIGKILL);
}

TEST(ChildProcess, SignalReachesItsWholeProcessGroup) {
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  const Descriptor reader(ends[0]);
  ChildProcess child({.command = {"sh", "-c", "(echo; sleep 30; echo survived) & wait"},
                      .has_own_process_group = true,
                      .output_descriptor = Descriptor(ends[1]).get()});
  char output = 0;
  ASSERT_EQ(read(reader.get(), &output, 1), 1);
  child.send_signal(SIGKILL);
  EXPECT_EQ(read(reader.get(), &output, 1), 0);
}

TEST(ChildProcess, DiesWithTheThreadThatStartedIt) {
  std::optional<ChildProcess> child;
  std::thread([&] { child.emplace(ProcessOptions{.command = {"sleep", "60"}}); }).join();
  EXPECT_EQ(child->wait_for_exit(30s), 128 + SIGKILL);
}

}  // namespace
}  // namespace cedarline::runtime
