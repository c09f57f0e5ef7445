# In an outage, a dial waited behind an account command

**Found by** an outside tester, a model. A `call` followed a `set_presence` or a `list_contacts` that could not start, and failed after 4.5 s although witnesses served.

**Cause.** `CommandQueue` looked only at its first waiting command.

**Fix.** A `call` that could start overtakes every waiting command but a sign-in, a sign-out, an account's creation or deletion, a change of the password and another dial. `set_presence` overtakes waiting reads. It must still follow a list change, or the wrong user would see it.

**Test.** `CommandOrderTest.CallOvertakesAWaitingCommandUnlessThatChangesTheSession`.
