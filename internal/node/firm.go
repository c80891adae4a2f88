package node

import (
	"context"
	"os/user"
	"path/filepath"
	"strconv"
	"strings"

	"leasefs/internal/admin"
	"leasefs/internal/admin/firm"
	"leasefs/internal/hub"
)

const settingsFileName = "firm-settings"

// startFirmSettings runs on both filers, so that the settings also hold after a failover during an outage.
func (e *edge) startFirmSettings() (err error) {
	e.firm, err = firm.Open(firm.Config{Hub: e.hub, Path: filepath.Join(e.config.DataDirectory, settingsFileName), FindUID: e.findUID, FindUserName: e.findUserName})
	if err != nil {
		return err
	}
	e.runPeriodically(0, firm.RefreshInterval, func() { _ = e.firm.Refresh() }) // the status shows an outage or a full disk
	admin.ListUsers.Handle(e.admin, func(_ context.Context, caller admin.Caller, _ admin.Empty) (response admin.UsersResponse, err error) {
		if err = caller.RequireAdministrator(); err == nil {
			response = e.firm.ListUsers()
		}
		return response, err
	})
	admin.BlockUser.Handle(e.admin, func(_ context.Context, caller admin.Caller, request admin.BlockRequest) (response admin.BlockedUser, err error) {
		if err = caller.RequireAdministrator(); err == nil {
			response, err = e.firm.BlockUser(request)
		}
		e.logger.Info("administrative action", "method", admin.BlockUser.Name(), "uid", caller.UID, "request", request, "error", err)
		return response, err
	})
	return nil
}

func (e *edge) findUID(name string) (uid uint32, isKnown bool) {
	if e.config.SMB != nil {
		for _, account := range e.config.SMB.Users {
			if strings.EqualFold(account.Name, name) {
				return account.UID, true
			}
		}
	}
	account, err := user.Lookup(name)
	if err != nil {
		return 0, false
	}
	number, err := strconv.ParseUint(account.Uid, 10, 32)
	return uint32(number), err == nil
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
