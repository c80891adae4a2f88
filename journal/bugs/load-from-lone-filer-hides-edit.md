# A load from a filer that then lost the primary's role was forgotten

**Found by.** An independent random audit, once in 3,207 saves, and then an independent test of recorded histories.

**How it showed.** An office's LAN and link failed, and a user loaded a document from the primary, which was alone. The standby reached the hub first, a colleague saved in another office, and she saved before the pair had re-formed.
The colleague's edit was only a listed copy.

**Cause.** The record of her load was only on the former primary. The takeover counted as one in sync, so a user without a record was taken for a plotter.

**Fix.** No takeover can tell a failed primary from one that still serves reads. So after each change of machine the records count as incomplete until the pair has merged them, for at most 7 days.
That applies only to a head that is newer than the takeover's catalog, because the former primary has served nothing older than that.

**Cost.** Until the pair re-forms, a user's first save over such a head makes a listed copy where a load was proof, and a visible one if the user has not read it.

**Test.** `overwrites/load_from_lone_filer_hides_edit`, and the scenario `unmerged_records`.
