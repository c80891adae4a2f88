package main

import (
	"fmt"
	"strconv"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/opens"
	"leasefs/internal/testing/bench/peak"
	"leasefs/internal/testing/bench/saves"
	"leasefs/internal/testing/bench/transfers"
	"leasefs/internal/testing/bench/workload"
)

const (
	megabyte = 1_000_000
	gigabyte = 1000 * megabyte

	victimUsage = "nodes that fail: filer (the busiest office's primary), hub (a leader of some shards), region (every third hub node), or two such as filer,hub"
)

func (r *runner) addScenarioCommands(root *cobra.Command) {
	morningPeak := &peak.MorningPeak{}
	addPeakFlags(r.addCommand(root, "morning-peak", "Open, edit and save files in every office on a fixed schedule", morningPeak), morningPeak)

	busyPeak := &peak.MorningPeak{}
	flags := r.addCommand(root, "busy-peak", "Run the morning peak while one office reconnects and another uploads large files", busyPeak)
	addPeakFlags(flags, busyPeak)
	addBacklogFlags(flags, &busyPeak.Backlog)
	flags.DurationVar(&busyPeak.Outage, "outage", 0, "minimum length of the outage; the schedule starts late enough")
	addSizeFlag(flags, &busyPeak.LargeUploadBytes, "size", 2*gigabyte, "size of each of the three large files")
	flags.StringSliceVar(&busyPeak.Victims, "victim", nil, victimUsage)

	failover := &peak.MorningPeak{}
	flags = r.addCommand(root, "failover", "Run the morning peak and kill a node halfway", failover)
	addPeakFlags(flags, failover)
	flags.StringSliceVar(&failover.Victims, "victim", []string{peak.VictimFiler}, victimUsage)
	flags.BoolVar(&failover.IsFailureSilent, "silent", false, "freeze each victim before killing it, as if it had lost power; a victim on its own machine always is")

	storeOutage := &peak.MorningPeak{}
	flags = r.addCommand(root, "store-outage", "Run the morning peak and cut off the object store, which --up-flag must name as an S3 URL", storeOutage)
	addPeakFlags(flags, storeOutage)
	flags.DurationVar(&storeOutage.StoreOutage, "store-outage", 5*time.Minute, "length of the outage, in the middle of the schedule")
	flags.BoolVar(&storeOutage.IsFailureSilent, "silent", false, "drop the packets instead of closing the connections")

	reconnect := &transfers.Reconnect{}
	flags = r.addCommand(root, "reconnect", "Heal the links of offices that have many leases and modified files", reconnect)
	addBacklogFlags(flags, &reconnect.Backlog)
	addCountFlag(flags, &reconnect.OfficeCount, "offices", 1, "number of offices that reconnect at once")
	flags.DurationVar(&reconnect.Outage, "outage", 20*time.Minute, "length of the outage")
	flags.DurationVar(&reconnect.LeaseTerm, "lease-term", 30*time.Minute, "lease term")

	uploads := &transfers.LargeUploads{}
	flags = r.addCommand(root, "large-uploads", "Hand off small files while three large ones upload on the same link", uploads)
	addSizeFlag(flags, &uploads.FileBytes, "size", 2*gigabyte, "size of each large file")

	bulk := &transfers.Bulk{}
	flags = r.addCommand(root, "bulk", "Upload and download files on a fast link, with the CPU time and allocation for each byte", bulk)
	addCountFlag(flags, &bulk.FileCount, "files", 1, "number of files")
	addSizeFlag(flags, &bulk.FileBytes, "size", 2*gigabyte, "size of each file")
	addSizeFlag(flags, &bulk.WarmUpBytes, "warm-up", 0, "size of a file that is transferred first, untimed")
	addCountFlag(flags, &bulk.Megabits, "megabits", 1000, "link rate in Mbit/s")
	flags.DurationVar(&bulk.RTT, "rtt", 250*time.Millisecond, "round trip")
	flags.BoolVar(&bulk.IsBacklog, "backlog", false, "save the files in an outage, and time the commits from the reconnection")

	handOff := &transfers.HandOff{}
	flags = r.addCommand(root, "hand-off", "Save a file with every byte changed, and open it in another office", handOff)
	addSizeFlag(flags, &handOff.FileBytes, "size", 2*gigabyte, "file size")
	addCountFlag(flags, &handOff.RoundCount, "rounds", 1, "number of hand-offs")
	addSizeFlag(flags, &handOff.UploadBytes, "uploads", 0, "size of each of three other files that both offices upload meanwhile")

	delta := &transfers.HandOff{IsDelta: true}
	flags = r.addCommand(root, "delta-hand-off", "Save a file with 1% changed, and open it in another office", delta)
	addSizeFlag(flags, &delta.FileBytes, "size", 200*megabyte, "file size")
	addCountFlag(flags, &delta.RoundCount, "rounds", 5, "number of hand-offs")
	addSizeFlag(flags, &delta.UploadBytes, "uploads", 0, "size of each of three other files that both offices upload meanwhile")

	r.addCommand(root, "repeat-open", "Write-open files whose leases the office holds", opens.RepeatOpen{})
	r.addCommand(root, "first-open", "Write-open uncached files at depth 8, and move leases", opens.FirstOpen{})

	uncached := &transfers.Uncached{}
	flags = r.addCommand(root, "uncached", "Read files, and edit a large one, that the office has never seen", uncached)
	addSizeFlag(flags, &uncached.LargeBytes, "size", 2*gigabyte, "size of the large file")
	addCountFlag(flags, &uncached.WriteCount, "writes", 5000, "number of scattered writes of 4 kB")

	fileSaves := &saves.Saves{}
	flags = r.addCommand(root, "save", "Save files while the link is idle, saturated and cut", fileSaves)
	addSizeFlag(flags, &fileSaves.LargeBytes, "size", gigabyte, "size of the large file")

	drawings := &saves.Drawings{}
	flags = r.addCommand(root, "drawings", "Save and read cached files of several MB, beside the plain disk", drawings)
	addSizeFlag(flags, &drawings.FileBytes, "size", 20_000_000, "size of each file")
	addCountFlag(flags, &drawings.FileCount, "files", 20, "number of files")
	flags.DurationVar(&drawings.Pause, "pause", 500*time.Millisecond, "idle time after each save's commit")

	writePath := &saves.WritePath{}
	flags = r.addCommand(root, "write-path", "Time small saves and write-opens, and a failover with many uncommitted saves", writePath)
	addCountFlag(flags, &writePath.UserCount, "users", 32, "number of concurrent users")
	addCountFlag(flags, &writePath.SaveCount, "saves", 2000, "number of 50 kB saves")
	addCountFlag(flags, &writePath.BacklogCount, "backlog", 50_000, "number of uncommitted saves at the failover")

	writeThrough := &saves.WriteThrough{}
	flags = r.addCommand(root, "write-through", "Save small files by rename, and a large file, without a standby at a round trip of 250 ms", writeThrough)
	addCountFlag(flags, &writeThrough.UserCount, "users", 20, "number of concurrent users")
	addCountFlag(flags, &writeThrough.SaveCount, "saves", 8, "number of 50 kB saves of each user")
	addSizeFlag(flags, &writeThrough.LargeBytes, "size", 30*megabyte, "size of the large file")

	tree := &opens.ForeignTree{}
	flags = r.addCommand(root, "foreign-tree", "Run chmod -R, rm -r and restores on trees that another office holds", tree)
	addCountFlag(flags, &tree.FileCount, "files", 2500, "number of files in each tree")
	addCountFlag(flags, &tree.DirectoryCount, "directories", 250, "number of directories in each tree")

	importLoad := &opens.ImportLoad{}
	flags = r.addCommand(root, "import-load", "Time write-opens before and during an import", importLoad)
	addCountFlag(flags, &importLoad.FileCount, "files", 30_000, "number of files to import")
	addCountFlag(flags, &importLoad.OpenCount, "opens", 400, "number of write-opens per office in each phase")

	fill := &opens.CatalogFill{}
	flags = r.addCommand(root, "catalog-fill", "Time write-opens before and while new filers fill their catalogs", fill)
	addCountFlag(flags, &fill.FileCount, "files", 150_000, "number of files in the tree")
	addCountFlag(flags, &fill.OpenCount, "opens", 400, "number of write-opens per office in each phase")

	turns := &opens.Turns{}
	flags = r.addCommand(root, "turns", "Pass one file from office to office", turns)
	addCountFlag(flags, &turns.OfficeCount, "offices", 8, "number of offices")
	addCountFlag(flags, &turns.TurnCount, "turns", 100, "number of lease moves of each kind")

	bursts := &opens.Bursts{}
	flags = r.addCommand(root, "bursts", "Copy, open, probe and list many names at a round trip of 250 ms", bursts)
	addCountFlag(flags, &bursts.CopyCount, "copies", 5000, "number of small files to copy in")
	addCountFlag(flags, &bursts.PartCount, "parts", 500, "number of parts of the assembly")
	addCountFlag(flags, &bursts.ProbeCount, "probes", 1000, "number of missing paths")
	addCountFlag(flags, &bursts.EntryCount, "entries", 40_000, "number of entries to list")

	references := &transfers.References{}
	flags = r.addCommand(root, "references", "Open a document with its uncached references at a round trip of 250 ms", references)
	addCountFlag(flags, &references.ReferenceCount, "references", 200, "number of references")
	addCountFlag(flags, &references.DecoyCount, "decoys", 400, "number of other files in their directories")
	addCountFlag(flags, &references.DirectoryCount, "directories", 10, "number of directories")
	addSizeFlag(flags, &references.MeanBytes, "mean-size", 100_000, "mean file size")
	flags.DurationVar(&references.ParseTime, "parse-time", 0, "time between two opens")
	flags.DurationVar(&references.HolderRTT, "holder-rtt", bench.NearbyRTT, "round trip of the office that has the leases")
	flags.BoolVar(&references.IsCached, "cached", false, "read all files first, and time only the write-opens")

	r.addCommand(root, "lossy-link", "Transfer files at 250 ms with 1% packet loss; needs root", transfers.LossyLink{})
	r.addCommand(root, "link-rates", "Transfer files over slow, fast and shared links", transfers.LinkRates{})
}

