package filer

import (
	"cmp"
	"fmt"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// StatFile implements admin.StatFile.
func (c *Client) StatFile(request admin.PathRequest) (admin.FileStatus, error) {
	target, err := c.view.LocateExisting(request.Path)
	if err != nil {
		return admin.FileStatus{}, err
	}
	status, err := c.describeFile(target)
	if err != nil || target.IsDirectory() {
		return status, err
	}
	locks := c.view.ListFileLocks(target)
	status.HubError = locks.HubError
	if len(locks.Locks) > 0 {
		status.Lock = &locks.Locks[0]
	}
	return status, nil
}

func (c *Client) describeFile(target *share.Location) (admin.FileStatus, error) {
	label, err := c.view.FileSystem.GetLabel(target.Attributes.Node)
	if err != nil {
		return admin.FileStatus{}, target.WrapError(err)
	}
	inode := target.Attributes.Inode
	return admin.FileStatus{
		Path:          target.Path,
		Kind:          share.DescribeKind(inode),
		Size:          target.Attributes.Size,
		Mode:          fmt.Sprintf("%04o", inode.GetMode()),
		UID:           inode.GetUid(),
		GID:           inode.GetGid(),
		ModifyTime:    time.Unix(0, inode.GetModifyTime()),
		Author:        share.ConvertUser(inode.GetAuthor()),
		Version:       label.VersionNumber,
		VersionID:     label.VersionID,
		IsUncommitted: label.IsUncommitted,
		MayBeStale:    label.MayBeStale,
		IsBranch:      label.IsBranch,
	}, nil
}

// historyCursor is the last version of a page, and the number of versions up to it. Later saves raise that number.
type historyCursor struct {
	count         int
	commitTime    int64
	versionNumber uint64
}

const historyCursorFormat = "%d-%d-%d"

// precedes reports whether version belongs to a later page.
func (h historyCursor) precedes(version *api.Entry) bool {
	return h.count == 0 || cmp.Or(cmp.Compare(version.GetCommitTime(), h.commitTime), cmp.Compare(version.GetVersionNumber(), h.versionNumber)) < 0
}

// ListHistory implements admin.ListHistory.
func (c *Client) ListHistory(request admin.HistoryRequest) (admin.HistoryResponse, error) {
	limit, err := share.CheckLimit(request.PageRequest)
	if err != nil {
		return admin.HistoryResponse{}, err
	}
	var after historyCursor
	if _, err := fmt.Sscanf(cmp.Or(request.After, "0-0-0"), historyCursorFormat, &after.count, &after.commitTime, &after.versionNumber); err != nil ||
		after.count < 0 || after.count > history.MaxLength {
		return admin.HistoryResponse{}, fmt.Errorf("after is %q, expected the cursor that the previous page has returned", request.After)
	}
	target, err := c.view.Locate(request.Path)
	if err != nil {
		return admin.HistoryResponse{}, err
	}
	response := admin.HistoryResponse{Path: target.Path, Versions: []admin.Version{}}
	if target.Attributes != nil {
		current, err := c.describeFile(target)
		if err != nil {
			return response, err
		}
		response.Current = &current
	}
	if request.IncludeSetRevision && !target.IsDirectory() {
		if response.SetRevision, err = c.view.ComputeSetRevision(request.Path); err != nil {
			response.SetRevision = share.UnknownRevision // the history is shown anyway
		}
	}
	readLimit := after.count + limit + 1
	if request.Filter != "" {
		readLimit = history.MaxLength
	}
	lineage, err := c.history.ReadLineage(target, readLimit)
	for err == nil && len(lineage) == readLimit && readLimit < history.MaxLength && !after.precedes(lineage[readLimit-limit-1].Entry) {
		readLimit = min(2*readLimit, history.MaxLength)
		lineage, err = c.history.ReadLineage(target, readLimit)
	}
	if err == nil {
		err = c.history.LinkRenamedDirectories(history.ListDirectoryDepartures(lineage))
	}
	switch {
	case err != nil && response.Current == nil:
		return response, err
	case err != nil:
		response.HubError = err.Error()
	case response.Current == nil && len(lineage) == 0:
		return response, target.WrapError(history.ErrNeverExisted)
	}
	history.AdoptSpelling(target, lineage)
	response.Path = target.Path
	filter, isNumberUsed, last := namespace.NewFilter("", request.Filter), map[uint64]bool{}, after
	for index, past := range lineage {
		isAmbiguous := isNumberUsed[past.GetVersionNumber()]
		isNumberUsed[past.GetVersionNumber()] = true
		if !after.precedes(past.Entry) || !filter.Matches(past.Path, past.GetUser().GetName(), past.GetUser().GetOffice()) {
			continue
		}
		if len(response.Versions) == limit {
			response.Next = fmt.Sprintf(historyCursorFormat, last.count, last.commitTime, last.versionNumber)
			break
		}
		version := c.history.ConvertVersion(past.Entry, past.Path)
		version.IsAmbiguous = isAmbiguous
		response.Versions, last = append(response.Versions, version), historyCursor{index + 1, past.GetCommitTime(), past.GetVersionNumber()}
	}
	response.IsTruncated = response.Next != "" || len(lineage) == readLimit
	return response, nil
}
