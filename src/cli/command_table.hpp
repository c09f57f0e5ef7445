// Every documented command, and the program that implements it.
#pragma once

#include <array>
#include <string_view>

#include "runtime/program_names.hpp"

namespace cedarline::cli {

using runtime::client_program;
using runtime::directory_program;
using runtime::harness_program;
using runtime::sip_gateway_program;

struct CommandEntry {
  std::string_view name;
  std::string_view program;
  std::string_view description;
};

inline constexpr auto command_table = std::to_array<CommandEntry>({
    {"peer", client_program, "Run one client, which may become a supernode"},
    {"status", client_program, "Show the replicas, the supernode pool and admission"},
    {"probe", client_program, "Place real calls continuously, and export their metrics"},
    {"sip-gateway", sip_gateway_program, "Connect SIP phones and trunks to a network"},
    {"up", directory_program, "Run a network on this machine until it is interrupted"},
    {"init", directory_program, "Create the keys and files of a new directory"},
    {"import", directory_program, "Load accounts before the first start"},
    {"directory", directory_program, "Run one directory replica"},
    {"backup", directory_program, "Save the data of a running directory"},
    {"restore", directory_program, "Fill a stopped replica's data_dir from a backup"},
    {"recover", directory_program, "Make a directory without a quorum proceed with what it has"},
    {"rotate-keys", directory_program, "Replace the directory's keys"},
    {"sign-network", directory_program, "Sign a replica's network.toml, so that clients adopt it"},
    {"confirm-network", directory_program, "Wait until a majority has a signed network.toml"},
    {"request-history", directory_program, "Print this replica's nonce for `sign-history`"},
    {"sign-history", directory_program, "Sign the history for a `restore` or `recover`"},
    {"add-replicas", directory_program, "Add replicas to a serving directory"},
    {"remove-replicas", directory_program, "Remove the last replicas of a serving directory"},
    {"admin", directory_program, "Manage accounts, supernodes and settings of a running network"},
    {"create-admin-key", directory_program, "Create a key for `admin`, and print its public key"},
    {"simulate", harness_program, "Run a scenario in virtual time"},
    {"storm", harness_program, "Run a scenario on real processes and sockets"},
    {"prepare-swarm", harness_program, "Write the addresses and keys of a multi-machine run"},
    {"swarm", harness_program, "Run one host's share of a multi-machine run"},
    {"check", harness_program, "Merge histories, check every promise and write the reports"},
    {"load-import", harness_program, "Import the synthetic accounts that `load` uses"},
    {"load", harness_program, "Offer an open-loop load to a directory and check its answers"},
});

}  // namespace cedarline::cli
