// Package devcluster runs a whole deployment on one machine: hub nodes, filer pairs and emulated links.
//
// Every node is a child process of one supervisor, with its own configuration, disk directory and
// loopback address. The supervisor injects faults and answers Send on a Unix socket. With a Placement,
// each of several machines has a supervisor for its own nodes.
//
// Invariants: no node outlives its supervisor. DIRECTORY/offices/OFFICE leads to the mount of the
// serving machine or, while there is none, to a regular file, so that no write lands on the local disk.
package devcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"leasefs/internal/dev/wanem"
	"leasefs/internal/node/config"
)

// Defaults and limits of Options.
const (
	DefaultDirectory   = ".leasefs-dev"
	DefaultOfficeCount = 3
	DefaultHubCount    = 3
	DefaultRTT         = 100 * time.Millisecond
	MaxOfficeCount     = 1000
	maxSMBUserCount    = 4000

	manifestFormatVersion = 1
)

// Options describes a cluster.
type Options struct {
	Directory string
	// Topology's zero values take those of the data in Directory, or else the defaults.
	Topology
	RTT          RTTRange
	HubRTT       RTTRange // between the three regions of the hub nodes
	LinkRate     config.Rate
	Loss         float64
	UsePackets   bool // emulate links at the packet level even without loss
	LeaseTerm    config.Duration
	CacheSize    config.Size
	SMB          bool
	SMBUserCount int
	Placement    *Placement // nil runs every node on this machine

	HistoryRetention   config.Duration
	HistoryMinVersions uint32
	CollectionInterval config.Duration
}

// Topology holds the options that the data of a cluster depends on.
type Topology struct {
	OfficeCount int    `json:"offices"`
	HubCount    int    `json:"hubs"`
	ShardCount  uint32 `json:"shards"`
	ObjectStore string `json:"object_store"` // empty: DIRECTORY/objects
}

// NewOptions returns the defaults.
func NewOptions(directory string) Options {
	return Options{
		Directory: directory,
		RTT:       RTTRange{DefaultRTT, DefaultRTT},
		LinkRate:  config.DefaultLinkRate,
		LeaseTerm: config.DefaultLeaseTerm,
		CacheSize: config.DefaultCacheSize,

		SMBUserCount: len(SMBUserNames),

		HistoryRetention:   config.DefaultHistoryRetention,
		HistoryMinVersions: config.DefaultHistoryMinVersions,
		CollectionInterval: config.DefaultCollectionInterval,
	}
}

// RTTRange spreads round-trip times evenly over the offices, or over the links between regions. It is a command-line flag value.
type RTTRange struct {
	Min, Max time.Duration
}

func (r RTTRange) String() string {
	if r.Min == r.Max {
		return r.Min.String()
	}
	return r.Min.String() + ".." + r.Max.String()
}

// Set implements pflag.Value.
func (r *RTTRange) Set(text string) error {
	minText, maxText, isRange := strings.Cut(text, "..")
	if !isRange {
		maxText = minText
	}
	minimum, minErr := time.ParseDuration(minText)
	maximum, maxErr := time.ParseDuration(maxText)
	if minErr != nil || maxErr != nil || minimum < 0 || minimum > maximum || maximum > wanem.MaxRTT {
		return fmt.Errorf("%q is not a duration from 0 to %s, such as \"100ms\", or a rising range, such as \"30ms..250ms\"", text, wanem.MaxRTT)
	}
	*r = RTTRange{minimum, maximum}
	return nil
}

// Type implements pflag.Value.
func (*RTTRange) Type() string { return "duration" }

func (r RTTRange) interpolate(index, count int) time.Duration {
	return r.Min + (r.Max-r.Min)*time.Duration(index)/time.Duration(max(count-1, 1))
}

