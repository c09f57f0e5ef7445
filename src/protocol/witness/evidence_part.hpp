// Splits Evidence into link payloads, and joins them again.
#pragma once

#include "protocol/witness/permit.hpp"
#include "protocol/witness/witness.pb.h"

namespace cedarline::witness {

proto::EvidencePart make_empty_part(const Nonce& nonce);
std::vector<proto::EvidencePart> split_evidence(const Nonce& nonce, const Evidence& evidence);

/// Takes parts in any order, and keeps a bounded amount. Returns whether `evidence` has changed.
bool merge_evidence_part(std::vector<Evidence>& evidence, const proto::EvidencePart& part);

}  // namespace cedarline::witness
