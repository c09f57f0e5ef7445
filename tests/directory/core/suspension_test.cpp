// No write is acknowledged or applied behind a suspension in the log. These replicas have no other
// notice of it, like one that was paused during the operator's command.
#include "directory/core/suspension.hpp"

#include <gtest/gtest.h>

#include "directory/core/log_entry.hpp"
#include "directory/core/store_format.hpp"
#include "support/wire_session.hpp"

namespace cedarline::test {
namespace {

class SuspensionTest : public testing::Test, public DirectoryWorld {
 protected:
  void commit_change(std::uint32_t previous_sequence, bool is_suspended) {
    wire::Writer command;
    directory::write_command(
        command, directory::make_suspension_command(previous_sequence, is_suspended, 1));
    Bytes entry;
    directory::append_values(entry, directory::format_version, directory::BatchHeader{},
                             static_cast<std::uint32_t>(command.size()));
    directory::append_elements(entry, command.get_view());
    cluster.replicas[0].append_entry(entry);
    network.run_for(1s);
  }

  std::optional<ErrorCode> add_contact(const std::string& user) {
    return get_error_code(change_list(device, CommandKind::add_contact, user));
  }

  Bytes get_stored_account() const {
    const directory::StoreKey key = directory::encode_store_key(
        directory::KeyPrefix::account, to_underlying(crypto::derive_user_id("ann")));
    return cluster.create_backup().at(std::string(as_string_view(key)));
  }

  SessionDevice& device = add_signed_in_device("ann");
};

TEST_F(SuspensionTest, NoWriteOrSignInSucceedsAlsoAfterARestartOfEveryReplica) {
  const Bytes account = get_stored_account();
  commit_change(0, true);
  EXPECT_EQ(add_contact("bob"), ErrorCode::outcome_unknown);
  EXPECT_EQ(get_stored_account(), account);
  cluster.restart_replicas();
  EXPECT_EQ(get_error_code(add_device().run_command(make_sign_in("bob"))), ErrorCode::unavailable);
}

TEST_F(SuspensionTest, CancellationResumesTheServiceAndItsDuplicateEndsNoLaterSuspension) {
  commit_change(0, true);
  commit_change(1, false);
  commit_change(0, true);
  EXPECT_EQ(add_contact("bob"), std::nullopt);
  commit_change(2, true);
  commit_change(1, false);
  EXPECT_EQ(add_contact("eve"), ErrorCode::outcome_unknown);
}

TEST_F(SuspensionTest, RestoredBackupServes) {
  commit_change(0, true);
  cluster.restore_backup(cluster.create_backup());
  EXPECT_EQ(add_contact("bob"), std::nullopt);
}

}  // namespace
}  // namespace cedarline::test
