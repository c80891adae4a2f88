package comparison

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/dev/wanem"
	"leasefs/internal/frontend/smb"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const peerStartTimeout = time.Minute

var loopback = netip.MustParseAddr("127.0.0.1")

// connectSMB sets the clients of the system from the shares of its two offices.
func (s *peerSystem) connectSMB(first, second *workload.SMBServer) error {
	clients := []*workload.SMBClient{first.GetClient(0), second.GetClient(0), first.GetClient(1)}
	s.first, s.second, s.uploader = clients[0], clients[1], clients[2]
	for _, c := range clients {
		if _, err := c.Connect(); err != nil {
			return err
		}
	}
	return nil
}

// startLeasefsPeers returns leasefs through its mounts and through SMB, on separate clusters.
func startLeasefsPeers(ctx context.Context, e *bench.Environment) ([]*peerSystem, error) {
	var systems []*peerSystem
	for _, name := range []string{"leasefs", "leasefs-smb"} {
		own := e.NewChild(name)
		c, err := own.StartCluster(ctx, []time.Duration{bench.TypicalRTT, bench.TypicalRTT}, "--smb")
		if err != nil {
			return nil, err
		}
		first, second := workload.MountClient(c.Offices[0].Mount), workload.MountClient(c.Offices[1].Mount)
		system := &peerSystem{
			name: name, first: first, second: second, uploader: first, hasLocks: true,
			setLinkRate: func(bitsPerSecond int64) error { return c.SetLinkRate(ctx, bitsPerSecond, c.Offices...) },
			setCut: func(isCut bool) error {
				return c.RunDev(ctx, map[bool]string{true: "cut", false: "heal"}[isCut], c.Offices[0].Name)
			},
			waitUploaded: func() error { return c.WaitCommitted(ctx) },
		}
		if systems = append(systems, system); len(systems) == 2 {
			if err = e.UseSMB(ctx, c); err == nil {
				err = system.connectSMB(c.Offices[0].SMB, c.Offices[1].SMB)
			}
		}
		if err != nil {
			return nil, err
		}
	}
	return systems, nil
}

func findFreeAddress() (netip.AddrPort, error) {
	listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(netip.AddrPortFrom(loopback, 0)))
	if err != nil {
		return netip.AddrPort{}, err
	}
	return netip.AddrPortFrom(loopback, listener.Addr().(*net.TCPAddr).AddrPort().Port()), listener.Close()
}

// officeLinks has an emulated link between each office and one server.
type officeLinks []*wanem.Link

// linkOffices also returns each office's address for server.
func linkOffices(e *bench.Environment, officeCount int, server netip.AddrPort) (links officeLinks, addresses []netip.AddrPort, err error) {
	for range officeCount {
		link := wanem.NewLink(wanem.Conditions{RTT: bench.NearbyRTT})
		e.AddCleanup(func() error { link.Close(); return nil })
		address, err := link.ForwardToCurrent(netip.AddrPortFrom(loopback, 0), func() netip.AddrPort { return server })
		if err != nil {
			return nil, nil, err
		}
		links, addresses = append(links, link), append(addresses, address)
	}
	return links, addresses, nil
}

func (l officeLinks) setLinks(rtts []time.Duration, bitsPerSecond int64) {
	for index, link := range l {
		link.SetConditions(wanem.Conditions{RTT: rtts[index], BitsPerSecond: bitsPerSecond})
	}
}

// setTypicalLinks is peerSystem.setLinkRate.
func (l officeLinks) setTypicalLinks(bitsPerSecond int64) error {
	l.setLinks(slices.Repeat([]time.Duration{bench.TypicalRTT}, len(l)), bitsPerSecond)
	return nil
}

// setFirstCut is peerSystem.setCut.
func (l officeLinks) setFirstCut(isCut bool) error {
	conditions := l[0].Conditions()
	conditions.IsCut = [2]bool{isCut, isCut}
	l[0].SetConditions(conditions)
	return nil
}

// centralServer is Samba on a bare directory, with the configuration that a filer uses.
type centralServer struct {
	officeLinks
	shares []*workload.SMBServer // by office
}

func startCentralServer(e *bench.Environment, officeCount int) (*centralServer, error) {
	address, err := findFreeAddress()
	directory, user := filepath.Join(e.Directory, "samba-share"), smb.User{Name: "alice", UID: smb.UserGID + 1, Password: rand.Text()}
	if err = errors.Join(err, os.MkdirAll(directory, 0o777), os.Chmod(directory, 0o777)); err != nil {
		return nil, err
	}
	server, err := smb.New(smb.Config{
		StateDirectory: filepath.Join(e.Directory, "samba"), MountPoint: directory, ShareName: devcluster.SMBShareName, Address: address,
		Users: []smb.User{user}, Logger: slog.New(slog.DiscardHandler),
	})
	if err != nil {
		return nil, err
	}
	e.AddCleanup(func() error { server.Stop(); return nil })
	links, addresses, err := linkOffices(e, officeCount, address)
	central := &centralServer{officeLinks: links}
	for _, address := range addresses {
		central.shares = append(central.shares, e.AddSMBServer([]string{address.String()}, []string{user.Name}, user.Password))
	}
	return central, errors.Join(err, server.Start(context.Background()))
}

