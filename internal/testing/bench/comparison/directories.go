package comparison

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// SharedDirectory has SMB clients read and save one document each, all in one directory.
type SharedDirectory struct {
	ClientCount, CycleCount int
}

const (
	sharedDocumentBytes = 256 << 10
	meanCycleInterval   = 2 * time.Second
)

func createClientFile(user workload.Client, path string, writes ...[]byte) error {
	file, err := user.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL)
	if err != nil {
		return err
	}
	for _, data := range writes {
		if _, err = file.Write(data); err != nil {
			break
		}
	}
	return errors.Join(err, file.Sync(), file.Close())
}

// Run implements bench.Scenario.
func (s *SharedDirectory) Run(ctx context.Context, e *bench.Environment) error {
	e.UsesSMB, e.UserCount = true, s.ClientCount
	c, err := startComparison(ctx, e)
	if err != nil {
		return err
	}
	return compareServers(e, c, "p99 save", "target 300 ms", func(server fileServer) (time.Duration, error) {
		if err := errors.Join(connectClients(ctx, server.SMB, s.ClientCount), server.GetClient(0).MakeDirectories("shared")); err != nil {
			return 0, err
		}
		err := bench.RunForIndexes(ctx, s.ClientCount, s.ClientCount, func(index int) error { return s.runCycles(ctx, e, server, index) })
		return e.ComputeSeriesPercentile("save, "+server.name, 99), err
	})
}

// runCycles saves as Word does: a temporary file, two renames and a deletion.
func (s *SharedDirectory) runCycles(ctx context.Context, e *bench.Environment, server fileServer, index int) error {
	user, random := server.GetClient(index), rand.New(rand.NewPCG(e.Seed, uint64(index)))
	path, expected := fmt.Sprintf("shared/report%d.docx", index), workload.GenerateFileBytes(e.Seed, index, sharedDocumentBytes)
	if err := createClientFile(user, path, expected); err != nil {
		return err
	}
	for cycle := range s.CycleCount {
		if err := group.SleepUntil(ctx, time.Now().Add(time.Duration(random.Int64N(int64(2*meanCycleInterval))))); err != nil {
			return err
		}
		startTime := time.Now()
		file, err := user.OpenFile(path, os.O_RDWR)
		if err != nil {
			return err
		}
		actual := make([]byte, len(expected))
		_, err = io.ReadFull(file, actual)
		if e.AddSamples("open and read, "+server.name, time.Since(startTime)); err != nil || !bytes.Equal(actual, expected) {
			return errors.Join(fmt.Errorf("%s differs from its last save", path), err)
		}
		expected = workload.GenerateFileBytes(random.Uint64(), index, sharedDocumentBytes)
		temporary, backup := fmt.Sprintf("shared/~WRD%d-%d.tmp", index, cycle), fmt.Sprintf("shared/~WRL%d-%d.tmp", index, cycle)
		startTime = time.Now()
		err = errors.Join(createClientFile(user, temporary, expected), file.Close(), user.Rename(path, backup), user.Rename(temporary, path), user.Remove(backup))
		if e.AddSamples("save, "+server.name, time.Since(startTime)); err != nil {
			return err
		}
	}
	return nil
}

// Listings times `ls -l` on the mount and a listing over SMB, both of cached directories.
type Listings struct {
	EntryCount, SMBEntryCount int
}

func formatEntryPath(directory string, index int) string {
	return fmt.Sprintf("%s/part%07d.dwg", directory, index)
}

// importEmptyFiles creates files on the plain server, and imports them.
func (c *serverComparison) importEmptyFiles(ctx context.Context, directory string, fileCount int) error {
	if err := c.createEmptyFiles(ctx, directory, fileCount, c.plain); err != nil {
		return err
	}
	return c.importPlainTree(ctx)
}

// importPlainTree imports all files of the plain server.
func (c *serverComparison) importPlainTree(ctx context.Context) error {
	status, err := c.ReadMachineStatus(ctx)
	for _, node := range status.Nodes {
		if node.Name == "hub0" {
			_, err = bench.RunCommand(ctx, c.Executable, "import", c.plain.Mount, "--config", node.ConfigPath)
		}
	}
	return errors.Join(err, c.drainQuickly(ctx))
}

// createEmptyFiles fills a new directory of each of servers.
func (c *serverComparison) createEmptyFiles(ctx context.Context, directory string, fileCount int, servers ...fileServer) error {
	for _, server := range servers {
		if err := errors.Join(os.Mkdir(server.GetPath(directory), 0o777), bench.RunForIndexes(ctx, fileCount, 64, func(index int) error {
			return os.WriteFile(server.GetPath(formatEntryPath(directory, index)), nil, 0o666)
		})); err != nil {
			return err
		}
	}
	return c.drainQuickly(ctx)
}

// Run implements bench.Scenario.
func (l *Listings) Run(ctx context.Context, e *bench.Environment) error {
	e.UsesSMB = true
	c, err := startComparison(ctx, e)
	if err != nil {
		return err
	}
	compareListings := func(name, note, directory string, entryCount int, countEntries func(fileServer) (int, error)) error {
		if err := c.importEmptyFiles(ctx, directory, entryCount); err != nil {
			return err
		}
		name = fmt.Sprintf("%s of %d entries", name, entryCount)
		return compareServers(e, c, name, note, func(server fileServer) (time.Duration, error) {
			for range 5 {
				time.Sleep(time.Second) // the kernel's entries expire
				startTime := time.Now()
				if actualCount, err := countEntries(server); err != nil || actualCount != entryCount {
					return 0, errors.Join(fmt.Errorf("the listing has %d entries", actualCount), err)
				}
				e.AddSamples(name+", "+server.name, time.Since(startTime))
			}
			return e.ComputeSeriesPercentile(name+", "+server.name, 50), nil
		})
	}
	if err := compareListings("SMB listing", "target 1.5", "small", l.SMBEntryCount, func(server fileServer) (int, error) {
		entries, err := server.GetClient(0).ReadDirectory("small")
		return len(entries), err
	}); err != nil {
		return err
	}
	return compareListings("ls -l", "target 5", "large", l.EntryCount, func(server fileServer) (int, error) {
		output, err := bench.RunCommand(ctx, "ls", "-l", server.GetPath("large"))
		return bytes.Count(output, []byte(".dwg\n")), err
	})
}
