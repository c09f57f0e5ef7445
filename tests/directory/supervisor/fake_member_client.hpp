#pragma once

#include "directory/supervisor/fake_member.hpp"

namespace cedarline::directory::simulation {

/// The client's entries are decimal numbers other than 0.
std::shared_ptr<etcd::MemberClient> create_fake_client(Scheduler& scheduler,
                                                       std::shared_ptr<FakeMember> member);

}  // namespace cedarline::directory::simulation
