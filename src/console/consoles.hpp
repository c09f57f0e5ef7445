// The front ends of `cedarline peer`. Each runs a Client until its input ends or a termination
// signal arrives, and then shuts it down gracefully.
#pragma once

#include "cedarline/client.hpp"
#include "console/terminal.hpp"

namespace cedarline::console {

void run_json_console(ClientOptions options, LineReader& input);
void run_interactive_console(ClientOptions options, LineReader& input);

/// Reads no input. Unless a stored session of that user resumes, it signs in with the account in
/// `account_file`, which it creates if necessary. It does so again whenever the directory has
/// forgotten the device. Throws InputError if that is refused for good. Returns false if a newer
/// login has replaced the session.
bool run_unattended_peer(ClientOptions options, const std::filesystem::path& account_file,
                         const runtime::TerminationSignal& signal);

}  // namespace cedarline::console