func startCentralSamba(_ context.Context, e *bench.Environment) ([]*peerSystem, error) {
	central, err := startCentralServer(e, 2)
	if err != nil {
		return nil, err
	}
	system := &peerSystem{name: "samba", hasLocks: true, setLinkRate: central.setTypicalLinks, setCut: central.setFirstCut, waitUploaded: func() error { return nil }}
	return []*peerSystem{system}, system.connectSMB(central.shares[0], central.shares[1])
}

// startRclone mounts an S3 server, which is rclone's own, with a full cache.
func startRclone(ctx context.Context, e *bench.Environment) ([]*peerSystem, error) {
	address, err := findFreeAddress()
	directory, secret := filepath.Join(e.Directory, "rclone"), rand.Text()
	if err = errors.Join(err, os.MkdirAll(filepath.Join(directory, "server", "bucket"), 0o755)); err != nil {
		return nil, err
	}
	if err := runRclone(ctx, e, nil, func() bool {
		connection, err := net.Dial("tcp", address.String())
		return err == nil && connection.Close() == nil
	}, "serve", "s3", filepath.Join(directory, "server"), "--addr", address.String(), "--auth-key", "bench,"+secret); err != nil {
		return nil, err
	}
	links, addresses, err := linkOffices(e, 2, address)
	if err != nil {
		return nil, err
	}
	system := &peerSystem{name: "rclone", setLinkRate: links.setTypicalLinks, setCut: links.setFirstCut}
	var sockets []string
	for index, user := range []*workload.Client{&system.first, &system.second} {
		mount := filepath.Join(directory, fmt.Sprint("mount", index))
		sockets, *user = append(sockets, mount+".sock"), workload.MountClient(mount)
		variables := []string{
			"RCLONE_S3_PROVIDER=Rclone", "RCLONE_S3_ENDPOINT=http://" + addresses[index].String(),
			"RCLONE_S3_ACCESS_KEY_ID=bench", "RCLONE_S3_SECRET_ACCESS_KEY=" + secret,
		}
		isMounted := func() bool {
			var status unix.Statfs_t
			return unix.Statfs(mount, &status) == nil && status.Type == unix.FUSE_SUPER_MAGIC
		}
		if err := errors.Join(os.Mkdir(mount, 0o755), runRclone(ctx, e, variables, isMounted, "mount", ":s3:bucket", mount,
			"--vfs-cache-mode=full", "--dir-cache-time=1s", "--cache-dir", mount+"-cache",
			"--rc", "--rc-no-auth", "--rc-addr", "unix://"+sockets[index])); err != nil {
			return nil, err
		}
	}
	system.uploader, system.waitUploaded = system.first, func() error { return waitForRcloneUploads(ctx, sockets[0]) }
	return []*peerSystem{system}, nil
}

// runRclone starts rclone, and waits until isReady.
func runRclone(ctx context.Context, e *bench.Environment, variables []string, isReady func() bool, arguments ...string) error {
	command := exec.Command("rclone", append(arguments, "--config", os.DevNull, "--log-file", filepath.Join(e.Directory, "rclone.log"))...)
	command.Env = append([]string{"PATH=" + os.Getenv("PATH")}, variables...)
	if err := command.Start(); err != nil {
		return err
	}
	e.AddCleanup(func() error {
		_, _ = command.Process.Signal(os.Interrupt), command.Wait() // it unmounts, and exits with the signal
		return nil
	})
	for deadline := time.Now().Add(peerStartTimeout); !isReady(); {
		if err := group.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)); err != nil || time.Now().After(deadline) {
			return errors.Join(fmt.Errorf("rclone %s did not start; see rclone.log with --keep-data", arguments[0]), err)
		}
	}
	return nil
}

func waitForRcloneUploads(ctx context.Context, socket string) error {
	for {
		output, err := bench.RunCommand(ctx, "rclone", "rc", "vfs/stats", "--config", os.DevNull, "--unix-socket", socket)
		var stats struct {
			DiskCache struct{ UploadsInProgress, UploadsQueued int }
		}
		if err = errors.Join(err, json.Unmarshal(output, &stats)); err != nil || stats.DiskCache.UploadsInProgress+stats.DiskCache.UploadsQueued == 0 {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}