func addPeakFlags(flags *pflag.FlagSet, morningPeak *peak.MorningPeak) {
	addCountFlag(flags, &morningPeak.OfficeCount, "offices", 40, "number of offices")
	addCountFlag(flags, &morningPeak.WriteOpenCount, "opens", 30_000, "number of write-opens; there are as many read-only opens")
	flags.DurationVar(&morningPeak.Duration, "duration", 10*time.Minute, "length of the schedule")
	addSizeFlag(flags, &morningPeak.MeanBytes, "mean-size", 0, "mean file size (default 2 MB, or less to keep the tree under 4 GB)")
	addSizeFlag(flags, &morningPeak.LargestBytes, "largest-size", 0, "size of one unseen file that is write-opened early in the schedule")
	flags.UintVar(&morningPeak.UnopenedCount, "unopened-files", 0, "files that nobody opens, beside each file of the shared and unseen projects")
	addCountFlag(flags, &morningPeak.ImporterCount, "importers", 1, "number of further offices that seed the unseen files")
	addCountFlag(flags, &morningPeak.UserCount, "users", 1, "number of users in each office; more than 1 needs root")
	flags.UintVar(&morningPeak.HeadUserCount, "head-users", 0, "number of users in the busiest office, who all reconnect if its filer fails (default --users)")
	flags.UintVar(&morningPeak.HeadMegabits, "head-megabits", 0, "link rate of the busiest office in Mbit/s (default 50)")
	flags.DurationVar(&morningPeak.PreviousDay, "previous-day", 0, "first work for this long, and then wait until the links are quiet")
	addCountFlag(flags, &morningPeak.NightMegabits, "night-megabits", 50, "link rate in Mbit/s during that wait; a higher one shortens it")
	flags.Var(&morningPeak.HubRTT, "hub-rtt", "put the hub nodes into three regions with this range of round trips (with --victim region: 30ms..80ms)")
	flags.StringVar(&morningPeak.TracePath, "trace", "", "write a CSV file with the times, the ideal and the parts of each open")
	flags.DurationVar(&morningPeak.IdleTime, "idle", 0, "also measure the change feed, and the idle cluster for this long at the end")
}

