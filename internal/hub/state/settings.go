package state

import (
	"cmp"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
)

// SettingsShard holds the firm's settings.
const SettingsShard = 0

// GetSettings returns revision 0 until somebody has stored any.
func (v View) GetSettings() *api.FirmSettings {
	return cmp.Or(getRecord[api.FirmSettings](v, keySettings), &api.FirmSettings{})
}

// storeSettings has no effect unless the stored settings have the revision of settings. The caller reads the outcome.
func (a *applier) storeSettings(settings *api.FirmSettings) {
	if settings.Revision == a.GetSettings().Revision {
		stored := proto.CloneOf(settings)
		stored.Revision = max(a.command.Time, settings.Revision+1)
		for _, snapshot := range stored.Snapshots {
			// Previous Versions shows whole seconds.
			snapshot.Time = cmp.Or(snapshot.Time, time.Unix(0, a.command.Time).Truncate(time.Second).Add(time.Second).UnixNano()-1)
		}
		a.putRecord(keySettings, stored)
	}
}
