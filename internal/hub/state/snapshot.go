package state

import (
	"math"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

// HeadPeriod is the time during which FindHeadAt returns a version.
type HeadPeriod struct {
	Version            *api.VersionRef
	StartTime, EndTime int64 // EndTime is excluded
	// HasContents is false for a directory or a deletion.
	HasContents bool
}

// ListHeadPeriods returns the periods of those of versions that have been heads. They are sorted as FindExpiredVersions returns them.
func (v RetentionView) ListHeadPeriods(versions []*api.VersionRef) (periods []HeadPeriod) {
	for len(versions) > 0 {
		key, endTime := namespace.DecodeKey(versions[0].Key), int64(math.MaxInt64)
		refs := map[uint64]*api.VersionRef{}
		for ; len(versions) > 0 && namespace.DecodeKey(versions[0].Key) == key; versions = versions[1:] {
			refs[versions[0].VersionNumber] = versions[0]
		}
		v.History().ScanWithExpired(key, 0, func(version *api.Entry, wasHead bool) bool {
			if wasHead {
				if ref := refs[version.VersionNumber]; ref != nil {
					periods = append(periods, HeadPeriod{ref, version.CommitTime, endTime, version.Inode != nil && !namespace.IsDirectory(version.Inode)})
				}
				endTime = min(endTime, version.CommitTime)
			}
			delete(refs, version.VersionNumber)
			return len(refs) > 0
		})
	}
	return periods
}
