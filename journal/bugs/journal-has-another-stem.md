# A journal had another stem than its database

**Found by.** An independent test of the clients.

**How it showed.** A cut-off office's journal of `survey.sqlite_revised_20270110_091400` was applied to another office's database, and undid its committed transaction. No copy had it.

**Cause.** A name was split at its last dot before the journal's suffix was removed. The suffix pushed the extension over 32 bytes, so the journal formed a set of its own. Names that end in a dot or in `-journal` were split likewise.

**Fix.** The suffix is removed first, twice. The hub keeps the former rule for commands before mutation revision 5, as `namespace.Format6Stems`.

**Cost.** Listing a set looks up nine more names. That is why only two suffixes are removed: a database whose own name ends in two, as `x-wal-wal`, still differs from its journals.

**Test.** `locks_and_sets/long_extension_separates_database_from_journal`, `TestJournalIsInTheSetOfItsDatabase`, the hub's scenario `sets/journal_with_long_extension`.
