#pragma once

#include <filesystem>
#include <string>

#include "runtime/process.hpp"

namespace cedarline::harness {

/// Returns a path that runs this very program, even if a rebuild or upgrade has replaced its file
/// during the run.
inline std::string get_program_path() {
  const std::filesystem::path running_program = "/proc/self/exe";
  const std::filesystem::path path = runtime::get_executable_path();
  std::error_code error;
  return std::filesystem::equivalent(path, running_program, error) ? path : running_program;
}

}  // namespace cedarline::harness
