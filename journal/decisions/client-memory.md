# The idle client's resident size

The bound is 12 MB. `VmRSS` of three signed-in, attached peers, 5 s after they became callable, on Debian 12:

| Build | kB | Of which anonymous |
|---|---|---|
| Every audio library linked | 12,084 to 12,188 | 1,464 |
| ALSA and libsndfile loaded on demand | 11,072 to 11,180 | 1,224 to 1,232 |

That is 12.4 to 12.5 MB before, and 11.3 to 11.4 MB after. `/proc/PID/smaps` showed that nearly all of it is file pages, which the kernel maps 64 kB at a time:
the program 3.9 MB, libstdc++ 1.8 MB, libc 1.3 MB. libsndfile and its six codec libraries had 750 kB, and ALSA 280 kB, although an idle client uses neither.

| Option | Verdict |
|---|---|
| **`dlopen` when a device or a file is opened** | Chosen. The packages must now name both libraries, and a missing one shows only at its first use |
| The same for WebRTC (280 kB) | Not tried. Its interface is C++, and differs between Debian 12 and 13 |
| Static libstdc++ | Not tried. The other C++ libraries would still load the shared one |
| `MADV_DONTNEED` on the code after the start | Not tried. It would lower the figure and free nothing, because the pages stay in the page cache |
