package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// The links between the offices and the hub.
const (
	// Megabit is in bits.
	Megabit = 1_000_000
	// OfficeBitsPerSecond is the rate of an office's link unless a scenario states another.
	OfficeBitsPerSecond = 50 * Megabit
	// SetupBitsPerSecond is the rate of every link while a tree is seeded or checked.
	SetupBitsPerSecond = 1000 * Megabit
	MinRTT             = 30 * time.Millisecond
	MaxRTT             = 250 * time.Millisecond
	TypicalRTT         = 100 * time.Millisecond
	// NearbyRTT is the round trip of an office in the hub's building.
	NearbyRTT = time.Millisecond

	CommitTimeout = 60 * time.Minute
)

// Cluster is controlled with the `leasefs dev` commands.
type Cluster struct {
	Executable string
	Directory  string
	Offices    []*workload.Office
	Group      *group.Group
}

// SpreadRTTs returns officeCount round-trip times from MinRTT to MaxRTT. They are interleaved, so that an
// office's distance is independent of its index, which decides its share of the traffic.
func SpreadRTTs(officeCount int) []time.Duration {
	rtts := make([]time.Duration, officeCount)
	for index := range rtts {
		rank := index / 2
		if index%2 == 1 {
			rank = officeCount - 1 - rank
		}
		rtts[index] = (MinRTT + (MaxRTT-MinRTT)*time.Duration(rank)/time.Duration(max(1, officeCount-1))).Round(time.Millisecond)
	}
	return rtts
}

