#include "harness/workload/presence_watcher.hpp"

namespace cedarline::harness {
namespace {

constexpr std::size_t subjects_max = 8;
constexpr Duration query_interval = 2s;

}  // namespace

PresenceWatcher::PresenceWatcher(Device& device) : device_(device) {
  const Population& population = device.get_workload().population;
  for (const UserIndex user :
       population.get_contact_graph().list_mutual_contacts(device.get_user())) {
    if (const DeviceIndex host = population.find_first_device(user); host != no_device) {
      subjects_.push_back({.user = user, .host = host});
    }
  }
  // The list is in order of popularity, so a prefix of it would be a biased sample.
  std::ranges::sort(subjects_, {}, [&](const Subject& subject) {
    return hash_integers(device.get_index(), subject.user);
  });
  subjects_.resize(std::min(subjects_.size(), subjects_max));
  subjects_.shrink_to_fit();
  if (device.get_state().boot_count == 1) {
    for (const Subject& subject : subjects_) {
      device.add_record(record::PresenceWatched{subject.user});
    }
  }
}

void PresenceWatcher::handle_presence_change(const Event& event) {
  const std::optional<UserIndex> user = parse_user_name(event.user);
  for (Subject& subject : subjects_) {
    if (subject.user == user) {
      subject.seen_presence = event.presence;
      device_.add_record(record::PresenceSeen{subject.user, event.presence});
    }
  }
}

void PresenceWatcher::begin_drain() {
  for (Subject& subject : subjects_) {
    subject.is_pending = true;
  }
  next_query_ =
      device_.get_time() + device_.make_random(Stream::sample).draw_duration({}, query_interval);
}

bool PresenceWatcher::has_open_sample() const {
  return std::ranges::any_of(subjects_, &Subject::is_pending);
}

void PresenceWatcher::handle_reply(DeviceIndex sender, const host_message::PresenceReply& reply) {
  for (Subject& subject : subjects_) {
    if (subject.host == sender && (!reply.presence || reply.presence == subject.seen_presence)) {
      subject.is_pending = false;
    }
  }
}

void PresenceWatcher::handle_timeout() {
  if (next_query_ > device_.get_time()) {
    return;
  }
  next_query_ = has_open_sample() ? device_.get_time() + query_interval : no_deadline;
  for (const Subject& subject : subjects_) {
    if (subject.is_pending) {
      device_.send_message(subject.host, host_message::PresenceQuery{});
    }
  }
}

}  // namespace cedarline::harness
