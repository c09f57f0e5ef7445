#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class ResumeWait : public HistoryFixture {
 protected:
  void add_resume(Duration time, DeviceIndex device) {
    add_record(time, device, record::Started{.user = device, .has_state = true});
    add_record(time, device, record::AttemptStarted{overlay::AttemptKind::resume});
    add_record(time + 1s, device, record::SignedIn{Epoch{2}});
  }

  void set_outage(Duration time, bool is_active) {
    for (std::uint8_t replica = 0; replica < 5; ++replica) {
      add_record(time, no_device,
                 record::DirectoryFaultChanged{replica, DirectoryFault::kill, is_active});
    }
  }
};

TEST_F(ResumeWait, CountsFromTheStartOrTheReturnOfTheDirectoryToTheGrant) {
  add_resume(1s, 11);
  add_record(3s, 11, record::ResumeGranted{});
  set_outage(5s, true);
  add_resume(10s, 12);
  set_outage(40s, false);
  add_record(47s, 12, record::ResumeGranted{});
  expect_metric("resume_wait_p50", 2, 2);
  expect_metric("resume_wait_max", 7, 2);
}

TEST_F(ResumeWait, SessionThatIsOnlyConfirmedWaitsForEver) {
  add_resume(1s, 11);
  EXPECT_EQ(check_history().metrics.at("resume_wait_max").value, infinity);
}

}  // namespace
}  // namespace cedarline::harness
