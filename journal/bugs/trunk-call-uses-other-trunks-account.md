# A trunk's call rang under another trunk's account

**Found by** an outside tester, a model. Two trunks allowed the same LAN, and the second one's call rang as the first one's line.

**Cause.** The first trunk whose address or range matched took the request. It also took those of phones, and of trunks with credentials, in its range.

**Fix.** A trunk's address outranks its IP, and that a range. A tie, a REGISTER, or a phone's name in From gets a challenge. Refusing overlapping ranges at the start was rejected, because direct media needs them.

**Cost.** A further SIP server in a range that two trunks share needs credentials.

**Tests.** `Authenticator.SharedRangeGivesNoRequestToTheWrongTrunk`.
