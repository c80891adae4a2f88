# `office close` accepted an office that had stopped during an outage

**Found by.** An independent, model-run test of the operator's tools.

**How it showed.** A drained office lost its link, created a file and stopped. The link returned within 20 s. The command closed the office, and said to erase its disks.

**Cause.** The hub took any close of a socket for an orderly stop, also one that arrived after the outage, and then trusted the report from before it.

**Fix.** A stopping filer marks its last report as final. The command accepts a stopped office only if the primary's newest report is final, and its partner's too unless that was unreachable. A bound on the silence before the close was rejected, because TCP delivers old heartbeats just before it. Cost: an office whose filers were killed, or ran an earlier release, must be started again or closed with `--force`. A standby without a link takes 3 s longer to stop. Two scripts that stopped the filers with SIGKILL now use SIGTERM.

**Test.** `operator_tools/office_close_accepts_stop_in_outage`, `TestStoppedOfficeNeedsAFinalReportFromEachFilerThatCouldServe`.
