#include <fmt/format.h>

#include "inbox_fixture.hpp"
#include "protocol/directory/inbox.hpp"

namespace cedarline::test {
namespace {

using enum CommandKind;

struct ContactRequestTest : InboxTest {
  std::ptrdiff_t count_events() {
    network.run_for(15s);
    return ann->count_events(EventKind::contact_request);
  }

  /// Both names have the greatest size.
  Lines import_users(std::size_t count) {
    Lines names;
    for (std::size_t index = 0; index < count; ++index) {
      names.push_back(fmt::format("{:u>32}", index));
      cluster.import_account({.name = names.back(), .display_name = fmt::format("{:U>128}", index)},
                             password);
    }
    return names;
  }
};

TEST_F(ContactRequestTest, RecipientSeesTheRequestAndAcceptsIt) {
  run_successfully(bob, make_update("Bob B."));
  run_successfully(ann, make_update("Ann A."));
  EXPECT_FALSE(run_successfully(bob, {add_contact, "ann"}).is_request_limited);
  network.run_for(1s);
  EXPECT_EQ(get_last_event(ann, EventKind::contact_request).user, "bob");
  EXPECT_EQ(get_last_event(ann, EventKind::contact_request).display_name, "Bob B.");
  EXPECT_EQ(ann->run_command({list_contact_requests}).requests,
            (std::vector<ContactRequest>{{"bob", "Bob B."}}));
  EXPECT_EQ(bob->run_command({list_contacts}).contacts,
            (std::vector<Contact>{{"ann", Presence::offline, "Ann A.", ContactState::pending}}));

  run_successfully(ann, {add_contact, "bob"});
  EXPECT_EQ(count_events(), 1);
  EXPECT_EQ(list_senders(ann), Lines{});
  EXPECT_EQ(list_senders(bob), Lines{});
  EXPECT_EQ(bob->run_command({list_contacts}).contacts,
            (std::vector<Contact>{{"ann", Presence::online, "Ann A.", ContactState::mutual}}));
  run_successfully(ann, {remove_contact, "bob"});
  EXPECT_EQ(list_senders(ann), Lines{});
}

TEST_F(ContactRequestTest, OfflineRecipientGetsTheEventAtItsReturn) {
  ann->kill_process();
  run_successfully(bob, {add_contact, "ann"});
  network.run_for(60s);
  start_peer(ann);
  EXPECT_EQ(count_events(), 1);
}

TEST_F(ContactRequestTest, ValidationFindsARequestWhoseNoticeWasLost) {
  run_successfully(bob, {add_contact, "ann"});
  bob->kill_process();
  ASSERT_EQ(count_events(), 0);
  network.run_for(61min);
  EXPECT_EQ(count_events(), 1);
}

TEST_F(ContactRequestTest, RejectedAndBlockedSendersCannotTellAndCannotAskAgain) {
  run_successfully(bob, {add_contact, "ann"});
  run_successfully(carl, {add_contact, "ann"});
  ASSERT_EQ(count_events(), 2);
  run_successfully(ann, {reject_contact_request, " Bob "});
  run_successfully(ann, {block_user, "carl"});
  EXPECT_EQ(list_senders(ann), Lines{});
  for (WholePeer* sender : {bob, carl}) {
    run_successfully(sender, {remove_contact, "ann"});
    EXPECT_FALSE(run_successfully(sender, {add_contact, "ann"}).is_request_limited);
    EXPECT_EQ(sender->run_command({list_contacts}).contacts.at(0).state, ContactState::pending);
  }
  EXPECT_EQ(list_senders(ann), Lines{});
  EXPECT_EQ(count_events(), 2);
  run_successfully(ann, {add_contact, "bob"});
  EXPECT_EQ(bob->run_command({list_contacts}).contacts.at(0).state, ContactState::mutual);
}

TEST_F(ContactRequestTest, RejectionChangesOnlyTheOwnInbox) {
  run_successfully(bob, {add_contact, "ann"});
  for (const char* user : {"ann", "bob", "nobody"}) {
    run_successfully(carl, {reject_contact_request, user});
  }
  EXPECT_EQ(get_outcome(carl->run_command({reject_contact_request, "*"})),
            ErrorCode::invalid_argument);
  EXPECT_EQ(list_senders(ann), Lines{"bob"});
  EXPECT_EQ(list_senders(carl), Lines{});
}

TEST_F(ContactRequestTest, WithdrawnRequestDisappearsAndItsRepetitionsCauseThreeEvents) {
  for (int index = 0; index < 6; ++index) {
    run_successfully(bob, {add_contact, "ann"});
    network.run_for(2s);
    EXPECT_EQ(list_senders(ann), Lines{"bob"});
    run_successfully(bob, {remove_contact, "ann"});
    EXPECT_EQ(list_senders(ann), Lines{});
  }
  EXPECT_EQ(count_events(), 3);
}

TEST_F(ContactRequestTest, SenderPastItsLimitAddsTheContactAndCanSendTheRequestLater) {
  for (const std::string& name : import_users(directory::request_burst_max)) {
    ASSERT_FALSE(run_successfully(bob, {add_contact, name}).is_request_limited);
  }
  EXPECT_TRUE(run_successfully(bob, {add_contact, "ann"}).is_request_limited);
  EXPECT_TRUE(get_account("bob").has_contact(crypto::derive_user_id("ann")));
  EXPECT_EQ(list_senders(ann), Lines{});
  // An acceptance is no request.
  run_successfully(carl, {add_contact, "bob"});
  EXPECT_FALSE(run_successfully(bob, {add_contact, "carl"}).is_request_limited);

  network.run_for(directory::request_interval);
  EXPECT_FALSE(run_successfully(bob, {add_contact, "ann"}).is_request_limited);
  EXPECT_EQ(list_senders(ann), Lines{"bob"});
}

TEST_F(ContactRequestTest, FullInboxRefusesFurtherRequestsAndIsListedOverASlowLink) {
  const Lines names = import_users(directory::open_requests_max);
  for (const std::string& name : names) {
    run_successfully(carl, make_sign_in(name));
    ASSERT_FALSE(run_successfully(carl, {add_contact, "dora"}).is_request_limited);
  }
  EXPECT_TRUE(run_successfully(bob, {add_contact, "dora"}).is_request_limited);

  WholePeer* dora = &add_user("dora");
  network.one_way_delay = 125ms;
  const std::vector<ContactRequest> requests =
      run_successfully(dora, {list_contact_requests}).requests;
  ASSERT_EQ(requests.size(), names.size());
  EXPECT_EQ(requests.back(), (ContactRequest{names[0], fmt::format("{:U>128}", 0)}));
  network.run_for(15s);
  EXPECT_EQ(dora->count_events(EventKind::contact_request), std::ssize(names));
  run_successfully(dora, {reject_contact_request, names[0]});
  EXPECT_FALSE(run_successfully(bob, {add_contact, "dora"}).is_request_limited);
}

TEST_F(ContactRequestTest, NextAccountOfANameInheritsNoRequestInEitherDirection) {
  run_successfully(bob, {add_contact, "ann"});
  run_successfully(ann, {add_contact, "carl"});
  run_successfully(ann, make_policy(CallPolicy::contacts));
  register_again(ann, "ann");
  EXPECT_EQ(list_senders(ann), Lines{});
  EXPECT_EQ(list_senders(carl), Lines{});
  EXPECT_EQ(ann->run_command({list_contacts}).call_policy, CallPolicy::anyone);
  run_successfully(ann, {add_contact, "carl"});
  EXPECT_EQ(list_senders(carl), Lines{"ann"});
}

TEST_F(ContactRequestTest, LongestListHasEveryDisplayName) {
  std::vector<UserId> contacts;
  for (const std::string& name : import_users(contacts_max)) {
    contacts.push_back(crypto::derive_user_id(name));
  }
  cluster.import_account({.name = "zoe", .contacts = contacts}, password);
  WholePeer* zoe = &add_user("zoe");
  network.run_for(10s);
  network.one_way_delay = 50ms;
  const Reply reply = run_successfully(zoe, {list_contacts});
  ASSERT_EQ(reply.contacts.size(), contacts_max);
  for (const Contact& contact : reply.contacts) {
    ASSERT_EQ(contact.display_name,
              fmt::format("{:U>128}", contact.user.substr(contact.user.rfind('u') + 1)));
  }
}

TEST_F(ContactRequestTest, DisplayNameIsCurrentAndHiddenFromABlockedUser) {
  run_successfully(bob, {add_contact, "ann"});
  for (const char* name : {"First", "", "Second"}) {
    run_successfully(ann, make_update(name));
    EXPECT_EQ(bob->run_command({list_contacts}).contacts.at(0).display_name, name);
  }
  run_successfully(ann, {block_user, "bob"});
  EXPECT_EQ(bob->run_command({list_contacts}).contacts.at(0).display_name, "");
}

TEST_F(ContactRequestTest, RingHasTheDisplayNameOfAStranger) {
  const std::string name(display_name_size_max, 'B');
  run_successfully(bob, make_update(name));
  ASSERT_EQ(dial(bob, "ann"), ok);
  EXPECT_EQ(get_last_event(ann, EventKind::ringing).display_name, name);
}

}  // namespace
}  // namespace cedarline::test
