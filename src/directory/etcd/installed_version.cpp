#include "directory/etcd/installed_version.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdio>

#include <fmt/format.h>

#include "base/result.hpp"
#include "runtime/files.hpp"
#include "runtime/process.hpp"

namespace cedarline::directory::etcd {
namespace {

/// The oldest release of each supported series. They are those of Debian 12 and 13.
constexpr std::array<std::array<unsigned, 3>, 2> oldest_versions{{{3, 4, 23}, {3, 5, 16}}};
constexpr Duration command_timeout = 1min;

/// Returns the standard output, or nothing if the command fails.
std::optional<std::string> read_command_output(const std::vector<std::string>& command) {
  const runtime::Descriptor output(memfd_create("output", MFD_CLOEXEC));
  if (!output.is_open()) {
    runtime::throw_system_error("memfd_create");
  }
  runtime::ChildProcess process(
      {.command = command, .log_file = "/dev/null", .output_descriptor = output.get()});
  if (process.wait_for_exit(command_timeout) != 0) {
    return std::nullopt;
  }
  return runtime::read_file(fmt::format("/proc/self/fd/{}", output.get()));
}

/// Returns false if the program fails.
bool check_version(const std::string& program, const std::string& argument) {
  // The variables that configure an operator's own etcd must not affect these commands.
  const char* const search_path = std::getenv("PATH");
  const auto output = read_command_output(
      {"env", "--ignore-environment",
       fmt::format("PATH={}", search_path != nullptr ? search_path : "/usr/bin"), program,
       argument});
  if (!output) {
    return false;
  }
  const std::string line = output->substr(0, output->find('\n'));
  unsigned major = 0;
  unsigned minor = 0;
  unsigned patch = 0;
  const auto is_in_series = [&](const std::array<unsigned, 3>& oldest) {
    return major == oldest[0] && minor == oldest[1] && patch >= oldest[2];
  };
  if (std::sscanf(line.c_str(), "%*[^:]: %4u.%4u.%4u", &major, &minor, &patch) != 3 ||
      std::ranges::none_of(oldest_versions, is_in_series)) {
    throw InputError(fmt::format(
        "`{0} {1}` prints \"{2}\", but a replica supports only etcd 3.4 from {3} and 3.5 from {4}: "
        "put such a {0} first in PATH",
        program, argument, line, fmt::join(oldest_versions[0], "."),
        fmt::join(oldest_versions[1], ".")));
  }
  return true;
}

}  // namespace

void check_installed_versions() {
  check_version("etcd", "--version");
  check_version("etcdctl", "version");
}

void check_server_version() {
  if (!check_version("etcd", "--version")) {
    throw std::runtime_error("`etcd --version` fails, so the version of etcd is unknown");
  }
}

}  // namespace cedarline::directory::etcd
