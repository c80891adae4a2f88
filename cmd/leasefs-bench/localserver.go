package main

import (
	"github.com/spf13/cobra"

	"leasefs/internal/testing/bench/comparison"
)

// addLocalServerCommands adds the scenarios that compare one filer with a plain directory and default Samba.
func (r *runner) addLocalServerCommands(root *cobra.Command) {
	netBench := &comparison.NetBench{}
	flags := r.addCommand(root, "netbench", "Replay dbench's trace over SMB, also on default Samba; needs root, Samba and dbench", netBench)
	flags.StringVar(&netBench.TracePath, "trace", "/usr/share/dbench/client.txt", "path of the trace")
	flags.IntSliceVar(&netBench.ClientCounts, "clients", []int{1, 10, 50}, "numbers of clients")
	addCountFlag(flags, &netBench.OperationCount, "operations", 10_000, "number of operations of each client")

	smbSaves := &comparison.SMBSaves{}
	flags = r.addCommand(root, "smb-saves", "Time single saves and write-opens over SMB, alternately with default Samba; needs root and Samba", smbSaves)
	flags.StringSliceVar(&smbSaves.CaseNames, "cases", comparison.SMBSaveCaseNames, "operations to time")
	addCountFlag(flags, &smbSaves.RoundCount, "rounds", 5, "number of turns of each server")
	addCountFlag(flags, &smbSaves.UserCount, "users", 1, "number of concurrent users, each in its own directory")
	addSizeFlag(flags, &smbSaves.LargeBytes, "size", 20*megabyte, "file size of the case large")
	flags.BoolVar(&smbSaves.IsWithoutStandby, "no-standby", false, "kill the standby, and compare with the link at a round trip of 250 ms")

	shared := &comparison.SharedDirectory{}
	flags = r.addCommand(root, "shared-directory", "Save over SMB in one directory, also on default Samba; needs root and Samba", shared)
	addCountFlag(flags, &shared.ClientCount, "clients", 150, "number of clients")
	addCountFlag(flags, &shared.CycleCount, "cycles", 10, "number of saves of each client")

	listings := &comparison.Listings{}
	flags = r.addCommand(root, "listings", "List large directories, also on the plain disk and default Samba; needs root and Samba", listings)
	addCountFlag(flags, &listings.EntryCount, "entries", 200_000, "number of entries for ls -l")
	addCountFlag(flags, &listings.SMBEntryCount, "smb-entries", 5000, "number of entries to list over SMB")

	trees := &comparison.TreeChanges{}
	flags = r.addCommand(root, "tree-changes", "Change the permissions of own, foreign and imported trees and delete them, also on the plain disk", trees)
	addCountFlag(flags, &trees.FileCount, "files", 10_000, "number of files in each tree")
	addCountFlag(flags, &trees.DirectoryCount, "directories", 500, "number of directories in each tree")
	addCountFlag(flags, &trees.ContendedCount, "contended", 200, "number of files in the directory that two offices work through at once")
	flags.DurationVar(&trees.ContendedPause, "contended-pause", 0, "time between two of those files")

	handles := &comparison.WriteHandles{}
	flags = r.addCommand(root, "write-handles", "Write-open many leased files, and keep them open", handles)
	addCountFlag(flags, &handles.FileCount, "files", 25_000, "number of files")
	addCountFlag(flags, &handles.UserCount, "users", 32, "number of concurrent opens")
}
