#include <csignal>

#include "cli/program.hpp"
#include "runtime/process.hpp"
#include "sip/gateway.hpp"

int main(int argument_count, char** arguments) {
  using namespace cedarline;
  std::filesystem::path config_file;
  cli::run_program(argument_count, arguments, [&](CLI::App& app) {
    CLI::App& command = cli::add_command(app, "sip-gateway");
    command.add_option("--config", config_file, "The gateway's TOML file")->required();
    command.callback([&] {
      std::signal(SIGPIPE, SIG_IGN);
      runtime::raise_open_file_limit();
      const runtime::TerminationSignal signal;
      sip::run_gateway(sip::load_gateway_config(config_file), signal);
    });
  });
}
