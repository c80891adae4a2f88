#!/usr/bin/env bash
# Installs the test tools that are missing, then runs the linters and every test.
# Arguments go to `go test`: scripts/test.sh -run TestDemo
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

export PATH="$PWD/.tools/bin:$PATH:/usr/sbin:/sbin"
scripts/install-test-tools.sh

set -x
go vet ./...
golangci-lint run
shellcheck .ci/run scripts/*.sh
go test -race -count=1 -timeout 90m "$@" ./...
