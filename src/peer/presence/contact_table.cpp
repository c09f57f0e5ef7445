#include "peer/presence/contact_table.hpp"

#include <algorithm>
#include <numeric>
#include <ranges>

#include <google/protobuf/io/coded_stream.h>

#include "crypto/user_name.hpp"

namespace cedarline::presence {
namespace {

using Prefix = std::uint16_t;

constexpr std::uint8_t format_version = 2;

struct Row {
  Prefix prefix = 0;
  ByteView bytes;
};

/// The parts of a buffer.
struct Layout {
  explicit Layout(const overlay::SharedBytes& buffer) {
    wire::Reader reader(buffer ? ByteView(*buffer) : ByteView());
    const bool is_known_format = reader.read<std::uint8_t>() == format_version;
    header = reader.read<ContactTable::Header>();
    prefixes = reader.read_bytes(header.contact_count * sizeof(Prefix));
    row_sizes = reader.read_bytes(header.contact_count);
    row_bytes = reader.read_remaining();
    is_valid = is_known_format && reader.is_valid();
  }

  Prefix get_prefix(std::size_t index) const {
    return wire::Reader(prefixes.subspan(index * sizeof(Prefix))).read<Prefix>();
  }
  std::size_t compute_row_offset(std::size_t index) const {
    const ByteView sizes = row_sizes.first(index);
    return std::accumulate(sizes.begin(), sizes.end(), std::size_t{0});
  }
  std::vector<Row> list_rows() const {
    std::vector<Row> rows;
    rows.reserve(row_sizes.size());
    wire::Reader reader(row_bytes);
    for (const std::uint8_t size : row_sizes) {
      rows.push_back({get_prefix(rows.size()), reader.read_bytes(size)});
    }
    return rows;
  }

