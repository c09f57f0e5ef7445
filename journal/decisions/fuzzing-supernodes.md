# Fuzzing supernodes as a signed-in account

Testers aborted supernodes with well-formed messages that raw bytes rarely form. `supernode_fuzzer` therefore runs whole peers, joins
them with a valid ticket, and builds protobuf fields from real addresses, streams and signed records, on every channel and in responses.

It runs about 12 inputs a second, each of up to 64 steps. With both sanitizers, 12,247 inputs in 20 CPU-minutes found nothing. Nor did 90 s of
each of the link, presence, attachment and call fuzzers. Whether it would have found the two known aborts was not checked.
