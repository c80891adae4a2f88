package workload

import (
	"path/filepath"
	"time"
)

// Office is one office of a cluster, and its link.
type Office struct {
	Name          string
	Mount         string
	SMB           *SMBServer // nil if the clients use the mount
	Rtt           time.Duration
	BitsPerSecond int64 // 0 while the link is bypassed
	// RemoteFilerCount of the two filers run on other machines. IsRemote is set if the primary is one of them.
	RemoteFilerCount int
	IsRemote         bool
}

// HasLocalFiler reports whether one of the office's filers runs on this machine.
func (o *Office) HasLocalFiler() bool { return o.RemoteFilerCount < 2 }

// GetPath returns the path of a file in the office's mount.
func (o *Office) GetPath(relativePath string) string { return filepath.Join(o.Mount, relativePath) }

// ComputeLinkTime returns the time that byteCount needs at the link's rate.
func (o *Office) ComputeLinkTime(byteCount int64) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(o.BitsPerSecond) * float64(time.Second))
}
