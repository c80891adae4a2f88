#!/usr/bin/env bash
# Installs what the tests need and the machine lacks: Debian packages through apt-get (with sudo unless
# run as root), and golangci-lint, MinIO, the Samba of Debian 13 and two Linux guests into .tools/.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/.."

readonly golangci_lint_version=2.15.0
readonly minio_version=RELEASE.2025-01-20T14-49-07Z
readonly packages=(acl attr fio flake8 fuse3 gcc git libc6-dev rsync shellcheck spin sqlite3 vim)
# The suites that use these packages run only as root.
readonly root_packages=(
  busybox-static cpio kmod qemu-system-x86 xz-utils
  chromium debootstrap gdal-bin iproute2 keepalived libnss-winbind libreoffice-calc python3-uno samba
  samba-ad-provision samba-dsdb-modules samba-testsuite samba-vfs-modules smbclient strace winbind
)
# Debian starts a service on installation. The tests start their own instances.
declare -rA services_by_package=([samba]="smbd nmbd" [winbind]=winbind [keepalived]=keepalived)

export GOBIN="$PWD/.tools/bin"
export PATH="$GOBIN:$PATH"

install_packages() {
  local required=("${packages[@]}") missing=() apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes) package services
  if ((EUID == 0)); then
    required+=("${root_packages[@]}")
  else
    apt_get=(sudo "${apt_get[@]}")
  fi
  if ! command -v apt-get >/dev/null; then
    echo "apt-get is missing; the tests need the equivalents of these Debian packages: ${required[*]}" >&2
    return
  fi
  for package in "${required[@]}"; do
    [[ $(dpkg-query --show --showformat '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] || missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  if ((EUID != 0)) && ! command -v sudo >/dev/null; then
    echo "The tests need packages, and sudo is missing. Have root run: apt-get install ${missing[*]}" >&2
    return 1
  fi
  echo "Installing ${missing[*]}"
  "${apt_get[@]}" update
  "${apt_get[@]}" -o DPkg::Lock::Timeout=600 install --no-install-recommends "${missing[@]}"
  for package in "${missing[@]}"; do
    if [[ -d /run/systemd/system && -v services_by_package[$package] ]]; then
      read -ra services <<<"${services_by_package[$package]}"
      systemctl disable --now "${services[@]}"
    fi
  done
}

install_golangci_lint() {
  [[ $(golangci-lint version --short 2>/dev/null) != "$golangci_lint_version" ]] || return 0
  echo "Installing golangci-lint $golangci_lint_version"
  go install "github.com/golangci/golangci-lint/v2/cmd/golangci-lint@v$golangci_lint_version"
}

install_minio() {
  ! command -v minio >/dev/null || return 0
  echo "Installing MinIO"
  if command -v micromamba >/dev/null; then
    micromamba create --quiet --yes --prefix "$PWD/.tools/minio" --channel conda-forge minio-server
    ln -sf ../minio/bin/minio "$GOBIN/minio"
  elif ! go install "github.com/minio/minio@$minio_version"; then
    echo "MinIO could not be built. Put minio or micromamba on the PATH." >&2
    return 1
  fi
}

# The root has only the packages that docs/smb.md names, so the tests also check that list.
install_debian13_samba() {
  local directory="$PWD/.tools/debian13" mirrors program
  [[ $EUID == 0 && ! -e $directory/bin/id ]] || return 0
  echo "Installing the Samba of Debian 13"
  # shellcheck disable=SC2016 # apt-get expands the field
  mapfile -t mirrors < <(apt-get indextargets --format '$(REPO_URI)' 'Label: Debian')
  rm -rf --one-file-system "$directory"
  mkdir -p "$directory/links"
  unshare --mount debootstrap --variant=minbase --include=samba,samba-vfs-glusterfs,winbind,libnss-winbind \
    trixie "$directory/root" "${mirrors[@]:0:1}" | tail --lines 5
  # id needs the NSS module of the same version as winbindd.
  for program in id net smbd testparm wbinfo winbindd; do
    ln -s ../../../scripts/run-in-debian13.sh "$directory/links/$program"
  done
  mv "$directory/links" "$directory/bin"
}

install_smb_guest() {
  local image=.tools/smb-guest-6.12/initramfs
  [[ $EUID == 0 && (scripts/build-smb-guest.sh -nt $image || test/harness/guest/init.sh -nt $image) ]] || return 0
  echo "Building the virtual machines with Linux's SMB client"
  apt-get --quiet update # an old index names a kernel that the mirror has removed
  scripts/build-smb-guest.sh
  scripts/build-smb-guest.sh 6.12
}

mkdir -p "$GOBIN"
install_packages
install_golangci_lint
install_minio
install_debian13_samba
install_smb_guest
