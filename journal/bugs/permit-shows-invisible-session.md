# A permit showed the session of an invisible stranger

**Found by** a model, while it fixed [M13](M13.md). A permit or a validation may name any user as the call party. Its reply showed that the user has a session, and its epoch showed each restart.
The request also subscribed its sender to that user's takeover notices, and so did a resume.

**Fix.** To anybody but a mutual contact, the directory shows an invisible party as signed out in the session that chose `invisible`, and records no call. A reply about a signed-out party says that a proof may change it.
The client then repeats its request with the party's signed invite or reply, and keeps adding it for the rest of that call. With a proof of a replaced session, the reply has only the lowest epoch that ends it.

| Proof | Verdict |
|---|---|
| One that derives from the grant | A process that starts without the directory has none |
| The party's ticket | Anybody who has looked the user up while it was visible holds it |
| The invisible caller records its call first | It then needs the directory itself, and a round trip before each dial |
| The invite or the reply, with every request | Up to 640 bytes more for every permit of every call |
| The same, on demand (chosen) | Only the calls concerned pay |

Only the last was built. It adds refusals and no grant, so the models are unchanged.

**Cost.**

- The ring of an invisible caller at a callee who is no mutual contact takes one more exchange with the directory, and each of its permits three signature checks. So does the refusal of a caller who has signed out, without the checks.
- A callee of version 0.3 sends no proof, so such a caller cannot ring it while the directory answers. Serving those clients would serve modified ones too.
- A proof under a key that has since been retired counts as absent. Such a call then learns of its party's takeover only from the overlay.

**Tests.** `InvisibleCalleeTest.PermitDoesNotConfirmTheSessionOfAnInvisibleStranger` was the expected failure. `InvisiblePartyTest` compares the replies with those after a sign-out, byte for byte. `InvisibleCallTest` shows that a takeover still ends such a call.

## Open

A witness refuses a caller below its floor, and asks for no proof. So a modified client can search that floor, and learn when it rises: at a password sign-in or a sign-out, but not at a restart.
A witness holds no lists, so it would have to check the proof of every invisible caller, contacts included. That was [not built](../decisions/witness-limits.md#a-ring-question-shows-a-floor).
The members of the user's index group also know of the session, and any account may become one.
