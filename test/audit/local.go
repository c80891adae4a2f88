package main

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"
)

// runLocalAudit records a whole audit of a new cluster in o.directory, which it leaves stopped.
func runLocalAudit(ctx context.Context, o *options) (err error) {
	directory, err := filepath.Abs(o.directory)
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o755); err != nil {
		return err
	}
	cluster := &localCluster{binary: o.binary, directory: filepath.Join(directory, "cluster")}
	storeURL, err := cluster.createStore(o.minio, directory)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, cluster.runSteps("down"), cluster.controlStore("kill")) }()
	upArguments := []string{
		"dev", "up", "--detach", "--smb", "--smb-users", strconv.Itoa(len(userNames)), "--directory", cluster.directory,
		"--offices", strconv.Itoa(o.officeCount), "--shards", "4", "--rtt", "30ms..250ms", "--lease-term", o.term.String(),
		"--cache-size", "64MiB", "--collection-interval", "1m", "--object-store", storeURL,
	}
	if _, err := runProgram(o.binary, append(upArguments, o.upFlags...)...); err != nil {
		return err
	}
	status, err := cluster.getStatus()
	if err != nil {
		return err
	}
	office := status.Offices[0]
	if err := createTree(office.Name, mountShare(office.Mount), newSMBConnector([]string{office.getSMBAddress()}, status.SMBPassword)); err != nil {
		return err
	}
	if err := cluster.runSteps("wait-committed --timeout 5m"); err != nil {
		return err
	}
	revertedDirectories, err := cluster.runClients(ctx, o, status)
	if err != nil {
		return err
	}
	// A failed filer's locks last for one term, and a replaced lease session for one more and the margin.
	// Its unflushed writes become a conflict copy 30 s after the failover.
	recordEvent(event{Kind: kindProbe}, cluster.runSteps(fmt.Sprintf("sleep %s; wait-committed --timeout 3m", max(3*o.term, 35*time.Second))))
	var group errgroup.Group
	group.SetLimit(surveyConcurrency)
	for _, directory := range revertedDirectories {
		group.Go(func() error { return cluster.revertDirectory(kindLastRevert, office.Name, directory) })
	}
	_ = group.Wait() // The record has the errors.
	recordEvent(event{Kind: kindProbe}, cluster.runSteps("wait-committed --timeout 3m"))
	return cluster.surveyCluster(filepath.Join(directory, "export"))
}

// createStore starts MinIO on a loopback port, with one bucket below directory, and returns the bucket's URL.
func (c *localCluster) createStore(minio, directory string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.77:0")
	if err != nil {
		return "", err
	}
	address := listener.Addr().String()
	credentials, data := filepath.Join(directory, "store.toml"), filepath.Join(directory, "store")
	c.storeSecret, c.storeCommand = rand.Text(), []string{minio, "server", "--address", address, data}
	if err := errors.Join(
		listener.Close(),
		os.MkdirAll(filepath.Join(data, "audit"), 0o700),
		os.WriteFile(credentials, fmt.Appendf(nil, "access_key_id = 'audit'\nsecret_access_key = '%s'\n", c.storeSecret), 0o600),
	); err != nil {
		return "", err
	}
	return fmt.Sprintf("s3://audit/leasefs?endpoint=http://%s&credentials_file=%s", address, credentials), c.runSteps("store start; sleep 3s")
}

// runClients injects faults while a mount client, an SMB client and a SQLite client work in each office. Clients are separate processes,
// because starting a command closes the child's copies of all descriptors, and each close acknowledges a save.
func (c *localCluster) runClients(ctx context.Context, o *options, status clusterStatus) (revertedDirectories []string, err error) {
	executable, err := os.Executable()
	if err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, office := range status.Offices {
		for _, endpoint := range [][2]string{{"load", "--mount=" + office.Mount}, {"load", "--smb=" + office.getSMBAddress()}, {"load-databases", "--mount=" + office.Mount}} {
			command := exec.CommandContext(ctx, executable, endpoint[0], endpoint[1], "--office", office.Name, "--first-uid", strconv.Itoa(o.firstUID), "--large-percent", strconv.Itoa(o.largePercent),
				"--duration", o.duration.String(), "--rate", fmt.Sprint(o.rate/float64(2*len(status.Offices))),
				"--connection-rate", fmt.Sprint(o.connectionRate/float64(len(status.Offices))))
			command.Env = append(os.Environ(), passwordVariable+"="+status.SMBPassword)
			command.Stdout, command.Stderr = os.Stdout, os.Stderr
			group.Go(command.Run)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, o.duration)
	defer cancel()
	group.Go(func() error { c.repeatBlocks(ctx, status.Offices, o.firstUID); return nil })
	group.Go(func() error { revertedDirectories = c.repeatReverts(ctx, status); return nil })
	group.Go(func() error { c.repeatQuotas(ctx, status.Offices); return nil })
	if o.hasFaults {
		group.Go(func() error { return c.injectFaults(ctx, o.term) })
	}
	err = group.Wait()
	return revertedDirectories, err
}

func (c *localCluster) surveyCluster(exportDirectory string) error {
	status, err := c.getStatus()
	if err != nil {
		return err
	}
	for _, node := range status.Nodes {
		if node.State != "running" {
			recordEvent(event{Kind: kindProbe}, fmt.Errorf("node %s is %s: %s", node.Name, node.State, node.ExitError))
		}
	}
	var group errgroup.Group
	for _, office := range status.Offices {
		group.Go(func() error {
			return surveyOffice(office.Name, mountShare(office.Mount), newSMBConnector([]string{office.getSMBAddress()}, status.SMBPassword))
		})
	}
	for _, arguments := range [][]string{{"fsck"}, {"export", exportDirectory}} {
		_, err := runProgram(c.binary, append(arguments, "--config", status.Nodes[0].Config)...)
		recordEvent(event{Kind: kindProbe, Target: arguments[0]}, err)
	}
	logPaths, err := filepath.Glob(filepath.Join(c.directory, "nodes/hub*/data/audit*.jsonl"))
	return errors.Join(err, recordLeases(logPaths), surveyTree("export", mountShare(exportDirectory)), group.Wait(), surveyHub(c.binary, mountShare(status.Offices[0].Mount)))
}
