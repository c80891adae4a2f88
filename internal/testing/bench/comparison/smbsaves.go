package comparison

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// SMBSaves times single saves and write-opens over SMB, one request at a time. A paired filer alternates with default Samba.
// A filer without a standby is compared with its link, at bench.MaxRTT.
type SMBSaves struct {
	CaseNames             []string
	RoundCount, UserCount int
	LargeBytes            int64
	IsWithoutStandby      bool
}

const (
	smallFileBytes = 50_000
	// smallRepeatCount is the number of operations on a small file in one round.
	smallRepeatCount = 40
)

// smbCase is one kind of operation.
type smbCase struct {
	name, description     string
	fileBytes, writeBytes int
	targetRatio           float64 // to default Samba
	// run changes path to contents, unless isReadOnly is set. With a small file, path already exists.
	run        func(c smbCase, user workload.Client, path string, contents []byte) error
	isReadOnly bool
}

// SMBSaveCaseNames are the values of SMBSaves.CaseNames.
var SMBSaveCaseNames = []string{"large", "small-writes", "rename", "open"}

func (s *SMBSaves) selectCases() (selected []smbCase, err error) {
	cases := []smbCase{
		{"large", "save of " + bench.FormatBytes(s.LargeBytes) + " in 1 MiB writes", int(s.LargeBytes), 1 << 20, 1.5, smbCase.createFile, false},
		{"small-writes", "save of 2 MB in 4 KiB writes", 2_000_000, 4 << 10, 1.5, smbCase.createFile, false},
		{"rename", "save of 50 kB by rename", smallFileBytes, smallFileBytes, 2, smbCase.saveByRename, false},
		{"open", "write-open and read of 50 kB", smallFileBytes, smallFileBytes, 3, smbCase.verifyFile, true},
	}
	for _, name := range s.CaseNames {
		index := slices.IndexFunc(cases, func(c smbCase) bool { return c.name == name })
		if index < 0 {
			return nil, fmt.Errorf("the case %q is not one of %q", name, SMBSaveCaseNames)
		}
		selected = append(selected, cases[index])
	}
	return selected, nil
}

func (c smbCase) isSmall() bool { return c.fileBytes == c.writeBytes }

func (c smbCase) createFile(user workload.Client, path string, contents []byte) error {
	return createClientFile(user, path, slices.Collect(slices.Chunk(contents, c.writeBytes))...)
}

func (c smbCase) saveByRename(user workload.Client, path string, contents []byte) error {
	temporary, backup := path+".tmp", path+".bak"
	return errors.Join(c.createFile(user, temporary, contents), user.Rename(path, backup), user.Rename(temporary, path), user.Remove(backup))
}

func (smbCase) verifyFile(user workload.Client, path string, expected []byte) error {
	file, err := user.OpenFile(path, os.O_RDWR)
	if err != nil {
		return err
	}
	actual := make([]byte, len(expected))
	if _, err = io.ReadFull(file, actual); err == nil && !bytes.Equal(actual, expected) {
		err = fmt.Errorf("%s differs from its last save", path)
	}
	return errors.Join(err, file.Close())
}

// runRound makes repeatCount operations as one user, and verifies the file after each save.
func (c smbCase) runRound(e *bench.Environment, server fileServer, round, userIndex, repeatCount int) error {
	user, path := server.GetClient(userIndex), fmt.Sprintf("user%d/%s%d.dwg", userIndex, c.name, round)
	contents := workload.GenerateFileBytes(e.Seed+uint64(round), userIndex, c.fileBytes)
	if c.isSmall() {
		if err := c.createFile(user, path, contents); err != nil {
			return err
		}
	} else {
		repeatCount = 1
		// A new name costs one round trip to the hub, whatever the size of the save.
		if err := errors.Join(createClientFile(user, path), user.Remove(path)); err != nil {
			return err
		}
	}
	for repeat := range repeatCount {
		if c.isSmall() && !c.isReadOnly {
			contents = workload.GenerateFileBytes(e.Seed+uint64(round), (repeat+1)*e.UserCount+userIndex, c.fileBytes)
		}
		startTime := time.Now()
		err := c.run(c, user, path, contents)
		if e.AddSamples(c.description+", "+server.name, time.Since(startTime)); err == nil && !c.isReadOnly {
			err = c.verifyFile(user, path, contents)
		}
		if err != nil {
			return fmt.Errorf("%s, %s: %w", c.description, server.name, err)
		}
	}
	return nil
}

// Run implements bench.Scenario.
func (s *SMBSaves) Run(ctx context.Context, e *bench.Environment) error {
	cases, err := s.selectCases()
	if err != nil {
		return err
	}
	e.UsesSMB, e.UserCount = true, s.UserCount
	rtt, repeatCount := bench.TypicalRTT, smallRepeatCount
	if s.IsWithoutStandby {
		rtt, repeatCount = bench.MaxRTT, 2
	}
	c, err := startComparisonAt(ctx, e, rtt)
	if err != nil {
		return err
	}
	servers := []fileServer{c.plain, c.filer}
	for _, server := range servers {
		if err := bench.RunForIndexes(ctx, s.UserCount, s.UserCount, func(index int) error {
			return server.GetClient(index).MakeDirectories(fmt.Sprint("user", index))
		}); err != nil {
			return err
		}
	}
	if s.IsWithoutStandby {
		if servers, err = servers[1:], c.KillStandby(ctx, c.filer.Office); err != nil {
			return err
		}
	}
	for _, measured := range cases {
		e.LogProgress("%s", measured.description)
		for round := range s.RoundCount {
			for _, server := range servers {
				if err := bench.RunForIndexes(ctx, s.UserCount, s.UserCount, func(index int) error {
					return measured.runRound(e, server, round, index, repeatCount)
				}); err != nil {
					return err
				}
			}
			if err := c.drainQuickly(ctx); err != nil {
				return err
			}
		}
		s.reportCase(e, c, measured)
	}
	return nil
}

func (s *SMBSaves) reportCase(e *bench.Environment, c *serverComparison, measured smbCase) {
	median := e.ComputeSeriesPercentile(measured.description+", "+c.filer.name, 50)
	switch {
	case !s.IsWithoutStandby:
		plainMedian := e.ComputeSeriesPercentile(measured.description+", "+c.plain.name, 50)
		addRatio(e, measured.description, median, plainMedian, fmt.Sprint("target ", measured.targetRatio))
	case measured.isSmall():
		e.AddMetric(measured.description, float64(median)/float64(c.filer.Rtt), "round trips")
	default:
		e.AddLinkShare(measured.description, c.filer.Office, int64(measured.fileBytes*s.UserCount), median, "target 85")
	}
}
