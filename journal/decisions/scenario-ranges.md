# Ranges in scenario files

**Problem.** A two-element array is meant to be a uniform range wherever it stands, but only the link
keys and the victims' durations took one. A scenario with `capacity = [200, 400]`, or with a range for
the `duration` of a directory fault, was refused.

| Option | Outcome |
|---|---|
| Draw every range once for the run | One place in the reader, but `capacity = [200, 400]` would give every host the same capacity, which its author does not mean. |
| Draw every range for each host or victim | Meaningless for `at`, `fraction` or `online`. |
| Both, by key (chosen) | A property of a host, pair or victim is drawn for each; anything else once. |

A single draw depends on the seed and the key's name, so `--set` on one key moves no other. The drawn
value replaces the range in the resolved scenario: `--set duration` can leave events out, which
renumbers the others, and a later `check` would otherwise draw different values. A single integer takes
no draw, so the histories of scenarios without ranges stay the same.

`seed`, `directory.replicas` and the bounds of `[expect]` still refuse a range. `[3, 5]` replicas could
draw 4, which the directory does not run, and a random bound would loosen a verdict.
