package devcluster

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/frontend/fuse"
	"leasefs/internal/net/pki"
)

// startTimeout bounds the time for which no further node becomes ready.
const startTimeout = 90 * time.Second

// Cluster is the supervisor. It must run in the leasefs program, which it starts again for each node.
type Cluster struct {
	options         Options
	layout          layout
	lockFile        *os.File
	addresses       *addressBlock
	server          *admin.Server
	hubs            []*node
	regionLinks     []*wanem.Link
	offices         []*office
	nodes           []*node
	goroutines      sync.WaitGroup
	closeOnce       sync.Once
	consolePassword string
	smbPassword     string

	mutex              sync.Mutex // guards the fields below, and the mutable fields of nodes and offices
	isStopping         bool
	regrantWaitSeconds float64
}

// Start returns once every office serves and every pair is in sync. It resumes the data in
// options.Directory. After an error nothing is running or mounted.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := errors.Join(options.Validate(), options.resolvePaths()); err != nil {
		return nil, err
	}
	c := &Cluster{options: options, layout: layout(options.Directory)}
	if err := c.layout.create(); err != nil {
		return nil, fmt.Errorf("create --directory: %w", err)
	}
	var err error
	if c.lockFile, err = c.layout.acquireLock(); err != nil {
		return nil, err
	}
	if err := c.start(ctx); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context) error {
	isResumed, err := c.options.resumeTopology()
	if err != nil {
		return err
	}
	if err := errors.Join(c.layout.removeMounts(), fuse.CheckDevice()); err != nil {
		return err
	}
	if c.addresses, err = reserveAddressBlock(); err != nil {
		return err
	}
	for index := range c.options.HubCount {
		c.hubs = append(c.hubs, c.addNode(FormatHubName(index), pki.RoleHub))
	}
	if err := c.connectRegions(); err != nil {
		return err
	}
	for index := range c.options.OfficeCount {
		if p := c.options.Placement; p != nil && p.Machines[p.MachineIndex].CountFilers(index) == 0 {
			continue
		}
		if err := c.addOffice(index); err != nil {
			return err
		}
	}
	if err := c.writeConfigurations(); err != nil {
		return fmt.Errorf("write the nodes' configuration: %w", err)
	}
	if err := c.startNodes(ctx, c.hubs); err != nil {
		return err
	}
	if err := c.options.saveTopology(); err != nil {
		return err
	}
	if err := c.startNodes(ctx, c.nodes[len(c.hubs):]); err != nil {
		return err
	}
	if !isResumed && c.isServingFirstOffice() {
		if err := c.shareRootDirectory(ctx); err != nil {
			return fmt.Errorf("make the root directory writable for all users: %w", err)
		}
	}
	return c.listen()
}

func (c *Cluster) isServingFirstOffice() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.offices) > 0 && c.offices[0].index == 0 && c.offices[0].isServing
}

func (c *Cluster) getHubAddress(index int) netip.AddrPort {
	if p := c.options.Placement; p != nil {
		return p.getNodeAddress(FormatHubName(index))
	}
	return c.addresses.getHubAddress(index)
}

func (c *Cluster) shareRootDirectory(ctx context.Context) error {
	root := c.offices[0].getPath()
	info, err := os.Stat(root)
	if err != nil || info.Mode().Perm() == 0o777 {
		return err
	}
	if err := os.Chmod(root, 0o777); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	_, err = c.waitCommitted(ctx)
	return err
}

// startNodes starts those of nodes that belong on this machine, and waits until they are ready.
func (c *Cluster) startNodes(ctx context.Context, nodes []*node) error {
	nodes = slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.isRemote })
	for _, n := range nodes {
		if err := errors.Join(ctx.Err(), n.start()); err != nil {
			return err
		}
	}
	var err error
	deadline, minWaitingCount := time.Now().Add(startTimeout), len(nodes)
	waitErr := c.waitUntil(ctx, func() bool {
		var waitingNames []string
		for _, n := range nodes {
			if n.state == NodeCrashed {
				err = errors.New(n.exitError)
				return true
			}
			if !n.isReadyLocked() || n.office != nil && !n.office.isPairedLocked() {
				waitingNames = append(waitingNames, n.name)
			} else if n.report.Hub != nil {
				c.regrantWaitSeconds = n.report.Hub.RegrantWaitSeconds
			}
		}
		if len(waitingNames) < minWaitingCount {
			deadline, minWaitingCount = time.Now().Add(startTimeout), len(waitingNames)
		}
		if time.Now().After(deadline) {
			err = fmt.Errorf("not ready after %s: %s; see the logs in %s", startTimeout, strings.Join(waitingNames, ", "), c.layout.join("logs"))
		}
		return len(waitingNames) == 0 || err != nil
	})
	return errors.Join(waitErr, err)
}

// waitUntil polls isDoneLocked, which it calls with the mutex held.
func (c *Cluster) waitUntil(ctx context.Context, isDoneLocked func() bool) error {
	for {
		c.mutex.Lock()
		isDone := isDoneLocked()
		c.mutex.Unlock()
		if isDone {
			return nil
		}
		select {
		case <-time.After(10 * time.Millisecond):
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

func (c *Cluster) hasHubQuorumLocked() bool {
	runningCount := 0
	for _, hub := range c.hubs {
		if hub.state == NodeRunning || hub.isRemote {
			runningCount++
		}
	}
	return 2*runningCount > len(c.hubs)
}

// Close stops the nodes, removes their mounts and keeps the data.
func (c *Cluster) Close() { c.closeOnce.Do(c.stop) }

func (c *Cluster) stop() {
	c.mutex.Lock()
	c.isStopping = true
	c.mutex.Unlock()
	if c.server != nil {
		c.server.Close()
	}
	// The filers stop first, so that they can still reach the hub.
	for _, nodes := range [][]*node{c.nodes[len(c.hubs):], c.hubs} {
		var stops sync.WaitGroup
		for _, n := range nodes {
			stops.Go(func() { n.stop(syscall.SIGTERM) })
		}
		stops.Wait()
	}
	for _, o := range c.offices {
		c.goroutines.Go(func() {
			o.wan.Close()
			o.lan.Close()
			o.smb.Close()
		})
	}
	for _, link := range c.regionLinks {
		c.goroutines.Go(link.Close)
	}
	c.goroutines.Wait()
	if c.addresses != nil {
		c.addresses.reservation.Close()
	}
	c.lockFile.Close()
}
