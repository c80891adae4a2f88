#!/bin/sh
# Usage: packaging/build-deb.sh [OUTPUT_DIRECTORY]
# Builds a Debian package of the present commit for this machine's architecture.
set -eu
output_directory=$(realpath -m "${1:-.}")
cd "$(dirname "$0")/.."
PACKAGE_STAGE=$(mktemp -d)
trap 'rm -r "$PACKAGE_STAGE"' EXIT

CGO_ENABLED=0 go build -buildvcs=true -trimpath -o "$PACKAGE_STAGE/leasefs" ./cmd/leasefs
for shell in bash zsh; do
	"$PACKAGE_STAGE/leasefs" completion "$shell" >"$PACKAGE_STAGE/$shell"
done

PACKAGE_ARCH=$(go env GOARCH)
PACKAGE_VERSION=$("$PACKAGE_STAGE/leasefs" --version | awk '{print $NF}')
export PACKAGE_STAGE PACKAGE_ARCH PACKAGE_VERSION
mkdir -p "$output_directory"
go run github.com/goreleaser/nfpm/v2/cmd/nfpm@v2.48.0 package --config packaging/nfpm.yaml --packager deb --target "$output_directory"
