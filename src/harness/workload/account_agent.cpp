#include "harness/workload/account_agent.hpp"

#include <iterator>

namespace cedarline::harness {
namespace {

constexpr Duration read_retry_interval = 1s;
/// The read-back is paced so that it does not overload the directory.
constexpr Duration read_spacing = 20us;
constexpr Duration read_window_max = read_back_duration_max / 3;
/// Contact changes draw from a few users, so that writes to one entry conflict.
constexpr std::uint64_t imported_choice_count = 3;
constexpr std::uint64_t contact_choice_count = 8;
constexpr double block_change_share = 0.2;
constexpr double password_change_share = 0.3;
constexpr double account_creation_share = 0.1;

double get_changes_per_hour(const TrafficSettings& traffic) {
  return traffic.presence_changes_per_user_hour + traffic.contact_changes_per_user_hour +
         traffic.account_changes_per_user_hour;
}

/// Random, so that the devices of one user write different values.
ValueToken draw_token(Random& random) {
  return static_cast<ValueToken>(1 + random.draw_below(1'000'000'000));
}

bool is_rejected_password(ErrorCode error) {
  return error == ErrorCode::wrong_password || error == ErrorCode::unknown_user;
}

}  // namespace

AccountAgent::AccountAgent(Device& device)
    : device_(device), arrival_random_(device.make_random(Stream::account_action)) {
  schedule_change();
}

void AccountAgent::handle_start() {
  const HostState& state = device_.get_state();
  if (!state.is_superseded && !state.is_account_reader &&
      device_.get_peer().get_status().user.empty()) {
    sign_in();
  }
}

void AccountAgent::send_command(Command command, record::CommandSent sent) {
  sent.id = next_command_id_++;
  sent.kind = command.kind;
  device_.add_record(sent);
  ++pending_count_;
  device_.send_command(CommandId{sent.id}, std::move(command));
}

void AccountAgent::sign_in() {
  const UserIndex user = device_.get_user();
  const ValueToken password = device_.get_state().password;
  send_command({.kind = CommandKind::sign_in,
                .user = format_user_name(user),
                .password = format_password(user, password),
                .initial_presence = device_.get_state().presence},
               {.user = user, .value = password});
}

void AccountAgent::handle_sign_in_refusal(ErrorCode error) {
  HostState& state = device_.get_state();
  if (error == ErrorCode::wrong_password && state.alternate_password != state.password &&
      !has_tried_alternate_password_) {
    has_tried_alternate_password_ = true;
    std::swap(state.password, state.alternate_password);
    needs_sign_in_ = true;
  }
}

void AccountAgent::schedule_change() {
  const Workload& workload = device_.get_workload();
  const double rate = get_changes_per_hour(workload.scenario.traffic) / to_seconds(1h) *
                      workload.population.get_activity_weight(device_.get_profile().user);
  const TimePoint after = std::max(device_.get_time(), workload.measurement_start);
  deadline_ = rate > 0 ? after + draw_exponential(arrival_random_, 1 / rate) : no_deadline;
  if (deadline_ >= workload.measurement_end) {
    deadline_ = no_deadline;
  }
}

void AccountAgent::make_change() {
  const TrafficSettings& traffic = device_.get_workload().scenario.traffic;
  SeededRandom random(arrival_random_());
  const double choice = random.draw_fraction() * get_changes_per_hour(traffic);
  if (choice < traffic.presence_changes_per_user_hour) {
    change_presence(random);
  } else if (choice <
             traffic.presence_changes_per_user_hour + traffic.contact_changes_per_user_hour) {
    change_contact(random);
  } else {
    change_account(random);
  }
}

void AccountAgent::change_presence(Random& random) {
  static constexpr auto choices =
      std::to_array({Presence::online, Presence::online, Presence::online, Presence::away,
                     Presence::away, Presence::busy, Presence::busy, Presence::invisible});
  const Presence current = device_.get_peer().get_status().presence;
  Presence presence = current;
  while (presence == current) {
    presence = choices[random.draw_below(choices.size())];
  }
  presence_command_id_ = next_command_id_;
  requested_presence_ = presence;
  send_command({.kind = CommandKind::set_presence, .presence = presence}, {.presence = presence});
}

void AccountAgent::change_contact(Random& random) {
  const Workload& workload = device_.get_workload();
  const UserIndex owner = device_.get_user();
  const std::vector<UserIndex> imported =
      workload.population.get_contact_graph().list_contacts(owner);
  const std::uint64_t choice = random.draw_below(contact_choice_count);
  SeededRandom choice_random(
      hash_integers(workload.scenario.seed, Stream::contact_choice, owner, choice));
  const UserIndex user =
      choice < imported_choice_count && !imported.empty()
          ? imported[choice_random.draw_below(imported.size())]
          : static_cast<UserIndex>(choice_random.draw_below(workload.scenario.population.accounts));
  if (user == owner) {
    return;
  }
  const bool is_addition = random.draw_bernoulli(0.5);
  CommandKind kind = is_addition ? CommandKind::add_contact : CommandKind::remove_contact;
  // Only users who never call are blocked, because a refused call counts as a failure.
  if (random.draw_bernoulli(block_change_share) &&
      workload.population.find_first_device(user) == no_device) {
    kind = is_addition ? CommandKind::block_user : CommandKind::unblock_user;
  }
  device_.get_state().has_changed_contacts = true;
  send_command({.kind = kind, .user = format_user_name(user)},
               {.is_imported_contact = std::ranges::binary_search(imported, user), .user = user});
}

void AccountAgent::change_account(Random& random) {
  HostState& state = device_.get_state();
  const UserIndex user = device_.get_user();
  const ValueToken token = draw_token(random);
  const double choice = random.draw_fraction();
  // The creator's state is erased for the read-back, which would destroy a witness.
  if (choice < account_creation_share && !state.has_created_account &&
      !device_.get_profile().is_eligible) {
    state.has_created_account = true;
    const UserIndex created_user = device_.get_created_user();
    send_command({.kind = CommandKind::create_account,
                  .user = format_user_name(created_user),
                  .password = format_password(created_user)},
                 {.user = created_user});
  } else if (choice >= 1 - password_change_share && state.alternate_password == state.password &&
             // Another device could not know the new password.
             !device_.get_workload().population.has_second_device(user)) {
    state.has_changed_password = true;
    state.alternate_password = token;
    password_command_id_ = next_command_id_;
    send_command({.kind = CommandKind::change_password,
                  .password = format_password(user, state.password),
                  .new_password = format_password(user, token)},
                 {.value = token});
  } else {
    state.has_changed_profile = true;
    send_command({.kind = CommandKind::update_profile, .display_name = format_display_name(token)},
                 {.value = token});
  }
}

void AccountAgent::handle_password_reply(const Reply& reply) {
  HostState& state = device_.get_state();
  if (!reply.error) {
    state.password = state.alternate_password;
  } else if (reply.error->code != ErrorCode::outcome_unknown) {
    state.alternate_password = state.password;
  }
}

void AccountAgent::handle_reply(CommandId id, const Reply& reply) {
  if (reply.is_cached) {  // It is not a read of the directory.
    handle_reply(id, {.error = Error{ErrorCode::unavailable}});
    return;
  }
  const auto number = static_cast<std::uint32_t>(id);
  --pending_count_;
  record::CommandReplied replied{.id = number};
  if (reply.error) {
    replied.error = reply.error->code;
    replied.retry_after_ms = static_cast<std::uint32_t>(reply.error->retry_after.count());
  } else if (number == read_command_id_ && read_step_ == ReadStep::contacts) {
    record_list_differences(number, reply);
  } else if (number == read_command_id_ && read_step_ == ReadStep::profile) {
    replied.value = parse_display_name(reply.display_name);
  }
  device_.add_record(replied);
  if (number == password_command_id_) {
    handle_password_reply(reply);
  } else if (number == presence_command_id_ && !reply.error) {
    device_.get_state().presence = requested_presence_;
  } else if (number == read_command_id_) {
    handle_read_reply(reply);
  }
}

void AccountAgent::record_list_differences(std::uint32_t id, const Reply& reply) {
  // No write names this index, so the checker reports a foreign name as a violation.
  constexpr UserIndex foreign_user = std::numeric_limits<UserIndex>::max();
  std::vector<UserIndex> listed;
  listed.reserve(reply.contacts.size());
  for (const Contact& contact : reply.contacts) {
    listed.push_back(parse_user_name(contact.user).value_or(foreign_user));
  }
  std::ranges::sort(listed);
  std::vector<UserIndex> differences;
  std::ranges::set_symmetric_difference(
      listed,
      device_.get_workload().population.get_contact_graph().list_contacts(device_.get_user()),
      std::back_inserter(differences));
  for (const UserIndex user : differences) {
    device_.add_record(record::ListDifference{id, user, false});
  }
  for (const std::string& name : reply.blocked_users) {
    device_.add_record(
        record::ListDifference{id, parse_user_name(name).value_or(foreign_user), true});
  }
}

// A device does not know what the user's other devices wrote, so it reads all that they may have.
AccountAgent::ReadStep AccountAgent::find_read_step(const Device& device, ReadStep first) {
  const HostState& state = device.get_state();
  if (state.is_account_reader) {
    return std::max(first, ReadStep::password);
  }
  if (state.is_superseded) {
    return ReadStep::none;
  }
  const bool has_second_device =
      device.get_workload().population.has_second_device(device.get_user());
  if (first <= ReadStep::contacts && (state.has_changed_contacts || has_second_device)) {
    return ReadStep::contacts;
  }
  if (first <= ReadStep::profile && (state.has_changed_profile || has_second_device)) {
    return ReadStep::profile;
  }
  return first <= ReadStep::password && state.has_changed_password ? ReadStep::password
                                                                   : ReadStep::none;
}

bool AccountAgent::needs_read_back(const Device& device) {
  return find_read_step(device, ReadStep::contacts) != ReadStep::none;
}

void AccountAgent::begin_read_back() {
  read_step_ = find_read_step(device_, ReadStep::contacts);
  const Duration window =
      std::min(read_spacing * device_.get_workload().population.get_host_count(), read_window_max);
  deadline_ = read_step_ == ReadStep::none
                  ? no_deadline
                  : device_.get_time() + arrival_random_.draw_duration({}, window);
}

void AccountAgent::send_read() {
  read_command_id_ = next_command_id_;
  if (read_step_ == ReadStep::password) {
    sign_in();
  } else {
    send_command({.kind = read_step_ == ReadStep::contacts ? CommandKind::list_contacts
                                                           : CommandKind::get_profile});
  }
}

void AccountAgent::handle_read_reply(const Reply& reply) {
  if (reply.error && !is_rejected_password(reply.error->code)) {
    deadline_ =
        device_.get_time() + std::max<Duration>(reply.error->retry_after, read_retry_interval);
    return;
  }
  read_step_ = find_read_step(device_, static_cast<ReadStep>(to_underlying(read_step_) + 1));
  deadline_ = read_step_ == ReadStep::none ? no_deadline : device_.get_time();
}

bool AccountAgent::has_open_work() const {
  return pending_count_ > 0 || needs_sign_in_ ||
         (read_step_ != ReadStep::none && !device_.get_state().is_superseded);
}

void AccountAgent::handle_resume() {
  if (deadline_ < device_.get_time()) {
    schedule_change();
  }
}

void AccountAgent::handle_timeout() {
  if (std::exchange(needs_sign_in_, false)) {
    sign_in();
  }
  if (deadline_ > device_.get_time()) {
    return;
  }
  deadline_ = no_deadline;
  if (device_.get_state().is_superseded) {
    return;
  }
  if (read_step_ != ReadStep::none) {
    send_read();
  } else {
    schedule_change();
    make_change();
  }
}

}  // namespace cedarline::harness
