# A secret in the place of a TOML key was printed

**Found by** an outside tester, a model: [the run](../results/outside-test-phones.md). The error for an unknown key named it, and so did the parser's for a repeated key.

**Fix.** In an account file, a gateway's configuration and a key file, an error shows an unknown key only if it has the form of a setting: at most 24 letters, `_` and `-`, of which only the first is a capital. It always has the line.

A password of that form is still shown. No rule can hide it and also name a misplaced setting, because the two files are the same.

**Test.** `TomlReader.SecretInThePlaceOfAKeyIsNotShown`.
