# `office close` without `--force` gave up the new files of a cut-off office

**Found by.** A suspicion from an independent, model-run test of the operator's tools.

**How it showed.** An office was drained, lost its link and created a file. The command closed it, and said to erase its disks.

**Cause.** It refused only an office that held a lease. In an outage a new name needs none.

**Fix.** Each hub node remembers whether the last event on an office's connections was data or an orderly close. The command refuses an office that fell silent
without one. Requiring a fresh report from the filers was rejected, because the documented procedure stops them first. The hub cannot know of a filer that was
started again without a link, nor of an outage that began before every hub node's last start.

**Test.** `office_close_ignores_new_files`.
