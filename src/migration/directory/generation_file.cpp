#include "migration/directory/generation_file.hpp"

namespace cedarline::migration {

void convert_generation(directory::recovery::Generation& generation) {
  generation.set_history_number(
      derive_history_number(generation.history_number(), generation.number()));
  if (generation.has_seed_position()) {
    directory::recovery::LogPosition& seed = *generation.mutable_seed_position();
    seed.set_history_number(derive_history_number(seed.history_number(), seed.generation_number()));
  }
}

std::optional<directory::recovery::Generation> open_generation(
    const std::filesystem::path& log_path) {
  auto generation = directory::read_generation(log_path);
  if (generation) {
    convert_generation(*generation);
  }
  return generation;
}

}  // namespace cedarline::migration
