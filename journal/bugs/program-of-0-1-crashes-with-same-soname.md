# Programs of release 0.1 loaded the new library and corrupted their stack

**Found by.** A model, as a tester, on the unchanged programs.

**Symptom.** They aborted, or went on with a damaged stack.

**Cause.** `Status` and `Reply` had grown, but the version and the soname had not changed.

**Fix.** The version is 0.2.0, so the soname and the package are new, and an old program keeps its old library.
`find_package(cedarline 0.1)` still succeeds, since the source interface is unchanged.

**Test.** `BinaryInterface.SizesOfThePublicTypesBelongToTheSoname` failed with the old soname.

**Cost.** Programs get the fixes only when they are rebuilt.
