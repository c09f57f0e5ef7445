#include <map>

#include <gtest/gtest.h>

#include "cedarline/client.hpp"

namespace cedarline {
namespace {

// Programs allocate these types, so another layout needs another minor version.
TEST(BinaryInterface, SizesOfThePublicTypesBelongToTheSoname) {
  const std::map<std::string, std::vector<std::size_t>> sizes_by_soname{
      {"0.1", {12, 48, 152, 40, 184, 336, 120, 112, 336}},
      {"0.2", {12, 48, 160, 40, 224, 384, 120, 112, 336}},
      {"0.3", {12, 56, 200, 80, 232, 600, 216, 128, 512}}};
  EXPECT_EQ(sizes_by_soname.at(CEDARLINE_SOVERSION),
            (std::vector{sizeof(SupernodeConfig), sizeof(Error), sizeof(Command), sizeof(Contact),
                         sizeof(Status), sizeof(Reply), sizeof(Event), sizeof(AudioOptions),
                         sizeof(ClientOptions)}));
}

}  // namespace
}  // namespace cedarline
