# An older network file overrode the stored configuration

**Found by** a model, as a tester. A client that had stored serial 3 was given the file of serial 1, in which the
signing key had been replaced. It sent to the old addresses.

**Cause.** The record was used only under a file with the signing key of the file under which it was stored.

**Fix.** If the keys differ, the record is verified under the new file's key, following its endorsements, and used
if its serial is higher. A file with an unrelated key still overrides it, and so does one whose key replaces a leaked
key that signed the record.

**Test.** `NetworkUpdateTest.StoredConfigurationOverridesAnOlderFileWithAReplacedSigningKey`.

**Cost.** None; the record's format is unchanged.

**Run.** The test failed without the fix. The tester's script holds.
