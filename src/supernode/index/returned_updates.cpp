#include "supernode/index/returned_updates.hpp"

namespace cedarline::presence {

ReturnedUpdates::ReturnedUpdates(const pb::Updates& message, const RecordSource& source)
    : round_(message.round()) {
  const std::vector<Update> updates = parse_updates(as_byte_view(message.batch())).value();
  for (const Update& update : updates) {
    entries_.at(count_++) = {
        update.user, update.record.version.epoch, update.record.version.revision, update.kind,
        update.kind >= UpdateKind::body ? source.get_shared_record(update.user) : SharedRecord()};
  }
}

pb::Updates ReturnedUpdates::build_message(StreamId stream) const {
  Bytes batch;
  for (const Entry& entry : std::span(entries_).first(count_)) {
    if (entry.record) {
      append_record(batch, *entry.record, entry.kind);
    } else {
      append_header(batch, entry.kind, entry.user, {entry.epoch, entry.revision});
    }
  }
  pb::Updates message;
  message.set_stream_id(to_underlying(stream));
  message.set_round(round_);
  message.mutable_batch()->assign(as_string_view(batch));
  return message;
}

}  // namespace cedarline::presence
