package revert

import (
	"slices"
	"time"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/core/namespace"
)

// The filer delays the commit of a file set, so a save from before the period can have a commit time within it.
// The revert leaves such a save in place if it is whole.

const (
	// maxSetCommitDelay bounds the time from a save to its commit that counts as that delay.
	maxSetCommitDelay = 30 * time.Second
	// maxVersionsPerCommit bounds the versions of a member that are read.
	maxVersionsPerCommit = 64
)

// excludeEarlySaves takes the saves from before the period out of p.rows, and puts their rows in p.earlyRows.
func (p *revertPlan) excludeEarlySaves(reader *history.Reader) error {
	rules, rowsBySet := p.view.Companions.GetSetRules(), map[namespace.Key][]*api.Activity{}
	var setKeys []namespace.Key
	for _, row := range slices.Backward(p.rows) {
		if row.CommitTime >= p.startTime+int64(maxSetCommitDelay) {
			break
		}
		if key := findSetKey(rules, row.Path); row.DirectoryId == "" && (rules.HasMultiFileSuffix(row.Key.Name) || namespace.IsDocumentDirectory(key.Name)) {
			if rowsBySet[key] = append(rowsBySet[key], row); len(rowsBySet[key]) == 1 {
				setKeys = append(setKeys, key)
			}
		}
	}
	isExcluded := map[*api.Activity]bool{}
	for _, key := range setKeys {
		// Only the first commit of a set can have waited since before the period.
		rows := rowsBySet[key]
		firstTime := rows[0].CommitTime
		rows = slices.DeleteFunc(rows, func(row *api.Activity) bool { return row.CommitTime != firstTime })
		switch {
		case slices.ContainsFunc(rows, isRenamedOrDelayed):
		case !slices.ContainsFunc(rows, func(row *api.Activity) bool { return row.Action != api.Activity_DELETE }): // the revert may remove what has replaced the set
		case !slices.ContainsFunc(rows, func(row *api.Activity) bool { return row.SaveTime >= p.startTime }):
			for _, row := range rows {
				isExcluded[row], p.earlyRows = true, append(p.earlyRows, row)
			}
		default:
			if err := p.splitRepeatedSaves(reader, rows); err != nil {
				return err
			}
		}
	}
	p.rows = slices.DeleteFunc(p.rows, func(row *api.Activity) bool { return isExcluded[row] })
	return nil
}

// isRenamedOrDelayed reports whether row is half of a rename, or has waited for more than the rest of its set, as in an outage.
func isRenamedOrDelayed(row *api.Activity) bool {
	return row.Action == api.Activity_RENAME || row.Action == api.Activity_ARRIVAL || time.Duration(row.CommitTime-row.SaveTime) > maxSetCommitDelay
}

// splitRepeatedSaves makes rows, which are one commit of a set, begin after its saves from before the period. It does so only if each member
// has a later save and equally many earlier ones. Otherwise the period may begin within a save.
func (p *revertPlan) splitRepeatedSaves(reader *history.Reader, rows []*api.Activity) error {
	if slices.ContainsFunc(rows, func(row *api.Activity) bool {
		return row.SaveTime < p.startTime || row.VersionNumber <= row.PreviousVersionNumber+1 || row.VersionNumber > row.PreviousVersionNumber+maxVersionsPerCommit
	}) {
		return nil
	}
	var earlyVersions [][]*api.Entry
	for _, row := range rows {
		versionCount := uint32(row.VersionNumber - row.PreviousVersionNumber - 1)
		page, err := reader.ReadHistory(&api.HistoryRequest{Key: row.Key, BeforeVersionNumber: row.VersionNumber, Limit: versionCount})
		if err != nil || len(page.GetVersions()) < int(versionCount) {
			return err
		}
		early := slices.DeleteFunc(page.GetVersions(), func(version *api.Entry) bool {
			return version.GetVersionNumber() <= row.PreviousVersionNumber || version.GetSaveTime() >= p.startTime || version.GetRecovered()
		})
		if earlyVersions = append(earlyVersions, early); len(early) == 0 || len(early) != len(earlyVersions[0]) || early[0].GetInode().GetContent().GetSize() == 0 {
			return nil
		}
	}
	for index, row := range rows {
		last := earlyVersions[index][0]
		row.Previous, row.PreviousVersionNumber, p.earlyRows = last, last.GetVersionNumber(), append(p.earlyRows, &api.Activity{Path: row.Path, SaveTime: last.GetSaveTime()})
	}
	return nil
}
