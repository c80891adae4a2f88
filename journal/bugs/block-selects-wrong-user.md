# `user block` succeeded for the wrong UID

**Found by.** Two independent tests, of the guards and of public bug reports.

**How it showed.** A domain user with the name of a Unix account, or any user whose name is a number, kept writing after a successful block.

**Cause.** The first match won: a number was always a UID, then came local accounts, and the domain was never asked.

**Fix.** `FindUser` collects the candidates from all accounts, the domain, the blocked users and the latest 256 matching rows of the last day, and refuses several. `revert` refuses the same. A Unix account that the mount does not admit is no candidate.

**Cost.** Each lookup reads the activity log, and waits up to 5 s for an absent controller. `activity --user` still shows the rows of every match, each with its UID.

**Test.** `block_by_name_misses_domain_user`, `block_selects_unix_account`, `numeric_name_is_not_blocked`, `TestFindUserRefusesTextThatMatchesSeveralUsers`.