  ContactTable::Header header;
  ByteView prefixes;
  ByteView row_sizes;
  ByteView row_bytes;
  bool is_valid = false;
};

Prefix compute_prefix(UserId user) { return static_cast<Prefix>(to_underlying(user) >> 48); }

Bytes encode_row(const overlay::ContactEntry& contact) {
  using google::protobuf::io::CodedOutputStream;
  const std::optional<overlay::PresenceKey>& key = contact.access.presence_key;
  wire::Writer writer;
  for (const std::uint64_t value :
       {std::uint64_t{contact.access.list_version}, key ? std::uint64_t{key->version} + 1 : 0}) {
    CodedOutputStream::WriteVarint64ToArray(
        value, writer.extend(CodedOutputStream::VarintSize64(value)).data());
  }
  if (key) {
    writer.write(key->key);
  }
  const std::string_view name = std::string_view(contact.user_name).substr(0, user_name_size_max);
  return to_bytes(writer.write_bytes(as_byte_view(name)).get_view());
}

std::optional<overlay::ContactEntry> decode_row(ByteView row) {
  google::protobuf::io::CodedInputStream input(row.data(), static_cast<int>(row.size()));
  overlay::ContactEntry contact;
  std::uint64_t key_field = 0;
  if (!input.ReadVarint32(&contact.access.list_version) || !input.ReadVarint64(&key_field)) {
    return std::nullopt;
  }
  wire::Reader reader(row.subspan(input.CurrentPosition()));
  if (key_field != 0) {
    contact.access.presence_key = {static_cast<std::uint32_t>(key_field - 1),
                                   reader.read<crypto::ShortKey>()};
  }
  contact.user_name = as_string_view(reader.read_remaining());
  contact.access.user = crypto::derive_user_id(contact.user_name);
  return reader.is_valid() ? std::optional(std::move(contact)) : std::nullopt;
}

overlay::SharedBytes encode_table(ContactTable::Header header, const std::vector<Row>& rows) {
  header.contact_count = static_cast<std::uint32_t>(rows.size());
  wire::Writer writer;
  Bytes buffer = to_bytes(writer.write(format_version, header).get_view());
  std::size_t size = buffer.size();
  for (const Row& row : rows) {
    size += sizeof(Prefix) + 1 + row.bytes.size();
  }
  buffer.reserve(size);
  for (const Row& row : rows) {
    std::ranges::copy(std::bit_cast<ByteArray<sizeof(Prefix)>>(row.prefix),
                      std::back_inserter(buffer));
  }
  for (const Row& row : rows) {
    buffer.push_back(static_cast<std::uint8_t>(row.bytes.size()));
  }
  for (const Row& row : rows) {
    buffer.insert(buffer.end(), row.bytes.begin(), row.bytes.end());
  }
  return std::make_shared<const Bytes>(std::move(buffer));
}

}  // namespace

ContactTable::ContactTable(Header header, std::vector<overlay::ContactEntry> contacts) {
  std::ranges::sort(contacts, {}, [](const auto& contact) { return contact.access.user; });
  std::vector<Bytes> encoded_rows(contacts.size());
  std::vector<Row> rows(contacts.size());
  for (std::size_t index = 0; index < contacts.size(); ++index) {
    encoded_rows[index] = encode_row(contacts[index]);
    rows[index] = {compute_prefix(contacts[index].access.user), encoded_rows[index]};
  }
  buffer_ = encode_table(header, rows);
}

std::optional<ContactTable> ContactTable::from_buffer(overlay::SharedBytes buffer) {
  const Layout layout(buffer);
  if (!layout.is_valid || layout.header.contact_count > contacts_max ||
      layout.compute_row_offset(layout.header.contact_count) != layout.row_bytes.size()) {
    return std::nullopt;
  }
  const std::vector<Row> rows = layout.list_rows();
  const bool has_valid_rows = std::ranges::all_of(rows, [](const Row& row) {
    const auto contact = decode_row(row.bytes);
    return contact && compute_prefix(contact->access.user) == row.prefix;
  });
  if (!has_valid_rows || !std::ranges::is_sorted(rows, {}, &Row::prefix)) {
    return std::nullopt;
  }
  ContactTable table;
  table.buffer_ = std::move(buffer);
  return table;
}

ContactTable::Header ContactTable::get_header() const { return Layout(buffer_).header; }

std::optional<overlay::ContactEntry> ContactTable::find_contact(UserId user) const {
  const Layout layout(buffer_);
  const auto indexes = std::views::iota(std::uint32_t{0}, layout.header.contact_count);
  for (const std::uint32_t index :
       std::ranges::equal_range(indexes, compute_prefix(user), {},
                                [&](std::uint32_t other) { return layout.get_prefix(other); })) {
    auto contact = decode_row(
        layout.row_bytes.subspan(layout.compute_row_offset(index), layout.row_sizes[index]));
    if (contact->access.user == user) {
      return contact;
    }
  }
  return std::nullopt;
}

std::vector<UserId> ContactTable::list_users() const {
  const std::vector<Row> rows = Layout(buffer_).list_rows();
  std::vector<UserId> users(rows.size());
  std::ranges::transform(rows, users.begin(),
                         [](const Row& row) { return decode_row(row.bytes)->access.user; });
  std::ranges::sort(users);
  return users;
}

void ContactTable::update_contact(Header header, UserId user,
                                  const std::optional<overlay::ContactEntry>& contact) {
  const Prefix prefix = compute_prefix(user);
  std::vector<Row> rows = Layout(buffer_).list_rows();
  std::erase_if(rows, [&](const Row& row) {
    return row.prefix == prefix && decode_row(row.bytes)->access.user == user;
  });
  const Bytes encoded_row = contact ? encode_row(*contact) : Bytes();
  if (contact) {
    rows.insert(std::ranges::lower_bound(rows, prefix, {}, &Row::prefix), {prefix, encoded_row});
  }
  buffer_ = encode_table(header, rows);
}

}  // namespace cedarline::presence
