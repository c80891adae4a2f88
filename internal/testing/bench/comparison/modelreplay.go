package comparison

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

const (
	modelPath, modelDirectory = "Tower.rvt", "Tower_backup"
	logPath, ownersPath       = modelDirectory + "/Tower.slog", modelDirectory + "/eperms.dat"
	historyPath               = modelDirectory + "/history.dat"

	modelBlockBytes   = 64 << 10
	minModelBytes     = 20 * modelBlockBytes
	modelRequestCount = 8
	// initialMemberCount is the number of further files in the model's directory.
	initialMemberCount = 100
)

// modelReplay is the users of one model on one system, and the contents that they must read.
type modelReplay struct {
	env   *bench.Environment
	name  string
	users []*modelUser

	mutex           sync.Mutex // guards the fields below.
	owners, history []byte
	blockVersions   []int // the number of the last synchronization that has changed each block
	logLines        []string
}

// modelUser is one SMB connection with the log open.
type modelUser struct {
	*modelReplay
	index  int
	client workload.Client
	// serverMutex stands in for exclusive opens and byte-range locks, which the SMB library lacks. The users of one server share it.
	serverMutex   *sync.Mutex
	log           workload.ClientFile
	loadedVersion int
	lineCount     int
}

func newModelReplay(e *bench.Environment, name string, modelBytes int64, shares []*workload.SMBServer, isOneServer bool) *modelReplay {
	r := &modelReplay{env: e, name: name, blockVersions: make([]int, modelBytes/modelBlockBytes)}
	serverMutex := &sync.Mutex{}
	for _, share := range shares {
		if !isOneServer {
			serverMutex = &sync.Mutex{}
		}
		for userIndex := range usersPerOffice {
			r.users = append(r.users, &modelUser{modelReplay: r, index: len(r.users), client: share.GetClient(userIndex), serverMutex: serverMutex})
		}
	}
	return r
}

func (r *modelReplay) generateBlock(index, version int) []byte {
	return workload.GenerateFileBytes(r.env.Seed+uint64(version), index, modelBlockBytes)
}

func (r *modelReplay) createFiles() error {
	client := r.users[0].client
	var blocks [][]byte
	for index := range r.blockVersions {
		blocks = append(blocks, r.generateBlock(index, 0))
	}
	err := errors.Join(client.MakeDirectories(modelDirectory), writePeerFile(client, modelPath, slices.Concat(blocks...)))
	for _, path := range []string{logPath, ownersPath, historyPath} {
		err = errors.Join(err, writePeerFile(client, path, nil))
	}
	for index := range initialMemberCount {
		err = errors.Join(err, writePeerFile(client, fmt.Sprintf("%s/initial%d.rws", modelDirectory, index), blocks[0][:index]))
	}
	return err
}

// joinModel makes one user in each office copy the model, and all open the log.
func (r *modelReplay) joinModel(ctx context.Context) error {
	return bench.RunForEach(ctx, r.users, len(r.users), func(user *modelUser) (err error) {
		if user.index%usersPerOffice == 0 {
			model, err := user.client.OpenFile(modelPath, os.O_RDONLY)
			if err != nil {
				return err
			}
			if err := errors.Join(user.verifyBlocks(model, r.blockVersions, -1), model.Close()); err != nil {
				return err
			}
		}
		user.log, err = user.client.OpenFile(logPath, os.O_RDWR)
		return err
	})
}

