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

set -x
go vet ./...
golangci-lint run
shellcheck .ci/run scripts/*.sh test/harness/guest/init.sh
flake8 --config test/regression/.flake8 test/regression
if [[ ${1:-} == --fast ]]; then
  go test ./...
  mapfile -t changed_scripts < <(
    { git diff --name-only --diff-filter=d HEAD && git ls-files --others --exclude-standard; } |
      sed -n '\|/harness/|d; s|^test/regression/\(.*/.*\)\.py$|\1|p'
  )
  if ((EUID == 0 && ${#changed_scripts[@]} > 0)); then
    test/regression/run.py "${changed_scripts[@]}"
  fi
  exit
fi
# These simulate sets of thousands of files on one thread. With the race detector they take 10 minutes and 20 GB.
large_set_tests='TestCopyOfAGeodatabaseSkipsNoFile|TestIncompleteCopyOfASet'
go test -race -count=1 -timeout 90m -skip "$large_set_tests" "$@" ./...
if (($# == 0)); then
  go test -count=1 -run "$large_set_tests" ./internal/edge/vfs
fi
if ((EUID == 0)); then
  (
    PATH="$PWD/.tools/debian13/bin:$PATH"
    smbd --version | grep '^Version 4\.22\.'
    go test -race -count=1 -timeout 30m -skip TestLibreOffice "$@" ./internal/frontend/smb ./test/smb
    if (($# == 0)); then
      # These depend on which checks Samba makes itself.
      test/regression/run.py right_to_delete replaces_protected_file smb_delet replacement_has_its_own smb_query \
        smb_directory_deletion random_smb_changes directory_handle_blocks \
        smb_rmdir follows_present_symlink restored_deleted_file restore_skips_only smb_acl_change continued_break
    fi
  )
  if (($# == 0)); then
    test/regression/run.py
  fi
fi
