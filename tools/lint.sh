#!/bin/bash
# check:  the formatter check, the Python linters and the links of the documentation.
# tidy:   clang-tidy, which needs the release build's generated headers.
# format: rewrites the C++ files.
set -euo pipefail
cd "$(dirname "$0")/.."

list_files() {
  find . \( -path ./build -o -name '.?*' \) -prune -o -name "$1" -printf '%P\n' | sort
}

case ${1:-} in
  check)
    status=0
    list_files '*.[ch]pp' | xargs clang-format-19 --dry-run --Werror || status=1
    list_files '*.py' | xargs /usr/bin/python3 -m flake8 || status=1
    list_files '*.py' | xargs /usr/bin/python3 -m mypy || status=1
    tools/check_links.py || status=1
    exit $status
    ;;
  tidy)
    # The tests take longest, so they start first.
    list_files '*.cpp' | tac | xargs tools/run_tidy.py
    ;;
  format) list_files '*.[ch]pp' | xargs clang-format-19 -i ;;
  *)
    echo "usage: $0 check|tidy|format" >&2
    exit 2
    ;;
esac
