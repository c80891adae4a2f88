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
)

const (
	megabit = 1_000_000
	// officeBitsPerSecond is the rate of an office's link unless a scenario states another.
	officeBitsPerSecond = 50 * megabit
	// setupBitsPerSecond is the rate of every link while a tree is seeded or checked.
	setupBitsPerSecond = 1000 * megabit
	minRTT             = 30 * time.Millisecond
	maxRTT             = 250 * time.Millisecond
	typicalRTT         = 100 * time.Millisecond
	// nearbyRTT is the round trip of an office in the hub's building.
	nearbyRTT = time.Millisecond

	commitTimeout = 60 * time.Minute
)

// cluster is controlled with the `leasefs dev` commands.
type cluster struct {
	executable string
	directory  string
	offices    []*office
	group      *group
}

type office struct {
	name          string
	mount         string
	smb           *smbServer // nil if the clients use the mount
	rtt           time.Duration
	bitsPerSecond int64 // 0 while the link is bypassed
	// remoteFilerCount of the two filers run on other machines. isRemote is set if the primary is one of them.
	remoteFilerCount int
	isRemote         bool
}

func (o *office) hasLocalFiler() bool { return o.remoteFilerCount < 2 }

func (o *office) getPath(relativePath string) string { return filepath.Join(o.mount, relativePath) }

func (o *office) computeLinkTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(o.bitsPerSecond) * float64(time.Second))
}

// spreadRTTs returns officeCount round-trip times from minRTT to maxRTT. They are interleaved, so that an
// office's distance is independent of its index, which decides its share of the traffic.
func spreadRTTs(officeCount int) []time.Duration {
	rtts := make([]time.Duration, officeCount)
	for index := range rtts {
		rank := index / 2
		if index%2 == 1 {
			rank = officeCount - 1 - rank
		}
		rtts[index] = (minRTT + (maxRTT-minRTT)*time.Duration(rank)/time.Duration(max(1, officeCount-1))).Round(time.Millisecond)
	}
	return rtts
}

// startCluster starts one office for each of rtts, with links of setupBitsPerSecond.
func (e *environment) startCluster(ctx context.Context, rtts []time.Duration, upFlags ...string) (*cluster, error) {
	c := &cluster{executable: e.Executable, directory: filepath.Join(e.directory, "cluster"), group: e.group}
	e.logProgress("starting a cluster with %d offices", len(rtts))
	if e.UsesSMB {
		e.addParameter("interface", "SMB with signing or encryption, a connection per user, no client cache")
		smbFlags, err := e.listSMBFlags(ctx)
		if err := errors.Join(err, e.admitUsers()); err != nil {
			return nil, err
		}
		upFlags = slices.Concat(upFlags, smbFlags)
	}
	upFlags = slices.Concat(upFlags, e.UpFlags)
	if e.group != nil {
		if err := e.prepareMachine(c.directory, len(rtts)); err != nil {
			return nil, err
		}
		upFlags = append(upFlags, "--machines", e.MachineListPath, "--machine-index", strconv.Itoa(e.group.index))
	}
	// TCP keeps the minimum of its round trips for five minutes, so a link that carries packets must not start with a
	// shorter one than it will have.
	initialRTT := nearbyRTT
	if e.SeedsDirectly {
		if e.group == nil {
			return nil, errors.New("--direct-seeding needs --machines")
		}
		initialRTT, upFlags = 0, append(upFlags, "--packets")
	} else if !e.HasNetworkDelay && slices.ContainsFunc(upFlags, func(flag string) bool {
		return strings.HasPrefix(flag, "--packets") || strings.HasPrefix(flag, "--loss")
	}) {
		initialRTT = slices.Max(rtts)
	}
	err := c.runDev(ctx, append([]string{
		"up", "--detach", "--offices", strconv.Itoa(len(rtts)), "--rtt", initialRTT.String(), "--link-rate", formatRate(setupBitsPerSecond),
	}, upFlags...)...)
	if err != nil {
		return nil, err
	}
	e.cleanups = append(e.cleanups, func() error { return c.runDev(context.WithoutCancel(ctx), "down") })
	for index, rtt := range rtts {
		name := "office" + strconv.Itoa(index)
		if e.HasNetworkDelay {
			rtt = 0
		}
		c.offices = append(c.offices, &office{
			name: name, mount: filepath.Join(c.directory, "offices", name), rtt: rtt, remoteFilerCount: 2 - e.group.countLocalFilers(index),
		})
	}
	if err := e.group.waitForAll("start the cluster"); err != nil {
		return nil, err
	}
	statuses, err := c.readStatus(ctx)
	if err != nil {
		return nil, err
	}
	for _, o := range c.offices {
		o.isRemote = o.remoteFilerCount > 0 && !statuses[o].IsServing
	}
	if e.UsesSMB {
		if err := e.useSMB(ctx, c); err != nil {
			return nil, err
		}
	}
	if e.SeedsDirectly {
		return c, nil
	}
	return c, c.setLinkRate(ctx, setupBitsPerSecond, c.offices...)
}

