#include "harness/checker/history_fixture.hpp"

namespace cedarline::harness {
namespace {

class Durability : public HistoryFixture {
 protected:
  void add_list_read(Duration time, DeviceIndex device,
                     const std::vector<record::ListDifference>& differences) {
    add_command(time, device, {9, CommandKind::list_contacts});
    for (record::ListDifference difference : differences) {
      difference.id = 9;
      add_record(time + 500ms, device, difference);
    }
  }

  const record::CommandSent addition{.kind = CommandKind::add_contact, .user = 7};
};

TEST_F(Durability, AcknowledgedContactThatIsReadBackPasses) {
  add_command(1s, 0, addition);
  add_list_read(161s, 0, {{.user = 7}});
  expect_pass();
  EXPECT_EQ(get_promise("durability").checked_count, 1);
}

TEST_F(Durability, ContactLostAfterACorrectReadFails) {
  add_command(1s, 0, addition);
  add_list_read(5s, 0, {{.user = 7}});
  add_list_read(161s, 0, {});
  expect_violation("durability", "user 7 not on the contact list");
}

TEST_F(Durability, LostRemovalOfAnImportedContactFails) {
  add_command(1s, 0, {.kind = CommandKind::remove_contact, .is_imported_contact = true, .user = 7});
  add_list_read(161s, 0, {});
  expect_violation("durability", "found user 7 on the contact list");
}

TEST_F(Durability, RollbackToAnOverwrittenValueFails) {
  add_command(1s, 0, {.kind = CommandKind::block_user, .user = 7});
  add_command(3s, 0, {.kind = CommandKind::unblock_user, .user = 7});
  add_list_read(161s, 0, {{.user = 7, .is_block_list = true}});
  expect_violation("durability", "block list");
}

TEST_F(Durability, ConcurrentWritesMayApplyInEitherOrder) {
  add_command(1s, 0, addition);
  add_command(1500ms, 0, {.id = 1, .kind = CommandKind::remove_contact, .user = 7});
  add_list_read(161s, 0, {{.user = 7}});
  expect_pass();
}

TEST_F(Durability, ReadThatOverlapsTheWriteMayMissIt) {
  add_command(1s, 0, addition);
  add_list_read(1999ms, 0, {});
  add_list_read(161s, 0, {{.user = 7}});
  expect_pass();
}

TEST_F(Durability, UnknownOutcomeMayApplyLater) {
  add_command(1s, 0, addition, ErrorCode::outcome_unknown);
  add_list_read(5s, 0, {});
  add_list_read(161s, 0, {{.user = 7}});
  expect_pass();
}

TEST_F(Durability, RefusedWriteThatAppliesFails) {
  add_command(1s, 0, addition, ErrorCode::unavailable);
  add_list_read(161s, 0, {{.user = 7}});
  expect_violation("durability", "no accepted command");
}

TEST_F(Durability, ChangeOfAnImportedListWithoutAWriteFails) {
  add_list_read(161s, 0, {{.user = 7}});
  expect_violation("durability", "differs from the import");
}

TEST_F(Durability, LostProfileUpdateFails) {
  add_command(1s, 0, {.kind = CommandKind::update_profile, .value = 5});
  add_command(161s, 0, {.kind = CommandKind::get_profile});
  expect_violation("durability", "display name 0");
}

TEST_F(Durability, OnlyTheNewPasswordMaySignIn) {
  add_command(1s, 0, {.kind = CommandKind::change_password, .value = 5});
  add_login(10s, 10, 0, record::SignInRefused{ErrorCode::wrong_password, 1000}, 0);
  add_login(20s, 11, 0, record::SignedIn{Epoch{2}}, 5);
  expect_pass();
  add_login(30s, 12, 0, record::SignedIn{Epoch{3}}, 0);
  expect_violation("durability", "found password 0");
}

TEST_F(Durability, LostAccountFails) {
  add_command(1s, 0, {.kind = CommandKind::create_account, .user = 2'000'000, .value = 5});
  add_login(161s, 10, 2'000'000, record::SignInRefused{ErrorCode::unknown_user, 1000}, 5);
  expect_violation("durability", "refused password 5");
}

TEST_F(Durability, StaleReadWithinTheClockErrorIsUnordered) {
  add_command(9990ms, 1, addition);
  add_takeover();
  add_list_read(11'050ms, 10, {});
  expect_violation("durability", "user 7");
  use_two_hosts();
  expect_pass();
  EXPECT_EQ(get_promise("durability").unordered_count, 1);
}

TEST_F(Durability, MissingReadBackMakesTheRunInvalid) {
  add_command(1s, 0, addition);
  expect_invalid("never read back");
}

}  // namespace
}  // namespace cedarline::harness
