#include <fmt/format.h>

#include "base/epoch.hpp"
#include "crypto/key_chain.hpp"
#include "directory/admin/admin_world.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct RevocationTest : AdminWorld, testing::WithParamInterface<AdminDevice::KindSelector> {};

TEST_P(RevocationTest, SessionCanNeitherRingNorDialNorWriteNorResume) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  const link::SessionId session = ann.get_session_id();
  const auto record = ann.session_record;
  const TimePoint permit_expiry = request_permit(ann, bob.get_session_id()).value().expiry;
  ASSERT_TRUE(admin.run_operation(GetParam(), "ann"));
  EXPECT_GE(network.now, permit_expiry);
  EXPECT_EQ(get_error_code(request_permit(bob, session)), ErrorCode::superseded);
  EXPECT_FALSE(change_list(ann, add_contact, "bob"));
  EXPECT_EQ(ann.count_events(EventKind::superseded), 1);

  ann.session_record = record;
  ann.restart_process();
  network.run_for(reply_deadline);
  EXPECT_FALSE(can_ring(ann));
}

TEST_P(RevocationTest, SignInThatWasGivenBeforeItIsRefused) {
  SessionDevice& device = add_device();
  device.hashing_duration = 2s;
  const CommandId id = device.start_command(make_sign_in("ann"));
  network.run_for(500ms);
  ASSERT_TRUE(admin.run_operation(GetParam(), "ann"));
  network.run_for(reply_deadline);
  EXPECT_TRUE(device.replies.at(id).error);
}

constexpr auto operation_names = std::to_array({"SignOut", "Suspension", "Deletion"});
INSTANTIATE_TEST_SUITE_P(Operations, RevocationTest,
                         testing::Values(&Operation::mutable_sign_out,
                                         &Operation::mutable_suspend_account,
                                         &Operation::mutable_delete_account),
                         [](const auto& info) { return operation_names.at(info.index); });

struct LifecycleTest : AdminWorld {
  void delete_and_register_again(const std::string& user) {
    ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, user));
    ASSERT_EQ(run_command(make_creation(user)), std::nullopt);
  }

  static Result<overlay::ContactAccess> fetch_access(SessionDevice& device, const std::string& user,
                                                     std::uint32_t key_version = 0) {
    return device.run_request<overlay::ContactAccess>(&peer::Session::fetch_contact_access,
                                                      crypto::derive_user_id(user), key_version);
  }

  static Command make_deletion(const std::string& guess = password) {
    return {.kind = delete_account, .password = guess};
  }

  bool does_store_contain(std::string_view text) const {
    return std::ranges::any_of(cluster.replicas[0].store.values, [&](const auto& entry) {
      return as_string_view(entry.second).find(text) != std::string_view::npos;
    });
  }
};

TEST_F(LifecycleTest, SuspensionLastsUntilItsEndAndKeepsTheData) {
  ASSERT_TRUE(change_list(add_signed_in_device("ann"), add_contact, "bob"));
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_suspend_account, "ann"));
  cluster.restart_replicas();
  EXPECT_EQ(run_command(make_sign_in("ann")), ErrorCode::account_suspended);
  EXPECT_EQ(run_command(make_creation("ann")), ErrorCode::account_exists);
  EXPECT_EQ(run_command(make_reset("ann", issue_token("ann"))), ErrorCode::account_suspended);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_reinstate_account, "ann"));
  EXPECT_EQ(fetch_list(add_signed_in_device("ann")).value().contacts.size(), 1U);
}

TEST_F(LifecycleTest, ImportedBlockHoldsAfterARevocationBeforeTheFirstSignIn) {
  cluster.import_account({.name = "dan", .blocked = {crypto::derive_user_id("eve")}}, password);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_sign_out, "dan"));
  EXPECT_EQ(get_error_code(request_permit(add_signed_in_device("dan"),
                                          add_signed_in_device("eve").get_session_id())),
            ErrorCode::blocked);
}

