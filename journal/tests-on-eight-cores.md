# The full test run on eight cores

**Problem.** The suite took 20 minutes on 32 cores. It must now pass on 8 cores and 32 GiB, within 90 minutes. All figures here come from a machine that had other work too.

| Option | Result |
|---|---|
| One regression script for each core | 225 scripts took 17 minutes, with about 3 cores busy, so 900 would take over an hour. |
| 18 scripts at once | 459 took 18 minutes at a load of 200. Eleven failed, most of them scripts that need several cores. Wrong guess: the first 225 were not typical, because the heavy scripts have similar names and ran together. |
| **Shuffle the scripts, and start one only while a fifth of the processors is idle** | Chosen. One script for every two cores always runs. |
| The race detector for all packages | After 14 minutes `edge/vfs` and `edge/filestore` were still running, with 6 and 9 GB, and no test of a cluster had started. |
| **No race detector for the seven heavy packages on the simulated scheduler** | Chosen. Each of their tests runs on one thread, so the detector could see only a variable that two parallel tests share. They get the invariants by their build tag, and run beside the tests of clusters. The packages with real threads keep it. |
| Ten clusters at once, beside the compiler, the unit tests and four scripts | About 250 tests of clusters took 25 minutes at a load of up to 290. Two failed for lack of CPU time: winbind missed a timeout of 1 s, and Linux's client read without its cache, which was not traced further. Both passed with priority. |
| **Six clusters at once, after the unit tests** | Chosen. |

`nice` had no effect between the runs, because Linux's autogroups give each session an equal share.

The scripts in `test/regression/load` need an idle machine or minutes of several cores, so they run only on request. Each fix among them also has a test on simulated time.
The separate `go vet` is gone, because the linter includes it. `-trimpath` lets a fresh clone reuse the build cache.

Two whole runs of this arrangement took 41 and 42 minutes on 8 cores with 64 GiB, with the packages installed: about 5 for the linters and unit tests, 12 to 16 for the tests of clusters, 4 for Samba 4.22, and 17 to 20 for the scripts.
Each had one failure: [`ESTALE` for exchanged directories](bugs/exchanged-directories-give-estale.md), and [a test's race with prefetch](bugs/metadata-test-races-with-prefetch.md).
