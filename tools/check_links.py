#!/usr/bin/python3
"""Checks that references to the repository's own files resolve.

In Markdown files: each relative link with its anchor, and each path of a source file in a code
span of the manual. In all other text files: each `docs/...` and `journal/...` path.
"""

import argparse
import functools
import os
import re
import sys
from collections.abc import Iterator
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
CODE_BLOCK = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
CODE_SPAN = re.compile(r"`[^`\n]*`")
LINK_TARGET = re.compile(r"\]\(([^)\s]+)\)")
HEADING = re.compile(r"^#+ +(.*)$", re.MULTILINE)
URL_SCHEME = re.compile(r"[a-z]+:")
SOURCE_PATH_SPAN = re.compile(r"`((?:src|tests|tools|models|scenarios|packaging)/[a-z0-9_./-]+)`")
DOCUMENT_PATH = re.compile(r"(?<![\w/.-])((?:docs|journal)/[\w/.-]*\w(?:#[\w-]+)?)")


def blank_matches(pattern: re.Pattern[str], text: str) -> str:
    """Replaces each match by its line breaks, so that line numbers stay valid."""
    return pattern.sub(lambda match: "\n" * match[0].count("\n"), text)


@functools.cache
def list_anchors(path: Path) -> set[str]:
    """Returns the anchors that GitHub derives from the headings of a Markdown file."""
    anchors: set[str] = set()
    for heading in HEADING.findall(blank_matches(CODE_BLOCK, path.read_text(encoding="utf-8"))):
        slug = re.sub(r"[^\w -]", "", LINK_TARGET.sub("", heading).strip().lower())
        slug = slug.replace(" ", "-")
        anchor, repeat_count = slug, 0
        while anchor in anchors:
            repeat_count += 1
            anchor = f"{slug}-{repeat_count}"
        anchors.add(anchor)
    return anchors


def find_target_error(target: str, base_directory: Path, source_file: Path) -> str | None:
    name, _, anchor = target.partition("#")
    path = base_directory / name if name else source_file
    if not path.exists():
        return "no such file"
    if anchor and not (path.suffix == ".md" and anchor in list_anchors(path)):
        return "no such anchor"
    return None


def list_references(root: Path, path: Path, text: str) -> Iterator[tuple[re.Match[str], Path]]:
    """Yields a match whose group 1 is the target, and the directory to which it is relative."""
    if path.suffix != ".md":
        yield from ((match, root) for match in DOCUMENT_PATH.finditer(text))
        return
    prose = blank_matches(CODE_BLOCK, text)
    for match in LINK_TARGET.finditer(blank_matches(CODE_SPAN, prose)):
        if not URL_SCHEME.match(match[1]):
            yield match, path.parent
    # The journal and the changelog also name files of earlier versions.
    if not path.is_relative_to(root / "journal") and path.name != "CHANGELOG.md":
        yield from ((match, root) for match in SOURCE_PATH_SPAN.finditer(prose))


def list_files(root: Path) -> Iterator[Path]:
    for directory, subdirectories, names in os.walk(root):
        subdirectories[:] = sorted(
            name
            for name in subdirectories
            if not name.startswith((".", "__pycache__")) and Path(directory, name) != root / "build"
        )
        yield from filter(Path.is_file, (Path(directory, name) for name in sorted(names)))


def list_errors(root: Path) -> Iterator[str]:
    for path in list_files(root):
        try:
            text = path.read_text(encoding="utf-8")
        except UnicodeDecodeError:
            continue
        for match, base_directory in list_references(root, path, text):
            if error := find_target_error(match[1], base_directory, path):
                line_number = match.string.count("\n", 0, match.start()) + 1
                yield f"{path.relative_to(root)}:{line_number}: {match[1]}: {error}"


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("root", nargs="?", type=Path, default=REPOSITORY)
    errors = list(list_errors(parser.parse_args().root.resolve()))
    for error in errors:
        print(error, file=sys.stderr)
    return 1 if errors else 0


if __name__ == "__main__":
    sys.exit(main())
