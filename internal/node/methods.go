package node

import (
	"context"
	"fmt"
	"io"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
	"leasefs/internal/core/filesystem"
)

func (e *edge) serveFileMethods() {
	handleMounted(e, admin.ListLocks, (*filer.Client).ListLocks)
	handleMounted(e, admin.StatFile, (*filer.Client).StatFile)
	handleMounted(e, admin.ListHistory, (*filer.Client).ListHistory)
	handleMounted(e, admin.BrowseDirectory, (*filer.Client).BrowseDirectory)
	handleMounted(e, admin.ListConflicts, (*filer.Client).ShowConflicts)
	handleMounted(e, admin.ListActivity, (*filer.Client).ListActivity)
	handleMounted(e, admin.ReadUsage, (*filer.Client).ReadUsage)
	handleChange(e, admin.CreateSnapshot, e.createSnapshot)
	handleChange(e, admin.SetQuota, e.setQuota)
	handleChange(e, admin.RemoveQuota, e.removeQuota)
	handleChange(e, admin.AddShare, e.addShare)
	handleChange(e, admin.RemoveShare, e.removeShare)
	handleChange(e, admin.Revert, (*filer.Client).Revert)
	admin.HandleDownloads(e.admin, e.downloadFile)
	handleChange(e, admin.ResolveConflict, (*filer.Client).ResolveConflict)
	handleChange(e, admin.Restore, (*filer.Client).Restore)
	handleChange(e, admin.EndSession, e.endSession)
	handleChange(e, admin.Drain, e.drainOffice)
	handleChange(e, admin.PinDirectory, (*filer.Client).PinDirectory)
	handleChange(e, admin.UnpinDirectory, (*filer.Client).UnpinDirectory)
	handleMounted(e, admin.ListPins, (*filer.Client).ListPins)
	handleMounted(e, admin.WaitCommitted, (*filer.Client).WaitCommitted)
	handleMounted(e, admin.WaitCurrent, (*filer.Client).WaitCurrent)
}

func (e *edge) downloadFile(ctx context.Context, caller admin.Caller, request admin.DownloadRequest, send func(string, *io.SectionReader)) error {
	client, err := e.openClient(ctx, caller)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.DownloadFile(request, send)
}

// handleChange serves a method that changes something, and logs who called it.
func handleChange[Request, Response any](e *edge, method admin.Method[Request, Response], handle func(*filer.Client, Request) (Response, error)) {
	handleMounted(e, method, func(client *filer.Client, request Request) (response Response, err error) {
		if e.firm.IsBlocked(client.Caller().UID) {
			return response, fmt.Errorf("permission denied: an administrator has blocked uid %d", client.Caller().UID)
		}
		logEnd := admin.LogAction(e.logger, method, request, "uid", client.Caller().UID)
		response, err = handle(client, request)
		logEnd(err)
		time.Sleep(2 * filesystem.CacheLifetime) // the change bypassed the kernel, whose cache must lapse
		return response, err
	})
}

// handleMounted serves a method that needs the file system.
func handleMounted[Request, Response any](e *edge, method admin.Method[Request, Response], handle func(*filer.Client, Request) (Response, error)) {
	method.Handle(e.admin, func(ctx context.Context, caller admin.Caller, request Request) (response Response, err error) {
		client, err := e.openClient(ctx, caller)
		if err != nil {
			return response, err
		}
		defer client.Close()
		return handle(client, request)
	})
}

func (e *edge) openClient(ctx context.Context, caller admin.Caller) (*filer.Client, error) {
	if !caller.IsAdministrator() && !e.config.AdmitsUnixAccount(caller.UID) {
		return nil, fmt.Errorf("permission denied: uid %d is not in smb.users, and smb.admit_unix_accounts is false", caller.UID)
	}
	fileSystem := e.mounted.Load()
	if fileSystem == nil {
		return nil, fmt.Errorf("%s %w %s: its role is %s; try its partner %s",
			e.config.Name, admin.ErrNotServing, e.config.Office, e.machine.Status().Role, e.config.PartnerName)
	}
	return e.services.files.NewClient(ctx, officeFileSystem{fileSystem, e.machine}, caller), nil
}