func formatRate(bitsPerSecond int64) string { return fmt.Sprintf("%dMbit", bitsPerSecond/megabit) }

func (c *cluster) readDev(ctx context.Context, arguments ...string) ([]byte, error) {
	return runCommand(ctx, c.executable, append(append([]string{"dev"}, arguments...), "--directory", c.directory)...)
}

func (c *cluster) runDev(ctx context.Context, arguments ...string) error {
	_, err := c.readDev(ctx, arguments...)
	return err
}

func (c *cluster) setLinkRate(ctx context.Context, bitsPerSecond int64, offices ...*office) error {
	return runForEach(ctx, offices, runtime.NumCPU(), func(o *office) error {
		if o.bitsPerSecond = bitsPerSecond; !o.hasLocalFiler() {
			return nil
		}
		return c.runDev(ctx, "link", o.name, "--rtt", o.rtt.String(), "--link-rate", formatRate(bitsPerSecond))
	})
}

// setCut cuts or heals links without waiting for the offices to notice.
func (c *cluster) setCut(ctx context.Context, isCut bool, offices ...*office) error {
	return runForEach(ctx, offices, len(offices), func(o *office) error {
		if !o.hasLocalFiler() {
			return nil
		}
		if isCut {
			return c.runDev(ctx, "cut", o.name)
		}
		return c.runDev(ctx, "heal", o.name, "--no-wait")
	})
}

// measureTraffic returns the bytes that crossed each office's link during work.
func (c *cluster) measureTraffic(ctx context.Context, work func() error) (map[*office]officeStatus, error) {
	before, err := c.readStatus(ctx)
	if err == nil {
		err = work()
	}
	if err != nil {
		return nil, err
	}
	traffic, err := c.readStatus(ctx)
	for o, status := range traffic {
		traffic[o] = officeStatus{BytesUp: status.BytesUp - before[o].BytesUp, BytesDown: status.BytesDown - before[o].BytesDown}
	}
	return traffic, err
}

func (c *cluster) waitCommitted(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	if c.group != nil {
		// Only after every machine has committed can the second wait cover all commits.
		if err := c.runDev(ctx, "wait-committed"); err != nil {
			return err
		}
		if err := c.group.waitForAll("commit"); err != nil {
			return err
		}
	}
	if err := c.runDev(ctx, "wait-committed"); err != nil {
		return err
	}
	return c.group.waitForAll("see all commits")
}

// officeStatus is an element of the offices in `leasefs dev status --json`.
type officeStatus struct {
	Name      string `json:"name"`
	Primary   string `json:"primary"`
	IsServing bool   `json:"serving"`
	BytesUp   int64  `json:"wan_bytes_up"`
	BytesDown int64  `json:"wan_bytes_down"`
}

// machineStatus is the output of `leasefs dev status --json`.
type machineStatus struct {
	Offices []officeStatus `json:"offices"`
	Nodes   []struct {
		Name       string `json:"name"`
		ProcessID  int    `json:"process_id"`
		ConfigPath string `json:"config"`
	} `json:"nodes"`
	SMBUsers    []string `json:"smb_users"`
	SMBPassword string   `json:"smb_password"`
}

func (c *cluster) readMachineStatus(ctx context.Context) (status machineStatus, err error) {
	output, err := c.readDev(ctx, "status", "--json")
	if err != nil {
		return status, err
	}
	if err := json.Unmarshal(output, &status); err != nil {
		return status, fmt.Errorf("decode the status %q: %w", output, err)
	}
	return status, nil
}

// readStatus returns the status of each office that has a filer on this machine.
func (c *cluster) readStatus(ctx context.Context) (map[*office]officeStatus, error) {
	status, err := c.readMachineStatus(ctx)
	if err != nil {
		return nil, err
	}
	statuses := map[*office]officeStatus{}
	for _, o := range c.offices {
		if index := slices.IndexFunc(status.Offices, func(s officeStatus) bool { return s.Name == o.name }); index >= 0 {
			statuses[o] = status.Offices[index]
		} else if o.hasLocalFiler() {
			return nil, fmt.Errorf("the cluster's status lacks %s", o.name)
		}
	}
	return statuses, nil
}
