#include "directory/core/directory.hpp"

#include "directory/core/front_end.hpp"

namespace cedarline::directory {

struct Directory::Components {
  Components(TimePoint now, const DirectoryConfig& config, const DirectoryEnvironment& environment)
      : state(now, environment.store, config.replica_index, config.replica_count),
        front_end(now, config, environment, state) {}

  ReplicatedState state;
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
  const EntryHeader header = components_->state.apply_entry(now, revision, entry);
  components_->front_end.handle_entry_applied(now, header);
}

void Directory::set_queue_delay(Duration queue_delay) {
  components_->front_end.set_queue_delay(queue_delay);
}

void Directory::set_sign_in_capacity(double sign_ins_per_second) {
  components_->front_end.set_sign_in_capacity(sign_ins_per_second);
}

const DirectoryStatistics& Directory::get_statistics() const {
  return components_->front_end.get_statistics();
}

ReplicaStatus Directory::get_status(TimePoint now) const {
  return components_->front_end.get_status(now);
}

}  // namespace cedarline::directory
