package node

import (
	"fmt"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/pair"
	"leasefs/internal/edge/vfs"
)

// officeFileSystem is the file system as operators see it: saves that await salvage are uncommitted too.
type officeFileSystem struct {
	*vfs.FileSystem
	machine *pair.Machine
}

// WaitCommitted implements filesystem.FileSystem.
func (fs officeFileSystem) WaitCommitted(timeout time.Duration) error {
	deadline := time.Now().Add(timeout)
	if err := fs.FileSystem.WaitCommitted(timeout); err != nil {
		return err
	}
	return fs.machine.WaitSalvaged(max(time.Until(deadline), 0).Round(time.Millisecond))
}

// WaitCommittedBeneath implements share.FileSystem. The paths of the saves that await salvage are unknown, so it waits for all.
func (fs officeFileSystem) WaitCommittedBeneath(
	caller filesystem.Caller, directory filesystem.NodeID, name string, timeout time.Duration,
) ([]filesystem.QuarantinedSave, error) {
	deadline := time.Now().Add(timeout)
	quarantined, err := fs.FileSystem.WaitCommittedBeneath(caller, directory, name, timeout)
	if err != nil {
		return quarantined, err
	}
	return quarantined, fs.machine.WaitSalvaged(min(max(time.Until(deadline), 0), share.CommitTimeout).Round(time.Millisecond))
}

// drainOffice commits what it can, and fails unless the partner is known to hold no other save.
func (e *edge) drainOffice(client *filer.Client, request admin.DrainRequest) (admin.DrainResponse, error) {
	response, err := client.Drain(request)
	if err != nil {
		return response, err
	}
	e.sendReport() // an earlier report of a backlog would block the office's closure
	if e.machine.Status().MayLackSaves {
		return response, fmt.Errorf("%s took over without some acknowledged saves, which %s may hold; start that filer, "+
			"with an empty data directory only if its disk is lost, and repeat the command", e.config.Name, e.config.PartnerName)
	}
	return response, e.machine.WaitSalvaged(0) // the partner may have rejoined after the wait for the commits
}
