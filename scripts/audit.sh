#!/usr/bin/env bash
# Audits the leasefs program of COMMIT on CLUSTER_COUNT local clusters at once, each for MINUTES, with this checkout's load and checker.
# Prints the totals and the findings, and fails if there is one. Needs root. Further arguments go to `audit run`.
# The records, reports and logs stay in AUDIT_DIRECTORY, which must not exist, and which all users must be able to reach.
set -euo pipefail
if (($# < 3)); then
  echo "usage: [AUDIT_DIRECTORY=PATH] $0 COMMIT CLUSTER_COUNT MINUTES [FLAG...]" >&2
  exit 2
fi
cd "$(dirname "${BASH_SOURCE[0]}")/.."
export PATH="$PWD/.tools/bin:$PATH:/usr/sbin:/sbin"
commit=$(git rev-parse --short "$1^{commit}")
cluster_count=$2 minutes=$3
shift 3
directory=$(realpath -m "${AUDIT_DIRECTORY:-/dev/shm/audit-$commit-$$}")
mkdir -m 755 "$directory" "$directory/source"
git archive "$commit" | tar -x -C "$directory/source"
go build -C "$directory/source" -trimpath -buildvcs=false -o "$directory/leasefs" ./cmd/leasefs
go build -o "$directory/audit" ./test/audit
rm -r "$directory/source"
cd "$directory"

run_cluster() {
  local name=$1
  shift
  ./audit run --leasefs "$PWD/leasefs" --directory "$name" --duration "${minutes}m" --rate 16 --large-percent 1 "$@" >"$name.jsonl" 2>"$name.errors" ||
    echo "FINDING run: $name has ended early; see $name.errors" >"$name.report"
  ./audit check "$name.jsonl" >>"$name.report" 2>>"$name.errors" || true
  mv "$name/cluster/logs" "$name.logs"
  cat "$name"/cluster/nodes/hub*/data/audit*.jsonl >"$name.logs/audit.jsonl"
  [[ -n ${AUDIT_KEEPS_DATA:-} ]] || rm -r --one-file-system "$name"
}

for index in $(seq "$cluster_count"); do
  run_cluster "cluster$index" "$@" &
done
wait
grep -H '^total' cluster*.report
awk '/^total/ { saves += $2; transactions += $4; faults += $6 } END { print "all:", saves, "saves,", transactions, "transactions,", faults, "faults" }' cluster*.report
echo "$commit: the reports are in $directory"
if grep -q '^FINDING' cluster*.report; then
  grep -h '^FINDING' cluster*.report | cut -c1-110 | sort | uniq -c | sort -rn
  exit 1
fi
(($(cat cluster*.report | grep -c '^total') == cluster_count))