// StartCluster starts one office for each of rtts, with links of SetupBitsPerSecond.
func (e *Environment) StartCluster(ctx context.Context, rtts []time.Duration, upFlags ...string) (*Cluster, error) {
	c := &Cluster{Executable: e.Executable, Directory: filepath.Join(e.Directory, "cluster"), Group: e.Group}
	e.LogProgress("starting a cluster with %d offices", len(rtts))
	if e.UsesSMB {
		e.AddParameter("interface", "SMB with signing or encryption, a connection per user, no client cache")
		smbFlags, err := e.listSMBFlags(ctx)
		if err := errors.Join(err, e.AdmitUsers()); err != nil {
			return nil, err
		}
		upFlags = slices.Concat(upFlags, smbFlags)
	}
	upFlags = slices.Concat(upFlags, e.UpFlags)
	if e.Group != nil {
		if err := e.prepareMachine(c.Directory, len(rtts)); err != nil {
			return nil, err
		}
		upFlags = append(upFlags, "--machines", e.MachineListPath, "--machine-index", strconv.Itoa(e.Group.Index))
	}
	// TCP keeps the minimum of its round trips for five minutes, so a link that carries packets must not start with a
	// shorter one than it will have.
	initialRTT := NearbyRTT
	if e.SeedsDirectly {
		if e.Group == nil {
			return nil, errors.New("--direct-seeding needs --machines")
		}
		initialRTT, upFlags = 0, append(upFlags, "--packets")
	} else if !e.HasNetworkDelay && slices.ContainsFunc(upFlags, func(flag string) bool {
		return strings.HasPrefix(flag, "--packets") || strings.HasPrefix(flag, "--loss")
	}) {
		initialRTT = slices.Max(rtts)
	}
	err := e.measureMachinePhase("start", func() error {
		err := c.RunDev(ctx, append([]string{
			"up", "--detach", "--offices", strconv.Itoa(len(rtts)), "--rtt", initialRTT.String(), "--link-rate", FormatRate(SetupBitsPerSecond),
		}, upFlags...)...)
		if err == nil {
			e.AddCleanup(func() error { return c.RunDev(context.WithoutCancel(ctx), "down") })
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	for index, rtt := range rtts {
		name := "office" + strconv.Itoa(index)
		if e.HasNetworkDelay {
			rtt = 0
		}
		c.Offices = append(c.Offices, &workload.Office{
			Name: name, Mount: filepath.Join(c.Directory, "offices", name), Rtt: rtt, RemoteFilerCount: 2 - e.Group.CountLocalFilers(index),
		})
	}
	statuses, err := c.ReadStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, o := range c.Offices {
		o.IsRemote = o.RemoteFilerCount > 0 && !statuses[o].IsServing
	}
	if e.UsesSMB {
		if err := e.UseSMB(ctx, c); err != nil {
			return nil, err
		}
	}
	if e.SeedsDirectly {
		return c, nil
	}
	return c, c.SetLinkRate(ctx, SetupBitsPerSecond, c.Offices...)
}

// FormatRate returns the value of a --link-rate flag.
func FormatRate(bitsPerSecond int64) string { return fmt.Sprintf("%dMbit", bitsPerSecond/Megabit) }

func (c *Cluster) readDev(ctx context.Context, arguments ...string) ([]byte, error) {
	return RunCommand(ctx, c.Executable, append(append([]string{"dev"}, arguments...), "--directory", c.Directory)...)
}

// RunDev runs `leasefs dev` with arguments on the cluster.
func (c *Cluster) RunDev(ctx context.Context, arguments ...string) error {
	_, err := c.readDev(ctx, arguments...)
	return err
}

// SetLinkRate also applies each office's round-trip time.
func (c *Cluster) SetLinkRate(ctx context.Context, bitsPerSecond int64, offices ...*workload.Office) error {
	return RunForEach(ctx, offices, runtime.NumCPU(), func(o *workload.Office) error {
		if o.BitsPerSecond = bitsPerSecond; !o.HasLocalFiler() {
			return nil
		}
		return c.RunDev(ctx, "link", o.Name, "--rtt", o.Rtt.String(), "--link-rate", FormatRate(bitsPerSecond))
	})
}

// SetCut cuts or heals links without waiting for the offices to notice.
func (c *Cluster) SetCut(ctx context.Context, isCut bool, offices ...*workload.Office) error {
	return RunForEach(ctx, offices, len(offices), func(o *workload.Office) error {
		if !o.HasLocalFiler() {
			return nil
		}
		if isCut {
			return c.RunDev(ctx, "cut", o.Name)
		}
		return c.RunDev(ctx, "heal", o.Name, "--no-wait")
	})
}

// MeasureTraffic returns the bytes that crossed each office's link during work.
func (c *Cluster) MeasureTraffic(ctx context.Context, work func() error) (map[*workload.Office]OfficeStatus, error) {
	before, err := c.ReadStatus(ctx)
	if err == nil {
		err = work()
	}
	if err != nil {
		return nil, err
	}
	traffic, err := c.ReadStatus(ctx)
	for o, status := range traffic {
		traffic[o] = OfficeStatus{BytesUp: status.BytesUp - before[o].BytesUp, BytesDown: status.BytesDown - before[o].BytesDown}
	}
	return traffic, err
}

// WaitCommitted returns when every office has committed its saves and seen those of the others.
func (c *Cluster) WaitCommitted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, CommitTimeout)
	defer cancel()
	if c.Group != nil {
		// Only after every machine has committed can the second wait cover all commits.
		if err := c.RunDev(ctx, "wait-committed"); err != nil {
			return err
		}
		if err := c.Group.WaitForAll("commit"); err != nil {
			return err
		}
	}
	if err := c.RunDev(ctx, "wait-committed"); err != nil {
		return err
	}
	return c.Group.WaitForAll("see all commits")
}

// measureCommit is WaitCommitted as phases whose names start with prefix.
func (e *Environment) measureCommit(ctx context.Context, c *Cluster, prefix string) error {
	ctx, cancel := context.WithTimeout(ctx, CommitTimeout)
	defer cancel()
	wait := func() error { return c.RunDev(ctx, "wait-committed") }
	if err := e.measureMachinePhase(prefix+": commit", wait); err != nil || e.Group == nil {
		return err
	}
	return e.measureMachinePhase(prefix+": see all commits", wait)
}

// KillStandby returns when the primary of o writes through to the hub.
func (c *Cluster) KillStandby(ctx context.Context, o *workload.Office) error {
	const modeTimeout = time.Minute
	statuses, err := c.ReadStatus(ctx)
	if err := errors.Join(err, c.WaitCommitted(ctx)); err != nil {
		return err
	}
	if err := c.RunDev(ctx, "kill", statuses[o].Standby); err != nil {
		return err
	}
	for deadline := time.Now().Add(modeTimeout); statuses[o].Mode != "write-through"; {
		if time.Now().After(deadline) {
			return fmt.Errorf("the filer's mode is %q after %s without a standby", statuses[o].Mode, modeTimeout)
		}
		if err := group.SleepUntil(ctx, time.Now().Add(100*time.Millisecond)); err != nil {
			return err
		}
		if statuses, err = c.ReadStatus(ctx); err != nil {
			return err
		}
	}
	return nil
}

// OfficeStatus is an element of the offices in `leasefs dev status --json`.
type OfficeStatus struct {
	Name      string `json:"name"`
	Primary   string `json:"primary"`
	Standby   string `json:"standby"`
	Mode      string `json:"mode"`
	IsServing bool   `json:"serving"`
	BytesUp   int64  `json:"wan_bytes_up"`
	BytesDown int64  `json:"wan_bytes_down"`
}

// MachineStatus is the output of `leasefs dev status --json`.
type MachineStatus struct {
	Offices []OfficeStatus `json:"offices"`
	Nodes   []struct {
		Name        string `json:"name"`
		ProcessID   int    `json:"process_id"`
		ConfigPath  string `json:"config"`
		AdminSocket string `json:"admin_socket"`
	} `json:"nodes"`
	SMBUsers    []string `json:"smb_users"`
	SMBPassword string   `json:"smb_password"`
}

// ReadMachineStatus returns the status of this machine's part of the cluster.
func (c *Cluster) ReadMachineStatus(ctx context.Context) (status MachineStatus, err error) {
	output, err := c.readDev(ctx, "status", "--json")
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return status, fmt.Errorf("decode the status %q: %w", output, err)
	}
	return status, nil
}

// ReadStatus returns the status of each office that has a filer on this machine.
func (c *Cluster) ReadStatus(ctx context.Context) (map[*workload.Office]OfficeStatus, error) {
	status, err := c.ReadMachineStatus(ctx)
	if err != nil {
		return nil, err
	}
	statuses := map[*workload.Office]OfficeStatus{}
	for _, o := range c.Offices {
		if index := slices.IndexFunc(status.Offices, func(s OfficeStatus) bool { return s.Name == o.Name }); index >= 0 {
			statuses[o] = status.Offices[index]
		} else if o.HasLocalFiler() {
			return nil, fmt.Errorf("the cluster's status lacks %s", o.Name)
		}
	}
	return statuses, nil
}

// PollInterval separates the attempts of an operation that waits for a recovery.
const PollInterval = 50 * time.Millisecond

// WarmUpTime lets pacing find the link's rate before latencies are measured under load.
const WarmUpTime = 5 * time.Second

// QuietTime is how long a link must be idle until its downloads count as finished.
const QuietTime = 10 * time.Second
