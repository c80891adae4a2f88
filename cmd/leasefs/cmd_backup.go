package main

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin/backup"
	"leasefs/internal/storage/bucket"
)

func init() { commandConstructors = append(commandConstructors, newBackupCommand) }

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Copy the object store into a write-once repository, or restore it from there",
		newBackupCreateCommand(), newBackupListCommand(), newBackupRestoreCommand())
}

func newBackupCreateCommand() *cobra.Command {
	command := newNodeCommand("create REPOSITORY", "Add a backup to an s3:// URL or a directory (on a hub machine)", func(command *cobra.Command, configPath string) error {
		objects, shardCount, err := openForCheck(command, configPath, "")
		if err != nil {
			return err
		}
		repository, err := objects.OpenOther(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		manifest, err := backup.Create(command.Context(), objects, repository, shardCount)
		if err != nil {
			return err
		}
		return errors.Join(printBackups(command, manifest), reportDamagedPacks(manifest.DamagedPackCount))
	})
	command.Args = cobra.ExactArgs(1)
	return command
}

func newBackupListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list REPOSITORY", Short: "List the complete backups, with the bucket key on standard input", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			repository, _, err := openBucketWithInput(command, arguments[0])
			if err != nil {
				return err
			}
			manifests, err := backup.List(command.Context(), repository)
			return errors.Join(err, printBackups(command, manifests...))
		},
	}
}

func newBackupRestoreCommand() *cobra.Command {
	var location string
	command := &cobra.Command{
		Use: "restore REPOSITORY ID", Short: "Fill an empty object store from a backup, with the bucket key on standard input", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			repository, key, err := openBucketWithInput(command, arguments[0])
			if err != nil {
				return err
			}
			objects, err := bucket.OpenWithKey(location, key)
			if err != nil {
				return err
			}
			damagedCount, err := backup.Restore(command.Context(), repository, objects, arguments[1])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored backup %s. Now rebuild every hub node with 'leasefs hub restore'.\n", arguments[1])
			return reportDamagedPacks(damagedCount)
		},
	}
	command.Flags().StringVar(&location, "object-store", "", "the empty s3:// `URL` or directory to fill")
	cobra.CheckErr(command.MarkFlagRequired("object-store"))
	return command
}

func printBackups(command *cobra.Command, manifests ...*backup.Manifest) error {
	return printText(command.OutOrStdout(), func(p *printer) {
		for _, manifest := range manifests {
			p.printLine("%s  %s of packs", manifest.ID, humanize.IBytes(uint64(manifest.PackBytes)))
		}
	})
}

func reportDamagedPacks(count int64) error {
	if count > 0 {
		return fmt.Errorf("%d damaged packs were left out; 'leasefs fsck' names their files", count)
	}
	return nil
}