TEST_F(LifecycleTest, DeletionErasesTheData) {
  SessionDevice& ann = add_signed_in_device("ann");
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_FALSE(ann.run_command({.kind = update_profile, .display_name = "Ann Secret"}).error);
  ASSERT_TRUE(change_list(ann, add_contact, "bob"));
  ASSERT_TRUE(change_list(ann, block_user, "eve"));
  ann.get_session().store_presence(network.now, Presence::busy, {});
  ASSERT_TRUE(does_store_contain("Ann Secret"));
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, "ann"));

  EXPECT_FALSE(does_store_contain("Ann Secret"));
  EXPECT_EQ(run_command(make_sign_in("ann")), ErrorCode::unknown_user);
  EXPECT_EQ(get_error_code(change_list(bob, add_contact, "ann")), ErrorCode::unknown_user);
  EXPECT_EQ(get_error_code(fetch_location(bob, "ann")), ErrorCode::unknown_user);
  EXPECT_EQ(get_error_code(admin.run_operation(&Operation::mutable_get_account, "ann")),
            ErrorCode::unknown_user);
  ASSERT_EQ(run_command(make_creation("ann")), std::nullopt);
  const proto::AccountDescription account = export_account("ann");
  EXPECT_EQ(account.contact_count() + account.blocked_count() + account.chosen_presence(), 0U);
}

TEST_F(LifecycleTest, NewAccountOfTheNameIsNobodysContact) {
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_TRUE(change_list(bob, add_contact, "ann"));
  ASSERT_TRUE(change_list(bob, add_contact, "eve"));
  const overlay::PresenceKey old_key = fetch_list(bob).value().own_presence_key;
  ASSERT_TRUE(change_list(add_signed_in_device("ann"), add_contact, "bob")->access.presence_key);
  delete_and_register_again("ann");
  cluster.restart_replicas();

  SessionDevice& ann = add_signed_in_device("ann");
  EXPECT_FALSE(change_list(ann, add_contact, "bob").value().access.presence_key);
  EXPECT_FALSE(fetch_access(ann, "bob").value().presence_key);
  EXPECT_FALSE(fetch_list(ann).value().contacts.at(0).access.presence_key);
  EXPECT_FALSE(fetch_access(bob, "ann").value().presence_key);
  EXPECT_THAT(export_account("bob").contacts(), testing::ElementsAre("eve"));
  const overlay::ContactList list = fetch_list(bob).value();
  ASSERT_EQ(list.contacts.size(), 1U);
  EXPECT_GT(list.own_presence_key.version, old_key.version);

  EXPECT_TRUE(change_list(bob, add_contact, "ann").value().access.presence_key);
  EXPECT_TRUE(fetch_access(ann, "bob").value().presence_key);
}

TEST_F(LifecycleTest, ChangeOfAnotherContactDoesNotReviveADeletedOne) {
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_TRUE(change_list(bob, add_contact, "ann"));
  delete_and_register_again("ann");
  ASSERT_TRUE(change_list(bob, add_contact, "eve"));
  EXPECT_FALSE(
      change_list(add_signed_in_device("ann"), add_contact, "bob").value().access.presence_key);
}

TEST_F(LifecycleTest, DeletionEvadesNoBlock) {
  SessionDevice& bob = add_signed_in_device("bob");
  ASSERT_TRUE(change_list(bob, block_user, "ann"));
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, "ann"));
  EXPECT_THAT(fetch_list(bob).value().blocked_users, testing::ElementsAre("ann"));
  ASSERT_EQ(run_command(make_creation("ann")), std::nullopt);
  EXPECT_EQ(get_error_code(request_permit(bob, add_signed_in_device("ann").get_session_id())),
            ErrorCode::blocked);
}

