# A reply handler's captures were destroyed on the network thread

**Found by** a tester, a model, with a C++ application whose captured handle called `hang_up` in its destructor. The client hung for good.

**Cause.** `submit_command` posted a copy of the handler. If that finished first, the network thread destroyed the last reference, and waited for itself.

**Fix.** The handler is moved to the handlers' thread.

**Test.** `ClientTest.CapturesOfAReplyHandlerAreDestroyedOnTheHandlerThread`.
