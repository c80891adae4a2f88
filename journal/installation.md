# Running the manual on hosts without a checkout

## Problem

`test/cli` runs the commands of `docs/operations.md`, but starts the nodes itself. The systemd units had never run under systemd, and
the alert rules had only been compared with the names of the metrics.

## Method

Six Debian 12 containers (`debootstrap`, `systemd-nspawn`), each with systemd, SSH and its own network namespace, got the package of
`9ecbe1b`. The manual's commands were pasted into one script. Prometheus scraped the nodes with `packaging/alerts.yml`.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| The third command of the deployment failed | `systemctl enable --now` returned before the node listened. The tests had hidden that by polling `status` | The units have `Type=notify`, and the tests wait for that notification alone |
| The node that had failed to join seemed to start | `ConditionPathExists` skips a unit silently | `AssertPathExists` |
| The hub then said only "catching up" | A new hub waits for all its nodes | `status` names the unreachable nodes |

Retrying in the command-line client would also have fixed the first. It would have delayed the error for a node that is really down,
and `systemctl start` would still have hidden a bad configuration.

## Results

- Upgrading node by node from `9ecbe1b` to `cca2739` under a loop of fsynced saves: 440 of 441 were acknowledged, and all 440 were in an export.
- At `cca2739` these worked as written: deployment, adding, removing and replacing a hub node, revoking and rejoining a filer, `drain`,
  `end-session`, `restore`, `fsck`, the demo, and rebuilding all hub nodes from the bucket. Samba was not installed there, and `--trust-disk` was not run.
- No alert fired on the calm cluster. Nine of the eleven fired during a 32-minute cut, a read-only object store, a stopped standby and a lost hub
  majority, and all but the 15-minute alert for conflict copies had cleared a minute after the repair. The alerts for a full disk and an expiring
  certificate fired only on made-up series, in `promtool`.
- As an ordinary user the demo passes if `/dev/fuse` has Debian's mode 666, and names the device otherwise.
