// Part of every test program: a test fails if a component has sent more than a link carries.
#include <gtest/gtest.h>

#include "link/oversized_payloads.hpp"

namespace cedarline::test {
namespace {

class OversizedPayloadCheck final : public testing::EmptyTestEventListener {
  void OnTestEnd(const testing::TestInfo& /*test*/) override {
    EXPECT_EQ(link::oversized_payload_count.exchange(0), 0);
  }
};

const bool is_registered = [] {
  testing::UnitTest::GetInstance()->listeners().Append(new OversizedPayloadCheck);
  return true;
}();

}  // namespace
}  // namespace cedarline::test