func addBacklogFlags(flags *pflag.FlagSet, backlog *bench.Backlog) {
	addCountFlag(flags, &backlog.LeaseCount, "leases", 25_000, "leases of a reconnecting office")
	addCountFlag(flags, &backlog.ModifiedCount, "modified", 2500, "files of 100 kB that it saves during the outage")
}

func addCountFlag(flags *pflag.FlagSet, count *int, name string, defaultCount int, usage string) {
	*count = defaultCount
	flags.Var((*countValue)(count), name, usage)
}

func addSizeFlag(flags *pflag.FlagSet, size *int64, name string, defaultBytes int64, usage string) {
	*size = defaultBytes
	flags.Var((*sizeValue)(size), name, usage)
}

// countValue is a flag from 1 to maxCount.
type countValue int

const maxCount = 10_000_000

func (c *countValue) Set(text string) error {
	count, err := strconv.Atoi(text)
	if err != nil || count < 1 || count > maxCount {
		return fmt.Errorf("expected a number from 1 to %d", maxCount)
	}
	*c = countValue(count)
	return nil
}

func (c *countValue) String() string { return strconv.Itoa(int(*c)) }

func (*countValue) Type() string { return "count" }

// sizeValue is a flag such as "200MB".
type sizeValue int64

func (s *sizeValue) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount < workload.MinFileBytes || byteCount > 1000*gigabyte {
		return fmt.Errorf("expected a size from %s to 1 TB, such as 200MB", humanize.Bytes(workload.MinFileBytes))
	}
	*s = sizeValue(byteCount)
	return nil
}

func (s *sizeValue) String() string {
	if *s == 0 {
		return ""
	}
	return humanize.Bytes(uint64(*s))
}

func (*sizeValue) Type() string { return "size" }