TEST_F(LifecycleTest, NewAccountOfTheNameRepeatsNoEpochAndGetsNoEarlierPresenceKey) {
  SessionDevice& old_ann = add_signed_in_device("ann");
  const Epoch old_epoch = old_ann.get_session_id().epoch;
  const overlay::ContactList old_list = fetch_list(old_ann).value();
  delete_and_register_again("ann");
  SessionDevice& ann = add_signed_in_device("ann");
  EXPECT_FALSE(old_ann.get_session().get_session()->ticket.certificate.claims.is_name_reused);
  EXPECT_TRUE(ann.get_session().get_session()->ticket.certificate.claims.is_name_reused);
  EXPECT_GT(get_login_epoch(ann.get_session_id().epoch), get_login_epoch(old_epoch));
  EXPECT_GT(fetch_list(ann).value().list_version, old_list.list_version);
  const std::uint32_t old_version = old_list.own_presence_key.version;
  EXPECT_GT(fetch_access(ann, "ann", old_version).value().presence_key.value().version,
            old_version);
}

TEST_F(LifecycleTest, LateCopyOfTheCreationDoesNotReviveTheAccount) {
  SessionDevice& device = add_device();
  std::vector<Packet> packets;
  record_packets(device, packets, true);
  ASSERT_FALSE(device.run_command(make_creation("dan")).error);
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, "dan"));
  replay_packets(packets);
  EXPECT_EQ(run_command(make_sign_in("dan")), ErrorCode::unknown_user);
}

TEST_F(LifecycleTest, UserDeletesTheAccountOnceThePermitsHaveExpired) {
  SessionDevice& ann = add_signed_in_device("ann");
  const TimePoint permit_expiry = request_permit(ann, ann.get_session_id()).value().expiry;
  cluster.log_faults.duplicate_probability = 0.5;
  EXPECT_EQ(get_error_code(ann.run_command(make_deletion())), std::nullopt);
  EXPECT_GE(network.now, permit_expiry);
  EXPECT_FALSE(can_ring(ann));
  EXPECT_EQ(run_command(make_sign_in("ann")), ErrorCode::unknown_user);
}

TEST_F(LifecycleTest, DeletionNeedsTheCurrentSessionAndThePassword) {
  EXPECT_EQ(run_command(make_deletion()), ErrorCode::not_signed_in);
  SessionDevice& replaced = add_signed_in_device("ann");
  SessionDevice& ann = add_signed_in_device("ann");
  EXPECT_TRUE(replaced.run_command(make_deletion()).error);
  EXPECT_EQ(get_error_code(ann.run_command(make_deletion(""))), ErrorCode::invalid_argument);
  use_only_replica(0);
  for (int guess = 0; guess < 10; ++guess) {
    EXPECT_EQ(get_error_code(ann.run_command(make_deletion("wrong"))), ErrorCode::wrong_password);
  }
  EXPECT_EQ(get_error_code(ann.run_command(make_deletion())), ErrorCode::rate_limited);
  EXPECT_TRUE(can_ring(ann));
}

TEST_F(LifecycleTest, DeletionDuringAnInterruptedReadHidesNoOtherContact) {
  directory::ImportedAccount owner{.name = "owner"};
  std::set<std::string> expected_names;
  for (int index = 0; index < 1000; ++index) {
    const std::string name = fmt::format("c{}", index);
    cluster.import_account({.name = name}, password);
    owner.contacts.push_back(crypto::derive_user_id(name));
    expected_names.insert(name);
  }
  cluster.import_account(owner, password);
  const std::string first = std::ranges::min(expected_names, {}, crypto::derive_user_id);
  SessionDevice& device = add_signed_in_device("owner");
  std::size_t packet_count = 0;
  network.filter = [&](const Packet& packet) {
    return packet.source != device.host.address || ++packet_count <= 10;
  };
  ASSERT_FALSE(fetch_list(device));
  network.filter = nullptr;
  ASSERT_TRUE(admin.run_operation(&Operation::mutable_delete_account, first));
  ASSERT_TRUE(change_list(device, block_user, "eve"));

  std::set<std::string> names;
  const overlay::ContactList list = fetch_list(device).value();
  for (const overlay::ContactEntry& contact : list.contacts) {
    names.insert(contact.user_name);
  }
  expected_names.erase(first);
  EXPECT_EQ(names, expected_names);
}

}  // namespace
}  // namespace cedarline::test
