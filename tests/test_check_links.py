"""tools/check_links.py, which `make lint` runs on the repository."""

from pathlib import Path

import pytest
from check_links import list_errors

# Otherwise the check of the repository would resolve the paths in this file.
MANUAL = "docs"
PAGE = "# Page\n\n## After `restore`, or a [loss](page.md)\n\n## Page\n\n```sh\n# Comment\n```\n"


@pytest.mark.parametrize(
    "name, text, expected_error",
    [
        ("a.md", f"[a]({MANUAL}/page.md#after-restore-or-a-loss)", None),
        ("a.md", f"[a]({MANUAL}/page.md#page-1) [b]({MANUAL}) [c](https://example.com/c)", None),
        ("a.md", "`[a](b.md)`\n```\n[a](b.md)\n```", None),
        ("a.md", "```\n\n```\n[a](b.md)", "a.md:4: b.md: no such file"),
        ("a.md", "# A\n[a](#b)", "a.md:2: #b: no such anchor"),
        ("a.md", f"[a]({MANUAL}/page.md#comment)", "page.md#comment: no such anchor"),
        ("a.md", "See `src/a.hpp`.", "a.md:1: src/a.hpp: no such file"),
        ("CHANGELOG.md", "See `src/a.hpp`.", None),
        ("a.cpp", f"// See {MANUAL}/page.md.", None),
        ("a.cpp", f"\n// See {MANUAL}/other.md.", f"a.cpp:2: {MANUAL}/other.md: no such file"),
    ],
)
def test_reports_exactly_the_unresolved_references(
    tmp_path: Path, name: str, text: str, expected_error: str | None
) -> None:
    (tmp_path / MANUAL).mkdir()
    (tmp_path / MANUAL / "page.md").write_text(PAGE)
    (tmp_path / name).write_text(text)

    errors = list(list_errors(tmp_path))

    assert len(errors) == (expected_error is not None)
    assert all(error.endswith(expected_error or "") for error in errors)
