package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"leasefs/internal/admin/central"
	"leasefs/internal/admin/deployment"
	"leasefs/internal/admin/fsck"
	"leasefs/internal/node/config"
	"leasefs/internal/storage/bucket"
)

const (
	maxKeyFileBytes = 1024
	// fsck is useful without a hub, so it waits briefly for the archive. A backup that misses its wait fails.
	fsckArchiveTimeout   = 5 * time.Second
	backupArchiveTimeout = 30 * time.Second
)

func init() { commandConstructors = append(commandConstructors, newFsckCommand) }

// readInputText returns up to maxBytes of standard input, decoded as its byte order mark says.
func readInputText(command *cobra.Command, maxBytes int64) ([]byte, error) {
	return io.ReadAll(io.LimitReader(transform.NewReader(command.InOrStdin(), unicode.BOMOverride(transform.Nop)), maxBytes))
}

type bucketOpener func(location string, key bucket.Key) (*bucket.Store, error)

func openWithBackoff(open bucketOpener, location string, key bucket.Key) (*bucket.Store, error) {
	objects, err := open(location, key)
	if err == nil {
		objects.EnableBackoff()
	}
	return objects, err
}

// openBucketWithInput opens location with the key on standard input.
func openBucketWithInput(command *cobra.Command, open bucketOpener, location string) (objects *bucket.Store, key bucket.Key, err error) {
	text, err := readInputText(command, maxKeyFileBytes)
	if err == nil {
		key, err = bucket.ParseKey(text)
	}
	if err != nil {
		return nil, key, fmt.Errorf("read the bucket key from standard input: %w", err)
	}
	if _, err := os.Stat(location); err != nil && !config.IsURL(location) {
		return nil, key, fmt.Errorf("open object store: %w", err)
	}
	objects, err = openWithBackoff(open, location, key)
	return objects, key, err
}

func newHubRestoreCommand() *cobra.Command {
	var flags config.Hub
	command := newNodeCommand("restore", "Rebuild a hub node from the object store and the bucket key on standard input", func(command *cobra.Command, configPath string) error {
		objects, key, err := openBucketWithInput(command, bucket.OpenWithKey, flags.ObjectStore)
		if err != nil {
			return err
		}
		record, err := deployment.Load(command.Context(), objects, flags.Name)
		if err != nil {
			return err
		}
		hub := record.Config
		hub.ObjectStore, hub.DataDirectory, hub.Listen = flags.ObjectStore, flags.DataDirectory, cmp.Or(flags.Listen, hub.Listen)
		hub.CredentialsDirectory, hub.AdminSocket = "", ""
		if err := completeHub(&hub); err != nil {
			return err
		}
		if err := createNode(configPath, hub.Save, func(nodeConfig *config.Node) error {
			for _, directory := range []string{nodeConfig.DataDirectory, nodeConfig.CredentialsDirectory} {
				if entries, _ := os.ReadDir(directory); len(entries) > 0 {
					return fmt.Errorf("%s is not empty", directory)
				}
			}
			return record.SaveCredentials(command.Context(), objects, nodeConfig.CredentialsDirectory, key)
		}); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Restore and start every hub node; together they load the archive.\n", configPath)
		return nil
	})
	addNodeFlags(command, &flags.Node)
	command.Flags().StringVar(&flags.Name, "name", "", "the `name` of the hub node that this machine replaces")
	command.Flags().StringVar(&flags.ObjectStore, "object-store", "", "the deployment's s3:// `URL` or directory")
	for _, name := range []string{"name", "object-store"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	return command
}

func newFsckCommand() *cobra.Command {
	var location string
	var isJSON bool
	command := newNodeCommand("fsck", "Verify the metadata and the contents in the object store", func(command *cobra.Command, configPath string) error {
		objects, hub, lagErr, err := openForCheck(command, configPath, location, fsckArchiveTimeout)
		if err != nil {
			return err
		} else if lagErr != nil {
			command.PrintErrln("Note:", lagErr)
		}
		report, err := fsck.Check(command.Context(), objects, hub.ShardCount)
		if err != nil {
			return err
		}
		for _, problem := range hub.Problems {
			report.Problems = append(report.Problems, fsck.Problem{Reason: problem})
		}
		if isJSON {
			err = printJSON(command.OutOrStdout(), report)
		} else {
			err = printText(command.OutOrStdout(), func(p *printer) { printCheckReport(p, report) })
		}
		if count := len(report.Problems); count > 0 {
			return errors.Join(err, fmt.Errorf("problems found: %d", count))
		}
		return err
	})
	command.Long = command.Short + ".\nIt reads every retained version, changes nothing, and names the files that any damage affects."
	command.Flags().StringVar(&location, "object-store", "", "check this s3:// `URL` or directory with the bucket key on standard input, without a hub node")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	command.MarkFlagsMutuallyExclusive("config", "object-store")
	return command
}

// openForCheck returns a lagErr if a hub node's archive may lack commits.
func openForCheck(command *cobra.Command, configPath, location string, archiveTimeout time.Duration) (objects *bucket.Store, hub deployment.Summary, lagErr, err error) {
	if location != "" {
		if objects, _, err = openBucketWithInput(command, bucket.OpenWithKey, location); err == nil {
			hub, err = deployment.Check(command.Context(), objects)
		}
		if err == nil {
			command.PrintErrf("Hub nodes: %s\n", strings.Join(hub.Nodes, ", "))
		}
		return objects, hub, nil, err
	}
	hubConfig, err := config.LoadHub(configPath)
	if err == nil {
		objects, err = bucket.Open(hubConfig)
	}
	if err == nil {
		objects.EnableBackoff()
		err = objects.CheckKey(command.Context())
	}
	if err != nil {
		return nil, hub, nil, err
	}
	if err := central.AwaitArchive(command.Context(), hubConfig, archiveTimeout); err != nil {
		lagErr = fmt.Errorf("the hub has not confirmed that the archive is current, so recent commits may be left out: %w", err)
	}
	if hub, err = deployment.Check(command.Context(), objects); err != nil {
		hub = deployment.Summary{ShardCount: hubConfig.ShardCount, Problems: []string{fmt.Sprintf("no hub node can be restored: %v", err)}}
	}
	return objects, hub, lagErr, nil
}

func printProblems(p *printer, problems []fsck.Problem) {
	for _, problem := range problems {
		switch {
		case problem.Path == "":
			p.printLine("%s", problem.Reason)
		case problem.IsHead:
			p.printLine("%s (version %d, current): %s", problem.Path, problem.Version, problem.Reason)
		default:
			p.printLine("%s (version %d): %s", problem.Path, problem.Version, problem.Reason)
		}
	}
}

func printCheckReport(p *printer, report *fsck.Report) {
	printProblems(p, report.Problems)
	p.printLine("Checked %d files, %d versions and %s of chunks.", report.FileCount, report.VersionCount, humanize.IBytes(report.ChunkBytes))
	if report.IsTruncated {
		p.printLine("The check stopped at its limit of problems. Repair these, then run it again.")
	}
}
