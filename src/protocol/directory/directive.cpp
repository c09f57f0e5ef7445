#include "protocol/directory/directive.hpp"

#include <algorithm>

#include "protocol/directory/datagram_type.hpp"
#include "wire/protobuf.hpp"

namespace cedarline::directory {
namespace {

constexpr std::string_view directive_label = "cedarline directive";
constexpr std::string_view report_label = "cedarline witness report";
constexpr std::size_t body_offset = wire::header_size + sizeof(crypto::Signature);
constexpr std::size_t report_base_size_max = 74;
constexpr std::size_t choice_size = 20;
constexpr std::size_t fence_result_size_max = 10 + fence_parties_max * sizeof(std::uint64_t);
constexpr std::size_t padding_header_size = 3;
static_assert(body_offset + report_base_size_max + directive_fences_max * fence_result_size_max +
                  padding_header_size <=
              datagram_size_max);
static_assert(report_choices_max * choice_size <= directive_fences_max * fence_result_size_max);
constexpr std::size_t floors_size_max = 990;
/// With its detail, and the growth of the lists' headers.
constexpr std::size_t floor_size_max = 39;
/// The other fields of a directive, and those of a page.
constexpr std::size_t directive_base_size_max = 112;
static_assert(body_offset + directive_base_size_max + floors_size_max <= datagram_size_max);
static_assert(directive_resumes_max * 2 * sizeof(std::uint64_t) + 6 <= floors_size_max);
static_assert(directive_fences_max * floor_size_max <= floors_size_max);

wire::Writer encode_signed_content(std::string_view label, const crypto::PublicKey& member_key,
                                   ByteView body) {
  wire::Writer content;
  content.write_bytes(as_byte_view(label)).write(member_key).write_bytes(body);
  return content;
}

wire::Writer encode_signed_datagram(const crypto::Suite& suite, const crypto::SigningKeyPair& keys,
                                    DatagramType type, std::string_view label,
                                    const crypto::PublicKey& member_key,
                                    const google::protobuf::MessageLite& message) {
  wire::Writer body;
  wire::write_message(body, message);
  const wire::Writer content = encode_signed_content(label, member_key, body.get_view());
  wire::Writer datagram;
  wire::write_header(datagram, wire::Family::directory, type);
  datagram.write(suite.sign_message(keys, content.get_view())).write_bytes(body.get_view());
  return datagram;
}

bool has_signature(const crypto::Suite& suite, const crypto::PublicKey& signer_key,
                   std::string_view label, const crypto::PublicKey& member_key, ByteView datagram) {
  return suite.verify_signature(
      signer_key,
      encode_signed_content(label, member_key, datagram.subspan(body_offset)).get_view(),
      wire::Reader(datagram.subspan(wire::header_size)).read<crypto::Signature>());
}

bool has_signed_type(ByteView datagram, DatagramType type) {
  return has_type(datagram, type) && datagram.size() >= body_offset;
}

bool are_floors_valid(const proto::Directive& directive, const proto::Floors& floors,
                      std::size_t count_max) {
  return floors.users_size() == floors.login_epochs_size() &&
         std::cmp_less_equal(floors.users_size(), count_max) &&
         std::ranges::all_of(floors.details(),
                             [&](const proto::FloorDetail& detail) {
                               return std::cmp_less(detail.floor_index(), floors.users_size());
                             }) &&
         std::ranges::all_of(floors.users(), [&](std::uint64_t user) {
           return user >= directive.first_user() && user <= directive.last_user();
         });
}

}  // namespace

bool has_room_for_floor(const proto::Floors& floors) {
  return std::cmp_less(floors.users_size(), directive_floors_max) &&
         floors.ByteSizeLong() + floor_size_max <= floors_size_max;
}

void add_floor(proto::Floors& floors, const Floor& floor) {
  if (floor.has_detail()) {
    proto::FloorDetail& detail = *floors.add_details();
    detail.set_floor_index(floors.users_size());
    detail.set_installation_tag(floor.installation_tag);
    detail.set_list_version(floor.list_version);
    detail.set_invisibility_version(to_underlying(floor.invisibility_version));
  }
  floors.add_users(to_underlying(floor.user));
  floors.add_login_epochs(floor.login_epoch);
}

std::vector<Floor> list_floors(const proto::Floors& floors) {
  std::vector<Floor> list;
  list.reserve(floors.users_size());
  for (int index = 0; index < floors.users_size(); ++index) {
    list.push_back({UserId{floors.users(index)}, floors.login_epochs(index)});
  }
  for (const proto::FloorDetail& detail : floors.details()) {
    Floor& floor = list.at(detail.floor_index());
    floor.installation_tag = detail.installation_tag();
    floor.list_version = detail.list_version();
    floor.invisibility_version = InvisibilityVersion{detail.invisibility_version()};
  }
  return list;
}

wire::Writer encode_directive(const crypto::Suite& suite, const crypto::SigningKeyPair& ticket_keys,
                              const crypto::PublicKey& member_key, proto::Directive directive) {
  const std::size_t report_size =
      report_base_size_max + directive.fences().users_size() * fence_result_size_max +
      (directive.has_first_choice_user() ? report_choices_max * choice_size : 0);
  if (const std::size_t size = directive.ByteSizeLong(); size < report_size) {
    directive.mutable_padding()->resize(report_size - size);
  }
  return encode_signed_datagram(suite, ticket_keys, DatagramType::directive, directive_label,
                                member_key, directive);
}

std::optional<proto::Directive> verify_directive(const crypto::Suite& suite,
                                                 std::span<const crypto::PublicKey> ticket_keys,
                                                 const crypto::PublicKey& member_key,
                                                 ByteView datagram) {
  if (!has_signed_type(datagram, DatagramType::directive) ||
      std::ranges::none_of(ticket_keys, [&](const crypto::PublicKey& key) {
        return has_signature(suite, key, directive_label, member_key, datagram);
      })) {
    return std::nullopt;
  }
  auto directive = wire::parse_message<proto::Directive>(datagram.subspan(body_offset));
  if (directive &&
      !(directive->first_user() <= directive->last_user() &&
        directive->resumes().users_size() == directive->resumes().epochs_size() &&
        are_floors_valid(*directive, directive->fences(), directive_fences_max) &&
        are_floors_valid(*directive, directive->page().floors(), directive_floors_max) &&
        are_floors_valid(*directive, directive->update().floors(), directive_floors_max))) {
    directive.reset();
  }
  return directive;
}

wire::Writer encode_witness_report(const crypto::Suite& suite,
                                   const crypto::SigningKeyPair& member_keys,
                                   const proto::WitnessReport& report) {
  return encode_signed_datagram(suite, member_keys, DatagramType::witness_report, report_label,
                                member_keys.public_key, report);
}

std::optional<proto::WitnessReport> parse_witness_report(ByteView datagram) {
  if (!has_signed_type(datagram, DatagramType::witness_report)) {
    return std::nullopt;
  }
  return wire::parse_message<proto::WitnessReport>(datagram.subspan(body_offset));
}

bool is_witness_report_signed(const crypto::Suite& suite, const crypto::PublicKey& member_key,
                              ByteView datagram) {
  return has_signed_type(datagram, DatagramType::witness_report) &&
         has_signature(suite, member_key, report_label, member_key, datagram);
}

}  // namespace cedarline::directory
