// `cedarline simulate` with the presence index in its shape at 30 million clients. The index has
// 1,024 groups, and every supernode is in the first, which hosts the others. With 29,300 clients,
// each supernode then has the fellow members, records, changes, sessions and pollers of one among
// 160,000. It lacks the other 1,023 rosters, and its sessions share links.
// docs/scale.md has the command.
#include "cli/harness/commands.hpp"
#include "supernode/index/group.hpp"

// These take the place of supernode/index/group.cpp, which the linker then omits.
namespace cedarline::presence {

constexpr std::uint32_t design_depth = 10;

Position get_lease_position(Lease lease) {
  return mix_bits(to_underlying(lease) >> 16) >> design_depth;
}

std::uint32_t compute_depth_min(std::size_t /*supernode_count*/) { return design_depth; }

}  // namespace cedarline::presence

int main(int argument_count, char** arguments) {
  cedarline::cli::run_program(argument_count, arguments, cedarline::cli::add_simulate_command);
}
