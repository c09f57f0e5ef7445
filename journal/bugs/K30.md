# Password guessing cannot be limited without delaying users (open)

**Found by.** A model, by reading.

**Symptom.** One address can try a few passwords on any number of accounts. Wrong guesses from many addresses delay an
account's password sign-ins.

**Cause.** A limit must refuse before it checks the password, or the refusal reveals the answer. At that point a guess
and a user's sign-in from a new device are the same message.

**Fix.** None exists with passwords alone. Refusing an address after N accounts lets one host lock out everyone behind
its NAT or tunnel, which [an earlier version did](../decisions/login-order.md#wrong-passwords-from-a-shared-address). Serving every
address without a wrong guess of its own gives a botnet a guess for each address, with no bound for the account. The
first remedy fails `WrongPasswordsOfOthersAtOneAddressRefuseNoUser`. Enrolled devices resume regardless.

**Test.** The two expected failures of `guess_limiter_test.cpp`.

## Outcome

The account's limit no longer applies to an IP from which that account has signed in or resumed at this replica (`KnownSources`). That IP keeps its own limit.
Guesses from elsewhere so delay only a sign-in from a new network, or at a replica that has not seen the account since its start. The two expected failures were deleted with that change, although it closed neither. They are back, as `PasswordSprayingTest` and in `PasswordGuessingTest`.

**Rejected, by reasoning: a proof-of-work puzzle past the limit.** A guess already costs its sender an Argon2id hash. A puzzle that a replica can verify cheaply is solved about a thousand times
faster on a graphics card than on a user's machine. At a difficulty that users can pay, it lifts the account's bound on guesses; at a higher one it is a refusal.

**The remainder holds for any design with passwords alone.** Before the password is checked, a guess and a user's first sign-in from the same IP are the same message, so a replica treats them alike.
If it checks all of them, guesses have no bound. If it refuses some, an attacker who sends those first makes it refuse the user. That holds for an account's limit and for an address's.

**Open: only one replica learns an address.** A tester (a model) exhausted an account's limit at each of three replicas. A new device at the address of the account's last sign-in was
then refused in 4 of 6 trials, and signed in 10 s later, after the guesses had stopped. The log would have to carry a fingerprint of the source. The test is
`KnownSourceTest.ExpectedFailureEveryReplicaExemptsAKnownAddress`.
