#include "directory/core/directory.hpp"

#include "directory/core/front_end.hpp"

namespace cedarline::directory {

struct Directory::Components {
  Components(TimePoint now, const DirectoryConfig& config, const DirectoryEnvironment& environment)
      : core(now, config, environment.suite, environment.random(), environment.log,
             environment.store),
        front_end(core, 0, config.policy, environment.transport, environment.random) {}

  DirectoryCore core;
  FrontEnd front_end;
};

Directory::Directory(TimePoint now, const DirectoryConfig& config,
                     const DirectoryEnvironment& environment)
    : components_(std::make_unique<Components>(now, config, environment)) {}

Directory::~Directory() = default;

void Directory::handle_datagram(TimePoint now, const Endpoint& source, ByteView datagram) {
  components_->front_end.handle_datagram(now, source, datagram);
}

void Directory::handle_timeout(TimePoint now) { components_->front_end.handle_timeout(now); }

TimePoint Directory::poll_timeout() const { return components_->front_end.poll_timeout(); }

void Directory::handle_log_entry(TimePoint now, Revision revision, ByteView entry) {
  components_->core.apply_entry(now, revision, entry, [&](std::size_t, PendingRequests requests) {
    components_->front_end.answer_requests(now, std::move(requests));
  });
}

void Directory::set_queue_delay(Duration queue_delay) {
  components_->front_end.set_queue_sample({queue_delay});
}

void Directory::set_sign_in_capacity(double sign_ins_per_second) {
  components_->core.admission.set_tier_capacity(sign_ins_per_second);
}

void Directory::set_keys(DirectoryKeys keys) {
  components_->core.authority.set_keys(std::move(keys));
}

std::optional<proto::RosterRecord> Directory::take_roster_record() {
  return components_->core.rosters.take_record();
}

DirectoryStatistics Directory::get_statistics() const {
  return components_->front_end.get_statistics() + components_->core.proposer.get_statistics();
}

ReplicaStatus Directory::get_status(TimePoint now) const {
  return components_->core.get_status(now);
}

}  // namespace cedarline::directory
