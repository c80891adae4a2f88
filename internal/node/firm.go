package node

import (
	"context"
	"path/filepath"

	"leasefs/internal/admin"
	"leasefs/internal/admin/filer"
	"leasefs/internal/admin/firm"
	"leasefs/internal/hub"
)

const settingsFileName = "firm-settings"

// startFirmSettings runs on both filers, so that the settings also hold after a failover during an outage.
func (e *edge) startFirmSettings() (err error) {
	var domain firm.Domain
	if e.samba != nil && e.config.SMB.Domain != nil {
		domain = e.samba
	}
	e.firm, err = firm.Open(firm.Config{
		Hub: e.hub, Path: filepath.Join(e.config.DataDirectory, settingsFileName), FindUIDs: e.findUIDs, FindUserName: e.findUserName,
		LocalProfiles: e.config.Profiles, Companions: e.config.Companions, Domain: domain, Logger: e.logger,
	})
	if err != nil {
		return err
	}
	e.runPeriodically(0, firm.RefreshInterval, func() { _ = e.firm.Refresh() }) // the status shows an outage or a full disk
	e.runPeriodically(0, firm.RefreshInterval, e.refreshQuotas)
	e.applyShares()
	e.runPeriodically(firm.RefreshInterval, firm.RefreshInterval, e.applyShares)
	serveSettingsQuery(e.process, admin.ListAccounts, e.firm.ListAccounts)
	serveSettingsChange(e.process, admin.AddAccount, e.firm.AddAccount)
	serveSettingsChange(e.process, admin.RemoveAccount, e.firm.RemoveAccount)
	serveSettingsQuery(e.process, admin.ListShares, e.listShares)
	serveSettingsQuery(e.process, admin.ListQuotas, e.firm.ListQuotas)
	serveSettingsQuery(e.process, admin.ListUsers, e.firm.ListUsers)
	serveSettingsQuery(e.process, admin.ListProfiles, e.firm.ListProfiles)
	admin.ListSnapshots.Handle(e.admin, func(_ context.Context, caller admin.Caller, request admin.SnapshotsRequest) (response admin.SnapshotsResponse, err error) {
		if err = caller.RequireAdministrator(); err == nil {
			response = e.firm.ListSnapshots(request)
		}
		return response, err
	})
	serveSettingsChange(e.process, admin.DeleteSnapshot, e.firm.DeleteSnapshot)
	serveSettingsChange(e.process, admin.BlockUser, e.firm.BlockUser)
	serveSettingsChange(e.process, admin.AddProfile, e.firm.AddProfile)
	serveSettingsChange(e.process, admin.RemoveProfile, e.firm.RemoveProfile)
	return nil
}

func serveSettingsQuery[Response any](p *process, method admin.Method[admin.Empty, Response], list func() Response) {
	method.Handle(p.admin, func(_ context.Context, caller admin.Caller, _ admin.Empty) (response Response, err error) {
		if err = caller.RequireAdministrator(); err == nil {
			response = list()
		}
		return response, err
	})
}

func serveSettingsChange[Request, Response any](p *process, method admin.Method[Request, Response], change func(Request) (Response, error)) {
	method.Handle(p.admin, func(_ context.Context, caller admin.Caller, request Request) (response Response, err error) {
		logEnd := admin.LogAction(p.logger, method, request, "uid", caller.UID)
		if err = caller.RequireAdministrator(); err == nil {
			response, err = change(request)
		}
		logEnd(err)
		return response, err
	})
}

func (e *edge) createSnapshot(client *filer.Client, request admin.SnapshotRequest) (admin.SnapshotChange, error) {
	var setAsidePaths []string
	change, err := e.firm.CreateSnapshot(request, func(sharePath string) (spelledPath, directoryID string, err error) {
		spelledPath, directoryID, setAsidePaths, err = client.PrepareSnapshot(sharePath)
		return spelledPath, directoryID, err
	})
	change.SetAsidePaths = setAsidePaths
	return change, err
}

func (e *edge) refreshQuotas() {
	if fileSystem := e.mounted.Load(); fileSystem != nil {
		fileSystem.SetQuotas(e.firm.Settings())
		_ = fileSystem.RefreshQuotas() // the status shows an outage
	}
}

func (e *edge) setQuota(client *filer.Client, request admin.QuotaRequest) (admin.QuotaChange, error) {
	defer e.refreshQuotas()
	return e.firm.SetQuota(request, client.LocateCommittedDirectory)
}

func (e *edge) removeQuota(client *filer.Client, request admin.QuotaRequest) (admin.QuotaChange, error) {
	if err := client.Caller().RequireAdministrator(); err != nil {
		return admin.QuotaChange{}, err
	}
	defer e.refreshQuotas()
	return e.firm.RemoveQuota(request)
}

func (p *process) startBurstDetection(hubNode *hub.Node) {
	p.runPeriodically(hub.BurstCheckInterval, hub.BurstCheckInterval, func() {
		for _, burst := range hubNode.DetectBursts() {
			p.logger.Warn("a user rewrites or renames files at an unusual rate",
				"user", burst.User.GetName(), "uid", burst.User.GetUid(), "office", burst.User.GetOffice(), "files_per_minute", burst.FilesPerMinute)
		}
	})
	p.metrics.ExportBursts(hubNode.ListBursts)
}
