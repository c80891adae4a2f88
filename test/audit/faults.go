package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// localCluster is a cluster of `leasefs dev` and the MinIO server that stores its objects.
type localCluster struct {
	binary, directory string
	storeCommand      []string
	storeSecret       string
	store             *exec.Cmd
}

type officeStatus struct {
	Name, Mount, Primary, Standby string
	Paired                        bool
	SMBPort                       int `json:"smb_port"`
}

func (o officeStatus) getSMBAddress() string { return fmt.Sprint("127.0.0.1:", o.SMBPort) }

type clusterStatus struct {
	Offices     []officeStatus
	SMBPassword string `json:"smb_password"`
	Nodes       []struct {
		Name, State, Config string
		Ready               bool
		ExitError           string `json:"exit_error"`
	}
}

func (c *localCluster) getStatus() (status clusterStatus, err error) {
	err = queryJSON(&status, c.binary, "dev", "status", "--directory", c.directory)
	return status, err
}

// runSteps runs a script of steps that are separated by semicolons. A step is `sleep DURATION`, `store ACTION`, `rewind NODE` or
// the arguments of `leasefs dev`.
func (c *localCluster) runSteps(script string) (err error) {
	for step := range strings.SplitSeq(script, ";") {
		switch words := strings.Fields(step); words[0] {
		case "sleep":
			var duration time.Duration
			duration, err = time.ParseDuration(words[1])
			time.Sleep(duration)
		case "store":
			err = c.controlStore(words[1])
		case "rewind":
			err = c.rewindDisk(words[1])
		default:
			_, err = runProgram(c.binary, append(append([]string{"dev"}, words...), "--directory", c.directory)...)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// rewindDisk replaces the data directory of a stopped node by an earlier copy. If there is none, it makes one.
func (c *localCluster) rewindDisk(node string) error {
	data := filepath.Join(c.directory, "nodes", node, "data")
	if _, err := os.Stat(data + ".old"); err != nil {
		_, err := runProgram("cp", "--archive", "--sparse=always", data, data+".old")
		return err
	}
	recordEvent(event{Kind: kindOldDisk, Target: node}, nil)
	return errors.Join(os.RemoveAll(data), os.Rename(data+".old", data))
}

func (c *localCluster) controlStore(action string) error {
	switch action {
	case "start":
		c.store = exec.Command(c.storeCommand[0], c.storeCommand[1:]...)
		c.store.Env = append(os.Environ(), "MINIO_ROOT_USER=audit", "MINIO_ROOT_PASSWORD="+c.storeSecret, "MINIO_BROWSER=off", "MINIO_UPDATE=off")
		return c.store.Start()
	case "pause":
		return c.store.Process.Signal(syscall.SIGSTOP)
	case "resume":
		return c.store.Process.Signal(syscall.SIGCONT)
	}
	err := c.store.Process.Kill()
	_ = c.store.Wait()
	return err
}

// faultPlanner returns a fault's type, its office and a script for runSteps, in which WAIT stands for a random sleep.
type faultPlanner func(status clusterStatus) (faultType, office, script string)

// injectFaults runs the four planners independently until ctx ends, so that their faults overlap.
func (c *localCluster) injectFaults(ctx context.Context, term time.Duration) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return c.repeatFaults(ctx, planLinkFault, term, 5*term/2) })
	group.Go(func() error { return c.repeatFaults(ctx, planFilerFault, term, 2*term) })
	group.Go(func() error { return c.repeatFaults(ctx, planHubFault, 3*term, 3*term/2) })
	group.Go(func() error { return c.repeatFaults(ctx, planStoreFault, 6*term, 3*term/2) })
	return group.Wait()
}

