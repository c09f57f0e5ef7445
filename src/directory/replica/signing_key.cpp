#include "directory/replica/signing_key.hpp"

#include <fcntl.h>
#include <sys/file.h>

#include <fmt/format.h>

#include "config/values.hpp"
#include "runtime/files.hpp"

namespace cedarline::directory {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t signing_key_format_version = 1;

}  // namespace

crypto::SigningKeyPair derive_signing_keys(const crypto::Key& seed) {
  return crypto::get_sodium_suite().derive_signing_keys(seed);
}

SigningKeyFile load_signing_key_file(const fs::path& path) {
  const config::Document document = load_secret_document(path);
  const config::Table root = document.get_root();
  root.get_value("version").to_integer(signing_key_format_version, signing_key_format_version);
  SigningKeyFile file{root.get_value("seed").to_key()};
  root.read_integer("serial", file.serial, 0, INT32_MAX);
  if (const auto value = root.find_value("previous_seed")) {
    file.previous_seed = value->to_key();
  }
  document.reject_unknown_keys();
  return file;
}

void write_signing_key_file(const fs::path& path, const SigningKeyFile& file) {
  std::string text = fmt::format(
      "# Secret. It signs network configurations: keep it off the replicas' hosts.\n"
      "version = {}\nseed = \"{}\"\nserial = {}\n",
      signing_key_format_version, config::format_hex(file.seed), file.serial);
  if (file.previous_seed) {
    text += fmt::format("previous_seed = \"{}\"\n", config::format_hex(*file.previous_seed));
  }
  runtime::write_file_atomically(fs::weakly_canonical(path), text);
}

crypto::SigningKeyPair find_trusted_keys(const overlay::NetworkConfig& network,
                                         const KeyFile& key_file, const SigningKeyFile& file,
                                         const fs::path& path) {
  const auto derive_ticket_keys = [](const crypto::Key& seed) {
    return derive_key_generation(crypto::get_sodium_suite(), seed).ticket_keys;
  };
  for (const crypto::SigningKeyPair& keys :
       {derive_signing_keys(file.seed), derive_signing_keys(file.previous_seed.value_or(file.seed)),
        derive_ticket_keys(key_file.seed),
        derive_ticket_keys(key_file.next_seed.value_or(key_file.seed))}) {
    if (keys.public_key == network.signing_key) {
      return keys;
    }
  }
  throw InputError(
      fmt::format("{} {}; give the file that `init` created with --signing-key", path.string(),
                  fs::exists(path) ? "is not this network's signing key" : "does not exist"));
}

fs::path get_signing_key_path(const fs::path& config_file, const fs::path& given_path) {
  return given_path.empty()
             ? fs::absolute(config_file).lexically_normal().parent_path().parent_path() /
                   signing_key_file_name
             : given_path;
}

runtime::Descriptor lock_signing_key(const fs::path& path, bool waits) {
  const fs::path directory = fs::weakly_canonical(fs::absolute(path)).parent_path();
  runtime::Descriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open() || flock(lock.get(), waits ? LOCK_EX : LOCK_EX | LOCK_NB) != 0) {
    const std::error_code error(errno, std::generic_category());
    throw InputError(error == std::errc::operation_would_block
                         ? "another command is signing with " + path.string() + ": wait for it"
                         : fmt::format("cannot lock {}: {}", directory.string(), error.message()));
  }
  return lock;
}

}  // namespace cedarline::directory
