# A `list_contacts` that obeyed `retry_after_ms` was refused indefinitely

Found by a model, as a tester. With 5,000 contacts, each retry at the rate limit got `rate_limited` again.

**Cause.** The retry-after is the time for one request, a read takes 313, and one refused page failed the read.

**Fix.** `ListReader` pauses for a window's worth of that time, and repeats only the refused pages.

**Test.** `LongListTest.ReadsContinueAtTheRateLimit`.

**Cost.** None.