func (c *localCluster) repeatFaults(ctx context.Context, plan faultPlanner, meanGap, maximumDuration time.Duration) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(meanGap/2 + rand.N(meanGap)):
		}
		status, err := c.getStatus()
		if err != nil {
			return err
		}
		faultType, office, script := plan(status)
		script = strings.ReplaceAll(script, "WAIT", fmt.Sprint("sleep ", rand.N(maximumDuration).Round(time.Millisecond)))
		e := event{Kind: kindFault, Start: getTime(), Office: office, Detail: faultType, Target: script}
		if faultType == faultFiler || faultType == faultStandby {
			isPaired := slices.ContainsFunc(status.Offices, func(pair officeStatus) bool { return pair.Name == office && pair.Paired })
			e.MayLoseMemory = !isPaired || strings.Count(script, "kill") > 1
			e.KeepsLeases = !e.MayLoseMemory && !strings.HasPrefix(script, "cut")
		}
		err = c.runSteps(script)
		recordEvent(e, nil)
		if err != nil {
			return err
		}
	}
}

// diskScripts restart a node with an empty or an old disk. Half of the rewinds only make the copy, so that script is listed twice.
var diskScripts = []string{"wipe NODE; WAIT; start NODE", "kill NODE; rewind NODE; WAIT; start NODE", "kill NODE; rewind NODE; WAIT; start NODE"}

func planLinkFault(status clusterStatus) (faultType, office, script string) {
	office = pickElement(status.Offices).Name
	faultType, script = faultCut, "cut OFFICE; WAIT; heal OFFICE --path up --no-wait; heal OFFICE --path down --no-wait"
	if rand.N(3) == 0 {
		faultType, script = faultLink, pickElement([]string{
			"cut OFFICE --path up; WAIT; heal OFFICE --path up --no-wait",
			"cut OFFICE --path down; WAIT; heal OFFICE --path down --no-wait",
			strings.Repeat(strings.ReplaceAll(script, "WAIT", "sleep 2s")+"; sleep 1s;", 4) + "sleep 0s",
		})
	}
	return faultType, office, strings.ReplaceAll(script, "OFFICE", office)
}

func planFilerFault(status clusterStatus) (faultType, office, script string) {
	pair := pickElement(status.Offices)
	scripts := []string{
		"kill NODE; WAIT; start NODE",
		"pause NODE; WAIT; resume NODE",
		"kill NODE; kill PARTNER; WAIT; start NODE --no-wait; start PARTNER",
		"kill NODE; sleep 4s; kill PARTNER; start NODE --no-wait; WAIT; start PARTNER",
		"cut OFFICE --path lan; WAIT; heal OFFICE --path lan",
	}
	if pair.Paired { // The promises assume that a disk is lost only while its partner is in sync.
		scripts = append(scripts, diskScripts...)
	}
	faultType, script = faultFiler, pickElement(scripts)
	node, partner := pair.Primary, pair.Standby
	if rand.N(3) == 0 {
		node, partner = partner, node
		if pair.Paired && !strings.Contains(script, "PARTNER") && !strings.Contains(script, "OFFICE") {
			faultType = faultStandby
		}
	}
	return faultType, pair.Name, strings.NewReplacer("NODE", node, "PARTNER", partner, "OFFICE", pair.Name).Replace(script)
}

func planHubFault(status clusterStatus) (faultType, office, script string) {
	faultType = faultHubNode
	scripts := []string{"kill NODE; WAIT; start NODE", "pause NODE; WAIT; resume NODE"}
	hubs := status.Nodes[:3]
	if hubs[0].Ready && hubs[1].Ready && hubs[2].Ready {
		scripts = append(scripts, diskScripts...)
	} else {
		faultType = faultHub
	}
	if rand.N(4) == 0 {
		return faultHub, "", "kill hub0; kill hub1; kill hub2; WAIT; start hub0 --no-wait; start hub1 --no-wait; start hub2"
	}
	return faultType, "", strings.ReplaceAll(pickElement(scripts), "NODE", pickElement(hubs).Name)
}

func planStoreFault(clusterStatus) (faultType, office, script string) {
	return faultStore, "", pickElement([]string{"store kill; WAIT; store start", "store pause; WAIT; store resume"})
}
