#!/bin/sh
# Restarts nothing: the administrator upgrades the nodes one at a time.
set -e
if [ -d /run/systemd/system ]; then
	systemctl daemon-reload
fi