// runOperation times operation unless row is empty, and then writes a line to the log.
func (u *modelUser) runOperation(row string, operation func() error) error {
	startTime := time.Now()
	u.serverMutex.Lock()
	defer u.serverMutex.Unlock()
	if err := operation(); err != nil {
		return fmt.Errorf("%s, user %d: %w", u.name, u.index, err)
	}
	if row != "" {
		u.env.AddSamples(row+": "+u.name, time.Since(startTime))
	}
	end, err := u.log.(io.Seeker).Seek(0, io.SeekEnd)
	line := u.generateLine()
	if err == nil {
		_, err = u.log.WriteAt(line, end)
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.logLines = append(u.logLines, string(line))
	return err
}

func (u *modelUser) generateLine() []byte {
	u.lineCount++
	return fmt.Appendf(nil, "user%d-%d\n", u.index, u.lineCount)
}

// appendVerified opens path with further flags, and appends line if the file has the expected contents.
func appendVerified(client workload.Client, path string, flags int, expected, line []byte) error {
	file, err := client.OpenFile(path, os.O_RDWR|flags)
	if err != nil {
		return err
	}
	return errors.Join(appendToFile(file, expected, line), file.Close())
}

func appendToFile(file workload.ClientFile, expected, line []byte) error {
	actual := make([]byte, len(expected)+1)
	byteCount, err := file.Read(actual)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	} else if !bytes.Equal(actual[:byteCount], expected) {
		return fmt.Errorf("%w: %d bytes, expected %d", workload.ErrMismatch, byteCount, len(expected))
	}
	_, err = file.WriteAt(line, int64(byteCount))
	return err
}

// appendLine requires that no other user has path open. contents is its expected state.
func (u *modelUser) appendLine(path string, contents *[]byte) error {
	file, err := u.client.OpenFile(path, os.O_RDWR)
	if err != nil {
		return err
	}
	u.mutex.Lock()
	expected, line := *contents, u.generateLine()
	*contents = slices.Concat(expected, line)
	u.mutex.Unlock()
	return errors.Join(appendToFile(file, expected, line), file.Close())
}

func (u *modelUser) borrow() error { return u.appendLine(ownersPath, &u.owners) }

// verifyBlocks reads those that have changed after loadedVersion.
func (u *modelUser) verifyBlocks(model workload.ClientFile, versions []int, loadedVersion int) error {
	return bench.RunForIndexes(context.Background(), len(versions), modelRequestCount, func(index int) error {
		if versions[index] <= loadedVersion {
			return nil
		}
		actual := make([]byte, modelBlockBytes)
		if _, err := model.ReadAt(actual, int64(index)*modelBlockBytes); err != nil {
			return err
		} else if !bytes.Equal(actual, u.generateBlock(index, versions[index])) {
			return fmt.Errorf("%w: block %d, expected version %d", workload.ErrMismatch, index, versions[index])
		}
		return nil
	})
}

// synchronize must not run beside another. It loads the other users' changes, and then writes its own and two small files.
func (u *modelUser) synchronize() error {
	model, err := u.client.OpenFile(modelPath, os.O_RDWR)
	if err != nil {
		return err
	}
	if err := u.verifyBlocks(model, u.blockVersions, u.loadedVersion); err != nil {
		return errors.Join(err, model.Close())
	}
	u.loadedVersion = slices.Max(u.blockVersions) + 1
	changed := rand.New(rand.NewPCG(u.env.Seed, uint64(u.loadedVersion))).Perm(len(u.blockVersions))[:len(u.blockVersions)/20]
	slices.Sort(changed)
	err = bench.RunForEach(context.Background(), changed, modelRequestCount, func(index int) error {
		u.blockVersions[index] = u.loadedVersion
		_, err := model.WriteAt(u.generateBlock(index, u.loadedVersion), int64(index)*modelBlockBytes)
		return err
	})
	return errors.Join(err, model.Sync(), writePeerFile(u.client, fmt.Sprintf("%s/%d.rws", modelDirectory, u.loadedVersion), u.generateLine()),
		u.appendLine(historyPath, &u.history), model.Close())
}

// verifyLog expects each line once, in any order.
func (r *modelReplay) verifyLog() error {
	file, err := r.users[0].client.OpenFile(logPath, os.O_RDONLY)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(file)
	if actual := slices.Sorted(strings.Lines(string(text))); err == nil && !slices.Equal(actual, slices.Sorted(slices.Values(r.logLines))) {
		err = fmt.Errorf("%w: the log on %s has %d lines, expected %d", workload.ErrMismatch, r.name, len(actual), len(r.logLines))
	}
	return errors.Join(err, file.Close())
}