// Validate reports the options that are out of range, by their flags.
func (o *Options) Validate() error {
	if o.Directory == "" {
		return errors.New("--directory is empty")
	}
	return errors.Join(
		checkFlag("offices", cmp.Or(o.OfficeCount, 1), 1, MaxOfficeCount),
		checkFlag("hubs", cmp.Or(o.HubCount, 1), 1, config.MaxHubCount),
		checkFlag("shards", cmp.Or(o.ShardCount, 1), 1, config.MaxShardCount),
		checkFlag("smb-users", o.SMBUserCount, len(SMBUserNames), maxSMBUserCount),
		checkLinkRate(o.LinkRate),
		checkFlag("lease-term", o.LeaseTerm, config.MinLeaseTerm, config.MaxLeaseTerm),
		checkFlag("cache-size", o.CacheSize, config.MinCacheSize, 1<<60),
		checkFlag("history-retention", o.HistoryRetention, config.Duration(time.Second), config.MaxRetention),
		checkFlag("collection-interval", o.CollectionInterval, config.Duration(time.Second), config.MaxRetention),
		wanem.Conditions{RTT: o.RTT.Max, Loss: o.Loss}.Validate(),
	)
}

func checkLinkRate(rate config.Rate) error {
	return checkFlag("link-rate", rate, config.MinLinkRate, 1e12)
}

func checkFlag[T cmp.Ordered](name string, value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("--%s %v is outside the range %v to %v", name, value, minimum, maximum)
	}
	return nil
}

// resolvePaths makes the paths independent of the working directory.
func (o *Options) resolvePaths() (err error) {
	if o.ObjectStore != "" && !strings.Contains(o.ObjectStore, "://") {
		if o.ObjectStore, err = filepath.Abs(o.ObjectStore); err != nil {
			return err
		}
	}
	o.Directory, err = filepath.Abs(o.Directory)
	return err
}

// manifest is the file DIRECTORY/cluster.json. It exists once the cluster has served.
type manifest struct {
	FormatVersion int `json:"format_version"`
	Topology
}

// resumeTopology fills in the zero values of o.Topology and reports whether the cluster has served before.
func (o *Options) resumeTopology() (bool, error) {
	path := layout(o.Directory).manifestPath()
	saved := manifest{manifestFormatVersion, Topology{DefaultOfficeCount, DefaultHubCount, config.DefaultShardCount, ""}}
	text, err := os.ReadFile(path)
	isResumed := !errors.Is(err, fs.ErrNotExist)
	if isResumed {
		if err == nil {
			err = json.Unmarshal(text, &saved)
		}
		if err == nil && saved.FormatVersion != manifestFormatVersion {
			err = fmt.Errorf("format version is %d, expected %d", saved.FormatVersion, manifestFormatVersion)
		}
		if err != nil {
			return false, fmt.Errorf("read %s: %w", path, err)
		}
	}
	o.Topology = Topology{
		cmp.Or(o.OfficeCount, saved.OfficeCount), cmp.Or(o.HubCount, saved.HubCount),
		cmp.Or(o.ShardCount, saved.ShardCount), cmp.Or(o.ObjectStore, saved.ObjectStore),
	}
	switch {
	case !isResumed:
	case o.HubCount != saved.HubCount:
		return false, fmt.Errorf("--hubs %d: the data in %s was created with --hubs %d", o.HubCount, o.Directory, saved.HubCount)
	case o.ShardCount != saved.ShardCount:
		return false, fmt.Errorf("--shards %d: the data in %s was created with --shards %d", o.ShardCount, o.Directory, saved.ShardCount)
	case (o.ObjectStore == "") != (saved.ObjectStore == ""):
		return false, fmt.Errorf("--object-store: the data in %s was created with the default object store", o.Directory)
	}
	return isResumed, o.Validate()
}

func (o *Options) saveTopology() error {
	text, err := json.MarshalIndent(manifest{manifestFormatVersion, o.Topology}, "", "  ")
	if err != nil {
		return err
	}
	return os.WriteFile(layout(o.Directory).manifestPath(), append(text, '\n'), 0o600)
}
