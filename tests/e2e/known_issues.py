"""Marks the tests of open bugs."""

import pytest


def mark_known_issue(journal_name: str) -> pytest.MarkDecorator:
    """Expect the test to call `pytest.fail`. A failed assertion in its set-up is a real failure."""
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception,
                             reason=f"journal/bugs/{journal_name}.md")
