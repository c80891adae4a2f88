# A busy filer refuses another office's opens

**Found by.** The benchmark `morning-peak` with 400 offices. An independent test of limits traced it.

**How it showed.** While a primary got 3% of a core, up to 84 of another office's 90 write-opens of its closed files got `EROFS`.

**Cause.** Its heartbeats waited behind users' calls, and the hub learned a longer timeout only after a late one.

**Fix.** Heartbeats go first and report the process's own lateness, and the standby reports a primary that cannot. See [Late is not dead](../late-is-not-dead.md).

**Test.** `TestUrgentSectionsAlternateWithOrdinaryOnes`, `TestStarvedHolderIsNotUnreachableAtItsFirstLateHeartbeat`, `TestStandbyReportsItsPrimaryOnlyWhileThatIsLate`,
`TestStandbyKeepsASilentPrimaryReachableForABoundedTime`, and `load/overload_of_filer_refuses_other_office`.
