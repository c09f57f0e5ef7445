// `cedarline simulate` with the presence index in its shape at 8 million clients. The index has 512
// groups, and every supernode is in the first, which hosts the others. With 15,600 clients, each
// supernode then has the fellow members, records, changes, sessions and pollers of one among
// 40,000. It lacks the other 511 rosters, and its sessions share links.
// docs/presence.md has the command.
#include <cstdio>

#include "cli/commands.hpp"
#include "supernode/index/group.hpp"

// These take the place of supernode/index/group.cpp, which the linker then omits.
namespace cedarline::presence {

constexpr std::uint32_t design_depth = 9;

Position get_lease_position(Lease lease) {
  return mix_bits(to_underlying(lease) >> 16) >> design_depth;
}

std::uint32_t compute_depth_min(std::size_t /*supernode_count*/) { return design_depth; }

}  // namespace cedarline::presence

int main(int argument_count, char** arguments) {
  try {
    CLI::App app("One group of the presence index at 8 million clients", "bench_presence");
    app.require_subcommand(1);
    cedarline::cli::add_simulate_command(app);
    CLI11_PARSE(app, argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "bench_presence: %s\n", error.what());
    return 2;
  }
}
