// Prints the state digest after each entry of a recorded log. Build it in the tree of the release
// that the log is named for.
#include <fmt/core.h>

#include "log_replay.hpp"

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: print_log_digests LOG_FILE\n");
    return 2;
  }
  cedarline::test::LogReplay replay;
  for (const cedarline::Bytes& entry : cedarline::test::read_recorded_log(arguments[1])) {
    replay.apply_entry(entry);
    fmt::print("{:016x}\n", replay.compute_digest());
  }
}
