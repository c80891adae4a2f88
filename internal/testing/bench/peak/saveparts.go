package peak

import (
	"time"

	"leasefs/internal/testing/bench/workload"
)

// The parts of a save's time are the client's calls.
const (
	savePartCreate = iota
	savePartWrite
	savePartSync
	savePartClose
	savePartRename
	savePartRemove
	savePartCount
)

var savePartNames = [savePartCount]string{"create", "write", "fsync", "close", "rename", "remove"}

// saveBreakdown holds the parts of a save. The rest of its time generates the content.
type saveBreakdown [savePartCount]time.Duration

func (b *saveBreakdown) addTimeSince(part int, startTime time.Time) { b[part] += time.Since(startTime) }

// timeCalls makes session add the time of its further calls to the result.
func timeCalls(session *workload.EditSession) *saveBreakdown {
	parts := &saveBreakdown{}
	session.Client, session.File = timedClient{session.Client, parts}, timedFile{session.File, parts}
	return parts
}

type timedClient struct {
	workload.Client
	parts *saveBreakdown
}

func (c timedClient) OpenFile(path string, flags int) (workload.ClientFile, error) {
	defer c.parts.addTimeSince(savePartCreate, time.Now())
	file, err := c.Client.OpenFile(path, flags)
	if err != nil {
		return nil, err
	}
	return timedFile{file, c.parts}, nil
}

func (c timedClient) Rename(oldPath, newPath string) error {
	defer c.parts.addTimeSince(savePartRename, time.Now())
	return c.Client.Rename(oldPath, newPath)
}

func (c timedClient) Remove(path string) error {
	defer c.parts.addTimeSince(savePartRemove, time.Now())
	return c.Client.Remove(path)
}

type timedFile struct {
	workload.ClientFile
	parts *saveBreakdown
}

func (f timedFile) WriteAt(data []byte, offset int64) (int, error) {
	defer f.parts.addTimeSince(savePartWrite, time.Now())
	return f.ClientFile.WriteAt(data, offset)
}

func (f timedFile) Sync() error {
	defer f.parts.addTimeSince(savePartSync, time.Now())
	return f.ClientFile.Sync()
}

func (f timedFile) Close() error {
	defer f.parts.addTimeSince(savePartClose, time.Now())
	return f.ClientFile.Close()
}
