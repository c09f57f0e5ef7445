"""Finds the metadata in each file format of a data_dir. Each function returns ranges of offsets."""

import re
import struct

BOLT_PAGE_SIZE = 4096
BOLT_HEADER_SIZE = 16
BOLT_BRANCH_TYPE = 1
ROCKSDB_LOG_BLOCK_SIZE = 32768
ROCKSDB_RECORD_HEADER_SIZE = 7
ROCKSDB_FOOTER_SIZE = 53
LAST_RECORD_COUNT = 4


def list_bolt_counters(contents: bytes) -> list[range]:
    """The low bytes of the values in etcd's `meta` bucket, which has no checksum."""
    ranges = []
    for key in (b"consistent_index", b"finishedCompactRev", b"scheduledCompactRev"):
        # The matches with a lower value are in free pages.
        values = [(contents[match.end():match.end() + 8], match.end())
                  for match in re.finditer(key, contents)]
        if values:
            offset = max(values)[1]
            ranges += [range(offset + 4, offset + 8), range(offset + 7, offset + 8)]
    return ranges


def list_bolt_structure(contents: bytes) -> list[range]:
    """The meta pages, and the headers, elements, keys and bucket roots of each page in use."""
    ranges = [range(offset, offset + 80) for offset in (0, BOLT_PAGE_SIZE)]

    def add_page(page_id: int) -> None:
        start = page_id * BOLT_PAGE_SIZE
        page_type, element_count = struct.unpack_from("<HH", contents, start + 8)
        ranges.extend([range(start, start + BOLT_HEADER_SIZE), range(start + 10, start + 11)])
        for index in range(element_count):
            element = start + BOLT_HEADER_SIZE * (1 + index)
            if page_type == BOLT_BRANCH_TYPE:
                key_offset, key_size, child_id = struct.unpack_from("<IIQ", contents, element)
            else:
                is_bucket, key_offset, key_size = struct.unpack_from("<III", contents, element)
                value = element + key_offset + key_size
                child_id = struct.unpack_from("<Q", contents, value)[0] if is_bucket else 0
            if child_id or index == element_count - 1:
                ranges.append(range(element, element + BOLT_HEADER_SIZE))
                ranges.append(range(element + key_offset, element + key_offset + key_size + 1))
            if child_id:
                add_page(child_id)

    root_ids = {struct.unpack_from("<Q", contents, meta.start + 64)[0]:
                struct.unpack_from("<Q", contents, meta.start + 32)[0] for meta in ranges}
    add_page(root_ids[max(root_ids)])
    return ranges


def _weight_ends(ranges: list[range]) -> list[range]:
    """Give the first and last records about as much weight as all others."""
    return ranges + (ranges[:1] + ranges[-LAST_RECORD_COUNT:]) * (len(ranges) // LAST_RECORD_COUNT)


def list_etcd_frame_headers(contents: bytes) -> list[range]:
    ranges = []
    offset = 0
    while size := int.from_bytes(contents[offset:offset + 7], "little"):
        ranges.append(range(offset, offset + 16))
        offset += 8 + size + -size % 8
    return _weight_ends(ranges)


def list_rocksdb_record_headers(contents: bytes) -> list[range]:
    """Of a WAL file or a MANIFEST."""
    ranges = []
    offset = 0
    while offset + ROCKSDB_RECORD_HEADER_SIZE <= len(contents):
        ranges.append(range(offset, offset + ROCKSDB_RECORD_HEADER_SIZE))
        offset += ROCKSDB_RECORD_HEADER_SIZE + struct.unpack_from("<H", contents, offset + 4)[0]
        if -offset % ROCKSDB_LOG_BLOCK_SIZE < ROCKSDB_RECORD_HEADER_SIZE:
            offset += -offset % ROCKSDB_LOG_BLOCK_SIZE
    return _weight_ends(ranges)


def list_table_metadata(contents: bytes) -> list[range]:
    """The first block, the index and properties, and the footer, which has no checksum."""
    offsets = range(len(contents))
    return [offsets[:32], offsets[-1200:], *[offsets[-ROCKSDB_FOOTER_SIZE:]] * 2,
            offsets[-ROCKSDB_FOOTER_SIZE:][:10]]
