# Password guessing cannot be limited without delaying users (open)

**Found by.** A model, by reading.

**Symptom.** One address can try a few passwords on any number of accounts. Wrong guesses from many addresses delay an
account's password sign-ins.

**Cause.** A limit must refuse before it checks the password, or the refusal reveals the answer. At that point a guess
and a user's sign-in from a new device are the same message.

**Fix.** None exists with passwords alone. Refusing an address after N accounts lets one host lock out everyone behind
its NAT or tunnel, which [an earlier version did](login-order.md#wrong-passwords-from-a-shared-address). Serving every
address without a wrong guess of its own gives a botnet a guess for each address, with no bound for the account. The
first remedy fails `WrongPasswordsOfOthersAtOneAddressRefuseNoUser`. Enrolled devices resume regardless.

**Test.** The two expected failures of `PasswordGuessingTest`.
