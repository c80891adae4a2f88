# A conflict copy broke a git repository

**Found by.** An independent test with real programs.

**How it showed.** After commits on both sides of an expired lease, `git log --all`, `git fsck`, `git gc` and `git clone` failed in every office.

**Cause.** Git takes each file beneath `refs` for a reference, and the name of a copy has spaces.

**Fix.** The filer marks the mutations beneath a directory whose name ends in `.git`, since a shard knows no paths. The hub replaces the spaces in their visible copies. The rejected commit is then a branch, which `git gc` keeps.

| Option | Result |
|---|---|
| Only a listed copy | Rejected without a trial. `git gc` would delete the commit, and nobody would see the conflict. |
| `.git` as a document directory | Rejected without a trial. Each commit would wait 10 s, and the copy would be the whole repository. |
| No spaces in any copy | Rejected without a trial. It changes every documented name. |
| No spaces in applied copies either | Tried. The hidden copy of `HEAD.lock` had the name that git needs to lock the copy of `logs/HEAD`, so `git gc` failed. |

**Cost.** One more name pattern. A bare repository without the suffix is not recognized, and a user name with `~`, `^` or `[` still gives an invalid reference.

A review then found that recovery copies lacked the mark. They have it now.

**Test.** `outage_breaks_git_repository`, `TestRecoveryCopyInARepositoryHasNoSpaces`. `outage_breaks_bare_repository_without_suffix` is an expected failure.
