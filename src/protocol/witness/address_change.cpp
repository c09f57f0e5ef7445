#include "protocol/witness/address_change.hpp"

namespace cedarline::witness {
namespace {

wire::Writer encode_signed_content(std::uint32_t sequence, const Address& address) {
  wire::Writer content;
  content.write_bytes(as_byte_view("cedarline witness address")).write(sequence);
  write_tagged_address(content, address);
  return content;
}

}  // namespace

AddressChange sign_address_change(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                                  std::uint32_t sequence, const Address& address) {
  return {keys.public_key, sequence, address,
          suite.sign_message(keys, encode_signed_content(sequence, address).get_view())};
}

bool verify_address_change(const crypto::Suite& suite, const AddressChange& change) {
  return suite.verify_signature(change.key,
                                encode_signed_content(change.sequence, change.address).get_view(),
                                change.signature);
}

wire::Writer encode_address_change(const AddressChange& change) {
  wire::Writer writer;
  write_tagged_address(writer.write(change.key, change.sequence, change.signature), change.address);
  return writer;
}

std::optional<AddressChange> read_address_change(wire::Reader& reader) {
  const auto key = reader.read<crypto::PublicKey>();
  const auto sequence = reader.read<std::uint32_t>();
  const auto signature = reader.read<crypto::Signature>();
  const auto address = read_tagged_address(reader);
  return address && reader.is_valid()
             ? std::optional<AddressChange>({key, sequence, *address, signature})
             : std::nullopt;
}

}  // namespace cedarline::witness
