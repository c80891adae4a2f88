# Read by build-deb.sh, from the repository root.
name: leasefs
arch: ${PACKAGE_ARCH}
version: ${PACKAGE_VERSION}
version_schema: none
epoch: 1 # the packages before 0.6.0 have versions such as 0.20270108
section: net
maintainer: The leasefs project
description: Wide-area file system with global write locks
recommends: [fuse3]
suggests:
  - samba (>= 2:4.17)
  - samba-vfs-modules
  # The module glusterfs_fuse on Debian 13, Ubuntu 24.04 and Debian 12.
  - samba-vfs-glusterfs | samba-vfs-modules-extra | samba-vfs-modules (<< 2:4.19)
  - winbind
  - libnss-winbind
  - keepalived
scripts:
  postinstall: packaging/postinstall.sh
  preremove: packaging/preremove.sh
contents:
  - {src: "${PACKAGE_STAGE}/leasefs", dst: /usr/bin/leasefs, expand: true}
  - {src: "${PACKAGE_STAGE}/bash", dst: /usr/share/bash-completion/completions/leasefs, expand: true}
  - {src: "${PACKAGE_STAGE}/zsh", dst: /usr/share/zsh/vendor-completions/_leasefs, expand: true}
  - {src: packaging/*.service, dst: /lib/systemd/system/}
  - {src: packaging/*.toml, dst: /usr/share/leasefs/}
  - {src: packaging/alerts.yml, dst: /usr/share/leasefs/alerts.yml}
  - {src: packaging/grafana.json, dst: /usr/share/leasefs/grafana.json}
  - {src: packaging/keepalived.conf, dst: /usr/share/leasefs/keepalived.conf}
  - {src: CHANGELOG.md, dst: /usr/share/doc/leasefs/CHANGELOG.md}
  - {src: README.md, dst: /usr/share/doc/leasefs/README.md}
  - {src: docs, dst: /usr/share/doc/leasefs/docs, type: tree}
  - {dst: /etc/leasefs, type: dir}
