package filer

import (
	"cmp"
	"fmt"
	"path"
	"time"

	"leasefs/api"
	"leasefs/internal/admin"
	"leasefs/internal/core/namespace"
)

// StatFile implements admin.StatFile.
func (c *Client) StatFile(request admin.PathRequest) (admin.FileStatus, error) {
	target, err := c.locateExisting(request.Path)
	if err != nil {
		return admin.FileStatus{}, err
	}
	status, err := c.describeFile(target)
	if err != nil || target.isDirectory() {
		return status, err
	}
	locks := c.listFileLocks(target)
	status.HubError = locks.HubError
	if len(locks.Locks) > 0 {
		status.Lock = &locks.Locks[0]
	}
	return status, nil
}

func (c *Client) describeFile(target *location) (admin.FileStatus, error) {
	label, err := c.fileSystem.GetLabel(target.attributes.Node)
	if err != nil {
		return admin.FileStatus{}, target.wrapError(err)
	}
	inode := target.attributes.Inode
	return admin.FileStatus{
		Path:          target.path,
		Kind:          describeKind(inode),
		Size:          target.attributes.Size,
		Mode:          fmt.Sprintf("%04o", inode.GetMode()),
		UID:           inode.GetUid(),
		GID:           inode.GetGid(),
		ModifyTime:    time.Unix(0, inode.GetModifyTime()),
		Author:        convertUser(inode.GetAuthor()),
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
	limit, err := checkLimit(request.PageRequest)
	if err != nil {
		return admin.HistoryResponse{}, err
	}
	var after historyCursor
	if _, err := fmt.Sscanf(cmp.Or(request.After, "0-0-0"), historyCursorFormat, &after.count, &after.commitTime, &after.versionNumber); err != nil ||
		after.count < 0 || after.count > maxHistoryLength {
		return admin.HistoryResponse{}, fmt.Errorf("after is %q, expected the cursor that the previous page has returned", request.After)
	}
	target, err := c.locate(request.Path)
	if err != nil {
		return admin.HistoryResponse{}, err
	}
	response := admin.HistoryResponse{Path: target.path, Versions: []admin.Version{}}
	if target.attributes != nil {
		current, err := c.describeFile(target)
		if err != nil {
			return response, err
		}
		response.Current = &current
	}
	if request.IncludeSetRevision && !target.isDirectory() {
		if response.SetRevision, err = c.computeSetRevision(request.Path); err != nil {
			response.SetRevision = unknownRevision // the history is shown anyway
		}
	}
	readLimit := after.count + limit + 1
	if request.Filter != "" {
		readLimit = maxHistoryLength
	}
	lineage, err := c.readLineage(target, readLimit)
	for err == nil && len(lineage) == readLimit && readLimit < maxHistoryLength && !after.precedes(lineage[readLimit-limit-1].Entry) {
		readLimit = min(2*readLimit, maxHistoryLength)
		lineage, err = c.readLineage(target, readLimit)
	}
	if err == nil {
		err = c.linkRenamedDirectories(listDirectoryDepartures(lineage))
	}
	switch {
	case err != nil && response.Current == nil:
		return response, err
	case err != nil:
		response.HubError = err.Error()
	case response.Current == nil && len(lineage) == 0:
		return response, target.wrapError(errNeverExisted)
	}
	target.adoptSpelling(lineage)
	response.Path = target.path
	filter, isNumberUsed, last := namespace.NewFilter("", request.Filter), map[uint64]bool{}, after
	for index, past := range lineage {
		isAmbiguous := isNumberUsed[past.GetVersionNumber()]
		isNumberUsed[past.GetVersionNumber()] = true
		if !after.precedes(past.Entry) || !filter.Matches(past.path, past.GetUser().GetName(), past.GetUser().GetOffice()) {
			continue
		}
		if len(response.Versions) == limit {
			response.Next = fmt.Sprintf(historyCursorFormat, last.count, last.commitTime, last.versionNumber)
			break
		}
		version := c.convertVersion(past.Entry, past.path)
		version.IsAmbiguous = isAmbiguous
		response.Versions, last = append(response.Versions, version), historyCursor{index + 1, past.GetCommitTime(), past.GetVersionNumber()}
	}
	response.IsTruncated = response.Next != "" || len(lineage) == readLimit
	return response, nil
}

func (c *Client) convertVersion(entry *api.Entry, sharePath string) admin.Version {
	version := admin.Version{
		Path:       sharePath,
		Version:    entry.GetVersionNumber(),
		VersionID:  entry.GetVersionId(),
		Kind:       describeKind(entry.GetInode()),
		Size:       entry.GetInode().GetContent().GetSize(),
		User:       convertUser(entry.GetUser()),
		SaveTime:   convertTime(entry.GetSaveTime()),
		CommitTime: convertTime(entry.GetCommitTime()),
		Fence:      entry.GetFence(),
	}
	// A move into a directory that the caller cannot search looks like a deletion.
	if destination := entry.GetRenamedTo(); destination != nil {
		if directory, err := c.locateDirectory(destination.GetDirectoryId()); err == nil {
			version.RenamedTo = path.Join(directory.path, destination.GetName())
		}
	}
	return version
}
