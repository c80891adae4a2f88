#!/usr/bin/env bash
# Installs the test tools that are missing, then runs the linters and every test. As root it then runs the
# SMB tests again with the Samba of Debian 13, and the regression scripts.
# Arguments go to `go test`, and leave the regression scripts out: scripts/test.sh -run TestDemo
# --fast is for use before a commit: the linters, every Go test without the race detector, and only those regression
# scripts that differ from HEAD.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

if [[ ! -e /dev/fuse ]]; then
  echo "The tests need /dev/fuse. Run 'modprobe fuse', or pass the device to the container." >&2
  exit 1
elif [[ ! -r /dev/fuse || ! -w /dev/fuse ]]; then
  echo "The tests need /dev/fuse, which uid $EUID may not open. Run them as root, or have root run 'chmod 666 /dev/fuse'." >&2
  exit 1
fi

export PATH="$PWD/.tools/bin:$PATH:/usr/sbin:/sbin"
scripts/install-test-tools.sh

# -trimpath lets other checkouts and the builds of earlier releases reuse the build cache. The linter includes vet.
GOFLAGS="$(go env GOFLAGS) -trimpath -ldflags=-w -vet=off"
export GOFLAGS
failed_commands=()

# A failure does not hide the later ones.
run_stage() {
  local start_seconds=$SECONDS command="$*"
  echo "+ ${command::100}"
  "$@" || failed_commands+=("${command::100}")
  echo "$((SECONDS - start_seconds)) s: ${command::100}"
}

report_failures() {
  ((${#failed_commands[@]} > 0)) || exit 0
  printf 'Failed: %s\n' "${failed_commands[@]}" >&2
  exit 1
}

run_stage golangci-lint run
run_stage shellcheck .ci/run scripts/*.sh test/harness/guest/init.sh
run_stage flake8 --config test/regression/.flake8 test/regression
if [[ ${1:-} == --fast ]]; then
  run_stage go test ./...
  mapfile -t changed_scripts < <(
    { git diff --name-only --diff-filter=d HEAD && git ls-files --others --exclude-standard; } |
      sed -n '\|/harness/|d; s|^test/regression/\(.*/.*\)\.py$|\1|p'
  )
  if ((EUID == 0 && ${#changed_scripts[@]} > 0)); then
    run_stage test/regression/run.py "${changed_scripts[@]}"
  fi
  report_failures
fi
# Each test of these packages runs on one thread, where the race detector finds nothing and takes most of the machine.
simulated_packages=(./internal/edge/{vfs,pair,provenance,editsession} ./internal/hub{,/multiraft} ./internal/testing/sim)
# These simulate sets of thousands of files, whose invariants take too long to check.
large_set_tests='TestCopyOfAGeodatabaseSkipsNoFile|TestIncompleteCopyOfASet'
# Tests of clusters fail without enough CPU time, so they run after the others. The simulations use what both leave.
nice -n 19 go test -tags invariants -count=1 -timeout 90m -skip "$large_set_tests" "$@" "${simulated_packages[@]}" &
simulations_id=$!
nice -n 19 go test -count=1 -timeout 90m -run "$large_set_tests" "$@" ./internal/edge/vfs &
large_sets_id=$!
mapfile -t other_packages < <(go list ./... | grep -vxFf <(go list ./test/... "${simulated_packages[@]}"))
run_stage go test -race -count=1 -timeout 90m "$@" "${other_packages[@]}"
run_stage go test -race -count=1 -timeout 90m "$@" ./test/...
wait "$simulations_id" || failed_commands+=("go test ${simulated_packages[*]}")
wait "$large_sets_id" || failed_commands+=("go test -run $large_set_tests")
if ((EUID == 0)); then
  debian13_path="PATH=$PWD/.tools/debian13/bin:$PATH"
  run_stage grep '^Version 4\.22\.' <(env "$debian13_path" smbd --version)
  run_stage env "$debian13_path" go test -race -count=1 -timeout 30m -skip TestLibreOffice "$@" ./internal/frontend/smb ./test/smb
  if (($# == 0)); then
    # These depend on which checks Samba makes itself.
    run_stage env "$debian13_path" test/regression/run.py right_to_delete replaces_protected_file smb_delet replacement_has_its_own smb_query \
      smb_directory_deletion random_smb_changes directory_handle_blocks stream_deletion_succeeds \
      smb_rmdir follows_present_symlink restored_deleted_file restore_skips_only smb_acl_change continued_break
    run_stage test/regression/run.py
  fi
fi
report_failures
