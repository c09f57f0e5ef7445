# A busy device never tried a second replica again

**Found by** a tester, a model, on the unchanged programs. It was a regression of [the budget](silent-directory-multiplies-load.md).

**Symptom.** The directory was away for 25 s, and returned without the replica that a device preferred. While somebody redialled that device, every call to it failed: 46 of 46 in 300 s. The same followed a network that returned without UDP.

**Cause.** First transmissions are charged, but never refused. One request a second kept the budget empty, so only first transmissions left, and they all take the preferred path.

**Fix.** One request in 10 s runs its whole schedule, and so does the next after the supernode has regained the directory.

**Tried first.** The exemption went to whichever step the budget refused. That was often the last step of an old request, and the third replica was still never tried.

**Cost.** A device with requests for a silent directory can send one more schedule, of up to 14 datagrams, in 10 s. The [limit of a large network](clients-keep-full-links-full.md) still applies.

**Test.** `BusyDeviceFindsTheOnlyWorkingPathAfterAnOutage` failed before in 7 of its 12 cases.
