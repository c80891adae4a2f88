# A review of the code that earlier reviews left out

**Problem.** The changes between fd041ae and a0a6348 touch 1,089 files, and [the last review](late-review.md) read only the write path. A model that had
written none of it read the commands, the administrative packages, the assembly of the nodes, the packaging, `core/access`, `editsession`, `fileset`,
`prefetch`, `committer`, `savehint`, `leaseclient`, `feed`, the hub's copying of file sets, the collector, the overlay, and the cache, segments and downloads of `filestore`.
Still not read: most of `vfs` and `oplog`, and `net/bulk`.

## Findings

| Finding | How it showed | Fix |
|---|---|---|
| **History could be deleted early.** Retention is a key of each hub node, and the node that leads shard 0 collects. `join` wrote the default of 30 days, so adding or replacing a node cut a longer retention short. | By reading | The collector takes the highest values in the nodes' records in the bucket, and a token carries the settings. Either alone is not enough: an administrator can miss a node, and all nodes can be replaced in turn. |
| `leasefs backup craete DIRECTORY` printed help and exited with 0. So did a misspelled `office` command. | By running it | `TestUnknownSubcommandFails` tries every group of commands. |
| `.snapshots` follows 16 renames to find a file's later permissions. After 17 it served the version without them. | `TestRestrictionAfterAnyNumberOfRenamesLimitsAnEarlierVersion` failed. | Only the owner may read such a version. |
| `import`, `export` and `fsck` dialed the configured hub nodes, which `hub add` and `hub remove` do not change. | By reading; no test | They use the stored list. |
| `fsck` called itself without a limit while the archive changed. | By reading; no test | Ten attempts |
| A companion rule for `"dwg"` or `"*.dwg"` was accepted and never matched. | By reading | The configuration is refused. |
| MinIO's need for `dirsync` was only on the page about the object store. | By reading | It is among the requirements and the assumptions. |

Every finding is in code that the simulation does not run.

`deadcode` found nothing, with or without tests. The 200 largest matches of a duplicate scan are generated code, imports and tables.
Each hand-written decoder of bytes from another process or a disk has a fuzz test. Of 58 variants of two configuration files, with other encodings,
line ends and typing errors, 24 gave the same result and 34 an error with the line or key. None was misread.

## The README

As root the demo passes. As `nobody`, with `/dev/fuse` of mode 0600 and no `sudo`:

| Command | Before | Now |
|---|---|---|
| The demo, `dev up` | One message for three causes; a missing `fusermount3` showed only in a filer's mount | Names the device, the user ID and the one remedy; checks `fusermount3` first |
| `scripts/test.sh` | Built its tools first, and met the device in the tests | Stops at once. It also names the packages that it cannot install without `sudo`. |

Without `micromamba` the script builds MinIO with `go install`. The module proxy at hand refused that version, so this path is untested; the script now says what to install instead.
A passing run as an ordinary user was not possible on that machine.

## Sleeps in tests

`TestTokenExpires` now runs on simulated time. The test of moves during hub crashes waited 500 ms between crashes and required one move in all. It now requires eight moves of each name
before each crash. Five waits of a second, which separate snapshots, end when the clock enters the next second. The sleeps that remain outside simulated time and benchmarks:

| Purpose | Tests |
|---|---|
| The interval of a poll, or the pace of a load | Several |
| The length of a cut | Two in `test/e2e/link_test.go` |
| A real timer must pass: a lease term, an edit session's idle time, the kernel's attribute cache, BBR's probe interval | One each |
| Something must not happen: an election, a promotion, a commit, an interrupted open | One each; a slow machine can only make them pass |

## Left as it is

- `admin/filer` and `overlay` each follow renames to limit a version's permissions, from different caches. Both call `access.LimitVersion`.
- All logins to a console share one rate limit, so wrong passwords delay the right one.
- Merging the members of a file set takes time quadratic in their number.
