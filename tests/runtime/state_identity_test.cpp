#include "runtime/state_identity.hpp"

#include <gtest/gtest.h>

#include "runtime/files.hpp"
#include "support/temporary_directory.hpp"

namespace cedarline::runtime {
namespace {

TEST(StateIdentityTest, CopyIntoTheSamePathHasTheLocationButNotTheInstance) {
  const test::TemporaryDirectory parent;
  const std::filesystem::path state = parent.get_path() / "state";
  const std::filesystem::path copy = parent.get_path() / "copy";
  std::filesystem::create_directory(state);
  const overlay::StateIdentity original = read_state_identity(state);
  write_file_atomically(state / "session", "record");
  EXPECT_EQ(read_state_identity(state).instance, original.instance);

  std::filesystem::copy(state, copy);
  EXPECT_NE(read_state_identity(copy).location, original.location);
  std::filesystem::remove_all(state);
  std::filesystem::rename(copy, state);
  EXPECT_EQ(read_state_identity(state).location, original.location);
  EXPECT_NE(read_state_identity(state).instance, original.instance);
}

}  // namespace
}  // namespace cedarline::runtime
