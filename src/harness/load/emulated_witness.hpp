#pragma once

#include <map>

#include "protocol/directory/directive.hpp"
#include "witness/membership.hpp"

namespace cedarline::harness {

/// Answers directives as a witness that has loaded its table, and has signed no permit. It keeps no
/// floors, so that one process can stand for thousands of witnesses.
class EmulatedWitness {
 public:
  EmulatedWitness(const crypto::Suite& suite, Random& random)
      : keys_(suite.derive_signing_keys(random.draw_bytes<sizeof(crypto::Key)>())) {}

  const crypto::SigningKeyPair& get_keys() const { return keys_; }
  directory::proto::WitnessReport answer_directive(TimePoint now, Random& random,
                                                   const directory::proto::Directive& directive);

 private:
  struct Membership {
    std::uint64_t table_position = 0;
    bool has_successor = false;
    std::uint32_t retirement_mark = 0;
    witness::Lease lease;
  };

  crypto::SigningKeyPair keys_;
  /// By the roster's position.
  std::map<std::uint64_t, Membership> memberships_;
};

}  // namespace cedarline::harness
