package main

import (
	"errors"
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"leasefs/internal/admin/backup"
	"leasefs/internal/admin/deployment"
	"leasefs/internal/admin/fsck"
	"leasefs/internal/storage/bucket"
)

func init() { commandConstructors = append(commandConstructors, newBackupCommand) }

func newBackupCommand() *cobra.Command {
	return newGroupCommand("backup", "Copy the object store into a write-once repository, or restore it from there",
		newBackupCreateCommand(), newBackupListCommand(), newBackupRestoreCommand())
}

func newBackupCreateCommand() *cobra.Command {
	command := newNodeCommand("create REPOSITORY", "Add a backup to an s3:// URL or a directory (on a hub machine)", func(command *cobra.Command, configPath string) error {
		objects, hub, lagErr, err := openForCheck(command, configPath, "", backupArchiveTimeout)
		if err != nil {
			return err
		}
		repository, err := openWithBackoff(bucket.OpenRepository, command.Flags().Arg(0), objects.GetKey())
		if err != nil {
			return err
		}
		manifest, problems, err := backup.Create(command.Context(), objects, repository, hub.ShardCount)
		if err != nil {
			return err
		}
		err = errors.Join(printBackups(command, manifest), reportDamage(command, manifest.DamagedPackCount, problems, hub), lagErr)
		if count := manifest.RecoveredPackCount; count > 0 {
			err = errors.Join(err, fmt.Errorf("the object store has lost or damaged %d packs, which this backup has from earlier ones; 'leasefs fsck' names their files", count))
		}
		return err
	})
	command.Args = cobra.ExactArgs(1)
	return command
}

func newBackupListCommand() *cobra.Command {
	return &cobra.Command{
		Use: "list REPOSITORY", Short: "List the complete backups, with the bucket key on standard input", Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			repository, _, err := openBucketWithInput(command, bucket.OpenRepository, arguments[0])
			if err != nil {
				return err
			}
			manifests, damage, err := backup.List(command.Context(), repository)
			return errors.Join(err, damage, printBackups(command, manifests...))
		},
	}
}

func newBackupRestoreCommand() *cobra.Command {
	var location string
	command := &cobra.Command{
		Use: "restore REPOSITORY ID", Short: "Fill an empty object store from a backup, with the bucket key on standard input", Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			repository, key, err := openBucketWithInput(command, bucket.OpenRepository, arguments[0])
			if err != nil {
				return err
			}
			objects, err := openWithBackoff(bucket.OpenWithKey, location, key)
			if err != nil {
				return err
			}
			damagedCount, err := backup.Restore(command.Context(), repository, objects, arguments[1])
			if err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Restored backup %s. Now rebuild every hub node with 'leasefs hub restore'.\n", arguments[1])
			hub, err := deployment.Check(command.Context(), objects)
			if err != nil {
				return err
			}
			problems, err := backup.CheckRestored(command.Context(), objects, hub.ShardCount)
			return errors.Join(err, reportDamage(command, damagedCount, problems, hub))
		},
	}
	command.Flags().StringVar(&location, "object-store", "", "the empty s3:// `URL` or directory to fill")
	cobra.CheckErr(command.MarkFlagRequired("object-store"))
	return command
}

func printBackups(command *cobra.Command, manifests ...*backup.Manifest) error {
	return printText(command.OutOrStdout(), func(p *printer) {
		for _, manifest := range manifests {
			var damage string
			if count := manifest.DamagedVersionCount; count > 0 {
				damage = fmt.Sprintf("; incomplete: lacks %d versions", count)
			}
			p.printLine("%s  %s of packs%s", manifest.ID, humanize.IBytes(uint64(manifest.PackBytes)), damage)
		}
	})
}

// reportDamage prints problems, and returns an error unless the backup is complete and can rebuild every hub node.
func reportDamage(command *cobra.Command, damagedPackCount int64, problems []fsck.Problem, hub deployment.Summary) error {
	errs := []error{printText(command.OutOrStdout(), func(p *printer) { printProblems(p, problems) })}
	if damagedPackCount > 0 {
		errs = append(errs, fmt.Errorf("%d damaged packs were left out", damagedPackCount))
	}
	if len(problems) > 0 {
		errs = append(errs, fmt.Errorf("the backup lacks the contents of %d versions, which are listed above", len(problems)))
	}
	for _, problem := range hub.Problems {
		errs = append(errs, errors.New(problem))
	}
	return errors.Join(errs...)
}
