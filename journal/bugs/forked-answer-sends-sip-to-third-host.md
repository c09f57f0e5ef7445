# A second 200 response made the gateway send SIP to any host

**Found by** an outside tester, a model. A trunk forwarded two answers. The ACK and BYE of the second went to its Contact.

**Cause.** Sofia's INVITE transaction, in the role of a user agent, calls `nta_msg_ackbye` by itself, without the dialog's route.

**Fix.** `SipStack::start_invite` creates the transaction without that role, so the response reaches the gateway, which ends the dialog through the INVITE's own destination.
Replying to the response's source was rejected, because anyone can forge one. The stack remembers the last 8,192 INVITE requests for this.

**Tests.** `test_forked_answer_is_ended_through_the_phone`.
