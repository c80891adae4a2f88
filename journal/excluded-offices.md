# An exclusion is a limit of a version and of a directory

**Problem.** Only lookups and listings checked whether a share excludes the office. An independent test of access guards read or changed such a share in seven other ways.
Each time a private directory held, because its mode is among the limits that every route applies.

**Decision.** The exclusion takes the same routes. It has one check for each kind of object:

| Object | Check | Callers |
|---|---|---|
| A node | `locking.Resolver.CheckExclusion` | Every resolution of a name, listing, open and change of attributes |
| A version | `shares.Table.LimitVersion` adds a limit that `access.CanReach` refuses to everybody | `.snapshots`, Previous Versions, listed copies, `download`, `restore`, `revert` |
| A directory in a command | `share.View.CheckAccess` and `LocateDirectory` | `browse`, `activity`, `locks`, `conflicts`, `history` |

**Options.** Only the chosen ones were built.

- *A version's directories.* `present_keys` already names every directory above the version and its document. The hub adds a key with an empty name for each former ancestor that
  contained the version at both its start and its end. New fields with all IDs would enlarge every response, also for offices that no share excludes.
- *A moved working directory.* Relinking its node, as a change does, would give a read effects on the kernel's entries. The prefetcher's verdict is up to 10 minutes old.
  So a node whose name no longer leads to it asks the hub for its path, at most once a second. In an outage the last answer holds, and without one the call fails.

**Cost.** Not timed. In an office that no share excludes, a call tests the length of one map and sends nothing more; a command also takes the mutex once for each directory that it checks.

**What remains.**

- A version is readable if its directory went from one excluded share to another during its lifetime, and has left both since.
- A recursive SMB watch still reports names in the share (`excluded_office_watches_share`, an expected failure).
- A directory that the source of an import has renamed arrives under its new name, outside the share (`import_renames_directory_out_of_share`, an expected failure). With `--delete` the import reports the former one.
