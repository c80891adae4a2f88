package node

import (
	"context"
	"fmt"

	"leasefs/api"
	"leasefs/internal/admin/firm"
	"leasefs/internal/core/channel"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
)

// settingsKey holds the primary's api.FirmSettings, for a standby that cannot reach the hub before it takes over.
const settingsKey = replica.PrefixUser + "firm-settings"

// loadSettings precedes the service of primaryTerm. It returns filesystem.ErrUnavailable if neither filer has served yet and the hub does not answer.
func (e *edge) loadSettings(primaryTerm replica.PrimaryTerm) error {
	if stored := replica.Load[api.FirmSettings](primaryTerm, settingsKey); stored != nil {
		if err := e.firm.AdoptIfNewer(stored); err != nil {
			e.logger.Warn("cannot store the partner's settings, which are in force", "error", err)
		}
	}
	hasServed := false
	primaryTerm.Scan(replica.PrefixUser, replica.PrefixUser+"\xff", func(replica.Record) bool {
		hasServed = true
		return false
	})
	if hasServed {
		return nil
	}
	if err := e.firm.Refresh(); err != nil {
		return fmt.Errorf("first contact with the hub: %w: %w", filesystem.ErrUnavailable, err)
	}
	return nil
}

// replicateSettings returns when ctx ends.
func (e *edge) replicateSettings(ctx context.Context, primaryTerm replica.PrimaryTerm) {
	revision := replica.Load[api.FirmSettings](primaryTerm, settingsKey).GetRevision()
	for err := ctx.Err(); err == nil; err = channel.Sleep(ctx, firm.RefreshInterval/4) {
		if settings := e.firm.Settings(); settings.Revision != revision {
			primaryTerm.Apply(replica.NewRecord(settingsKey, settings))
			revision = settings.Revision
		}
	}
}
