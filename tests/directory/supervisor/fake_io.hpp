#pragma once

#include "directory/supervisor/environment.hpp"
#include "directory/supervisor/member_io.hpp"
#include "directory/supervisor/store_supervisor.hpp"

namespace cedarline::directory::simulation {

std::unique_ptr<MemberIo> create_fake_member_io(Environment& environment,
                                                std::uint32_t replica_index);

/// While it serves, it runs a LogFollower and proposes entries.
std::unique_ptr<StoreIo> create_fake_store_io(Environment& environment,
                                              std::uint32_t replica_index);

}  // namespace cedarline::directory::simulation
