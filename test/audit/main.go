// Command audit checks the promises in docs/guarantees.md from outside the product. It imports no package of leasefs, and
// uses only the leasefs command, mounts and SMB. Every subcommand but check writes a record to standard output, and needs root and sqlite3:
//
//	go run ./test/audit run --directory /tmp/audit > record.jsonl
//	go run ./test/audit check record.jsonl
//
// On separate machines with synchronized clocks, run create once, load for each office's mount and SMB share, load-databases
// and survey in each office, and leases on the hub nodes' audit logs. Add an event for each fault, and pass all records to check.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

const passwordVariable = "LEASEFS_AUDIT_SMB_PASSWORD"

type options struct {
	binary, minio, directory string
	upFlags                  []string
	office, mount            string
	smbAddresses             []string
	officeCount              int
	firstUID                 int
	largePercent             int
	rate, connectionRate     float64
	term, duration           time.Duration
	hasFaults, includesHub   bool
}

func (o *options) newSMBConnector() connector {
	return newSMBConnector(o.smbAddresses, os.Getenv(passwordVariable))
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}

func newCommand() *cobra.Command {
	o := &options{}
	root := &cobra.Command{Use: "audit", SilenceUsage: true}
	flags := root.PersistentFlags()
	flags.StringVar(&o.binary, "leasefs", "leasefs", "the leasefs executable")
	flags.StringVar(&o.minio, "minio", "minio", "run: the MinIO executable")
	flags.StringVar(&o.directory, "directory", "leasefs-audit", "run: a new directory for the cluster, which all users can reach")
	flags.IntVar(&o.officeCount, "offices", 4, "run: the number of offices")
	flags.StringArrayVar(&o.upFlags, "up-flag", nil, "run: a further flag of leasefs dev up, such as --loss=1% or --hub-rtt=30ms..80ms")
	flags.BoolVar(&o.hasFaults, "faults", true, "run: inject faults")
	flags.DurationVar(&o.term, "lease-term", 10*time.Second, "run, check: the lease term")
	flags.DurationVar(&o.duration, "duration", 5*time.Minute, "run, load: the duration of the load")
	flags.Float64Var(&o.rate, "rate", 50, "run, load: edit sessions a second")
	flags.Float64Var(&o.connectionRate, "connection-rate", 8, "run, load-databases: SQLite connections a second")
	flags.IntVar(&o.largePercent, "large-percent", 2, "run, load: the percentage of saves that have 256 KiB to 16 MiB, with a mean of 4 MB")
	flags.StringVar(&o.office, "office", "office0", "create, load, survey: the office of the mount or SMB share")
	flags.StringVar(&o.mount, "mount", "", "create, load, survey: the mount point")
	flags.IntVar(&o.firstUID, "first-uid", 2000, "load: the first of four user IDs on the mount")
	flags.StringSliceVar(&o.smbAddresses, "smb", nil, "create, load, survey: HOST:PORT of the filers, with the password of alice, bob, user2 and user3 in "+passwordVariable)
	flags.BoolVar(&o.includesHub, "hub", false, "survey: also record histories and conflicts; pass it in one office")

	addCommand := func(usage, summary string, needsShare bool, run func(ctx context.Context, arguments []string) error) {
		root.AddCommand(&cobra.Command{Use: usage, Short: summary, RunE: func(command *cobra.Command, arguments []string) error {
			if needsShare && o.mount == "" && (usage != "load" || o.smbAddresses == nil) {
				return fmt.Errorf("%s needs --mount", usage)
			}
			return run(command.Context(), arguments)
		}})
	}
	addCommand("run", "Record a whole audit on a local cluster", false, func(ctx context.Context, _ []string) error {
		return runLocalAudit(ctx, o)
	})
	addCommand("create", "Create the documents", true, func(context.Context, []string) error {
		return createTree(o.office, mountShare(o.mount), o.newSMBConnector())
	})
	addCommand("load", "Edit, read, create, move and remove files", true, func(ctx context.Context, _ []string) error {
		c := &client{office: o.office, transport: transportMount, connect: newMountConnector(o.mount, o.firstUID), largePercent: o.largePercent}
		if o.smbAddresses != nil {
			c.transport, c.connect = transportSMB, o.newSMBConnector()
		}
		ctx, cancel := context.WithTimeout(ctx, o.duration)
		defer cancel()
		c.runLoad(ctx, o.rate)
		return nil
	})
	addCommand("load-databases", "Query and change SQLite databases", true, func(ctx context.Context, _ []string) error {
		ctx, cancel := context.WithTimeout(ctx, o.duration)
		defer cancel()
		runDatabaseLoad(ctx, o.office, mountShare(o.mount), o.firstUID, o.connectionRate)
		return nil
	})
	addCommand("survey", "Record the final state", true, func(context.Context, []string) error {
		if err := surveyOffice(o.office, mountShare(o.mount), o.newSMBConnector()); err != nil || !o.includesHub {
			return err
		}
		return surveyHub(o.binary, mountShare(o.mount))
	})
	addCommand("leases AUDIT_LOG...", "Record the leases on documents and their directories", false, func(_ context.Context, paths []string) error {
		return recordLeases(paths)
	})
	addCommand("check RECORD...", "Check records against the promises", false, func(_ context.Context, paths []string) error {
		events, err := readRecords(paths)
		if err != nil {
			return err
		}
		return writeReport(os.Stdout, newChecker(events, o.term))
	})
	return root
}
