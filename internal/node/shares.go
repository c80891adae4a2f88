package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
	"leasefs/internal/admin/firm"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/sharerules"
)

// applyShares puts the firm's shares in force in the file system and in Samba.
func (e *edge) applyShares() { e.firm.ApplyShares(e.setShares) }

func (e *edge) setShares(shares []*api.Share) {
	if fileSystem := e.mounted.Load(); fileSystem != nil {
		fileSystem.SetShares(shares)
	}
	if e.samba == nil {
		return
	}
	if err := e.samba.SetShares(slices.DeleteFunc(slices.Clone(shares), func(share *api.Share) bool {
		return !sharerules.AdmitsOffice(share, e.config.Office) || e.checkSharePath(share) != nil
	}), e.firm.Patterns().GetSetRules().ListLogSuffixes()); err != nil {
		e.logger.Warn("Samba has not taken the changed shares yet", "error", err)
	}
}

// checkSharePath fails if the path of a share that admits this office is known not to lead to its directory. Samba would follow a symlink there.
func (e *edge) checkSharePath(share *api.Share) error {
	fileSystem, parent := e.mounted.Load(), filesystem.RootNode
	if fileSystem == nil || !sharerules.AdmitsOffice(share, e.config.Office) {
		return nil
	}
	names := strings.Split(share.Path, "/")
	for index, directoryID := range share.DirectoryIds[:min(len(names), len(share.DirectoryIds))] {
		found, err := fileSystem.Lookup(filesystem.Caller{}, parent, names[index])
		if err == nil {
			defer fileSystem.Forget(found.Node, 1)
		}
		switch {
		case errors.Is(err, filesystem.ErrNotFound) || err == nil && found.Inode.GetFileId() != directoryID:
			return fmt.Errorf("%q is no longer the share's directory; add the share again with --replace", "/"+share.Path)
		case errors.Is(err, filesystem.ErrPermission):
			return err
		case err != nil:
			return nil //nolint:nilerr // an outage leaves the share in force
		}
		parent = found.Node
	}
	return nil
}

func (e *edge) listShares() admin.SharesResponse { return e.firm.ListShares(e.checkSharePath) }

func (e *edge) addShare(client *filer.Client, request admin.ShareRequest) (change admin.ShareChange, err error) {
	var known firm.ShareContext
	if known.Path, known.DirectoryIDs, err = client.LocateCommittedPath(request.Path); err != nil {
		return change, err
	}
	if len(request.Offices) > 0 {
		reports, err := e.listReports(context.Background())
		if err != nil {
			return change, err
		}
		known.KnownOffices = reports.Offices
	}
	if e.config.SMB != nil {
		known.RootShareName = e.config.SMB.Share
	}
	defer e.applyShares()
	return e.firm.AddShare(request, known)
}

func (e *edge) removeShare(client *filer.Client, request admin.ShareRequest) (admin.ShareChange, error) {
	if err := client.Caller().RequireAdministrator(); err != nil {
		return admin.ShareChange{}, err
	}
	defer e.applyShares()
	return e.firm.RemoveShare(request)
}
