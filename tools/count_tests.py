#!/usr/bin/python3
"""Prints the failed tests and the totals of the JUnit XML files that its arguments name."""

import sys
from collections import Counter
from xml.etree import ElementTree

# A CI service may keep only the end of its log.
FAILURE_LINE_COUNT_MAX = 30
LINE_LENGTH_MAX = 200


def get_outcome(case: ElementTree.Element) -> str:
    tags = {child.tag for child in case}
    if tags & {"failure", "error"}:
        return "failed"
    return "skipped" if "skipped" in tags else "passed"


def print_failure(case: ElementTree.Element) -> None:
    print(f"FAILED {case.get('classname')}::{case.get('name')}")
    lines = [line for text in case.itertext() for line in text.splitlines() if line.strip()]
    for line in lines[-FAILURE_LINE_COUNT_MAX:]:
        print(f"    {line[:LINE_LENGTH_MAX]}")


if __name__ == "__main__":
    cases = [case for path in sys.argv[1:] for case in ElementTree.parse(path).iter("testcase")]
    for case in cases:
        if get_outcome(case) == "failed":
            print_failure(case)
    counts = Counter(map(get_outcome, cases))
    print(f"{counts['passed']} passed, {counts['failed']} failed, {counts['skipped']} skipped")
