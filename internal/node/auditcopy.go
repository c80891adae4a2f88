package node

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"leasefs/internal/admin/auditcopy"
	"leasefs/internal/storage/objectstore"
)

const (
	// restoredAuditFileName holds the events from before the node lost its disk.
	restoredAuditFileName = "audit.restored.jsonl"
	// partialSuffix marks that file until it is complete, also across restarts.
	partialSuffix      = ".partial"
	auditUploadTimeout = time.Minute
)

// startAuditCopy returns the writer of the audit log's copy in objects. A node without a log downloads its earlier one.
func (p *process) startAuditCopy(objects objectstore.Store) (io.Writer, error) {
	stored, restoredPath := auditcopy.New(objects, p.config.Name), filepath.Join(p.config.DataDirectory, restoredAuditFileName)
	if existing, _ := fs.Glob(os.DirFS(p.config.DataDirectory), "audit*"); len(existing) == 0 {
		if err := os.WriteFile(restoredPath+partialSuffix, nil, 0o600); err != nil {
			return nil, err
		}
	}
	hasFailed := false
	p.runPeriodically(0, backupInterval, func() {
		downloadErr := p.downloadAudit(stored, restoredPath)
		ctx, cancel := context.WithTimeout(p.ctx, auditUploadTimeout)
		defer cancel()
		err := errors.Join(downloadErr, stored.Upload(ctx))
		if err != nil && !hasFailed && p.ctx.Err() == nil {
			p.logger.Warn("cannot copy the audit log to or from the object store; retrying", "error", err)
		}
		hasFailed = err != nil
	})
	return stored, nil
}

func (p *process) downloadAudit(stored *auditcopy.Copy, path string) error {
	file, err := os.OpenFile(path+partialSuffix, os.O_WRONLY|os.O_TRUNC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	damagedKeys, err := stored.Download(p.ctx, file)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if damagedKeys != nil {
		p.logger.Error("the restored audit log lacks the events of damaged objects", "keys", damagedKeys)
	}
	return os.Rename(file.Name(), path)
}
