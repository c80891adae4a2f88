package filer

import (
	"errors"
	"math"
	"path"
	"slices"

	"golang.org/x/sync/errgroup"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/savehint"
)

// directoryDeparture is the deletion of a name, whose previous version was the directory with directoryID.
type directoryDeparture struct {
	deletion    *api.Entry
	directoryID string
}

// linkRenamedDirectories sets RenamedTo in each deletion whose directory has had another name since. The hub sets it only for files.
func (c *Client) linkRenamedDirectories(departures []directoryDeparture) error {
	var reads errgroup.Group
	reads.SetLimit(maxConcurrentReads)
	for _, departure := range departures {
		if departure.deletion.GetRenamedTo() != nil || departure.directoryID == "" {
			continue
		}
		reads.Go(func() error {
			response, err := c.inspectTree(&api.InspectRequest{Body: &api.InspectRequest_LocateDirectoryId{LocateDirectoryId: departure.directoryID}})
			if control.GetCode(err) == api.HubError_NOT_FOUND {
				return nil
			}
			parentID := namespace.RootID
			for _, ancestor := range response.GetAncestors() {
				if ancestor.GetDirectoryId() == departure.directoryID && namespace.NewKey(parentID, ancestor.GetSpelling()) != namespace.DecodeKey(departure.deletion.GetKey()) {
					departure.deletion.RenamedTo = &api.Key{DirectoryId: parentID, Name: ancestor.GetSpelling()}
				}
				parentID = ancestor.GetDirectoryId()
			}
			return err
		})
	}
	return reads.Wait()
}

// listDirectoryDepartures takes a lineage, newest first.
func listDirectoryDepartures(lineage []pastVersion) (departures []directoryDeparture) {
	previous := map[namespace.Key]*api.Inode{}
	for _, past := range slices.Backward(lineage) {
		key := namespace.DecodeKey(past.GetKey())
		if past.GetInode() == nil && namespace.IsDirectory(previous[key]) {
			departures = append(departures, directoryDeparture{past.Entry, previous[key].GetFileId()})
		}
		previous[key] = past.GetInode()
	}
	return departures
}

// followRenamedOriginal makes the original of a lone file's conflict that file under its present name. It keeps the directory ID
// of member.Original, whose difference from the copy's would mean a document directory. A set keeps its names, which its members share.
func (c *Client) followRenamedOriginal(member *api.Conflict) (isFollowed bool, err error) {
	if member.GetOriginalHead().GetRenamedTo() == nil {
		return false, nil
	}
	head, err := c.findRenamedFile(member.GetOriginalHead())
	if member.OriginalHead.RenamedTo = nil; head == nil {
		return false, err
	}
	key := namespace.DecodeKey(head.GetKey())
	directory, err := c.locateDirectory(key.DirectoryID)
	presentPath := path.Join(directory.path, head.GetInode().GetName())
	if errors.Is(err, errPermission) || err == nil && !c.canSee(presentPath) {
		return false, nil // it looks like a deletion
	} else if err != nil {
		return false, err
	}
	if member.GetSetId() != "" || member.GetTreeId() != "" || member.GetCopy().GetDirectoryId() != member.GetOriginal().GetDirectoryId() ||
		savehint.HasBackupSuffix(key.Name) || c.companions.IsTemporary(key.Name) {
		member.OriginalHead.RenamedTo = &api.Key{DirectoryId: key.DirectoryID, Name: head.GetInode().GetName()}
		return false, nil
	}
	member.Original.Name, member.OriginalPath, member.OriginalHead, member.UnmatchedHeads = key.Name, presentPath, head, nil
	for _, name := range namespace.ListJournalNames(key.Name) {
		if journal, err := c.readHeadAtTime(&api.Key{DirectoryId: key.DirectoryID, Name: name}, math.MaxInt64); err != nil {
			return false, err
		} else if journal != nil {
			member.UnmatchedHeads = append(member.UnmatchedHeads, journal)
		}
	}
	return true, nil
}

// findRenamedFile returns the head of the file that left its name with deletion, or nil if it has been deleted since.
func (c *Client) findRenamedFile(deletion *api.Entry) (*api.Entry, error) {
	for range maxRenames {
		if deletion.GetRenamedTo() == nil {
			break
		}
		source, key := namespace.DecodeKey(deletion.GetKey()), namespace.NewKey(deletion.GetRenamedTo().GetDirectoryId(), deletion.GetRenamedTo().GetName())
		versions, err := c.readVersions(key.Encode(), 0, maxHistoryLength)
		arrival := slices.IndexFunc(versions, func(version *api.Entry) bool {
			origin := version.GetInode().GetOrigin()
			return origin != nil && namespace.DecodeKey(origin.GetKey()) == source
		})
		if arrival < 0 {
			return nil, err
		}
		deletion = nil
		for index := arrival - 1; index >= 0 && deletion == nil; index-- {
			// A rename to a backup is a step of a save if the name has a later version.
			next := versions[index].GetRenamedTo()
			if versions[index].GetInode() == nil && (index == 0 || next == nil || !c.companions.IsBackup(namespace.FoldName(next.GetName()), key.Name)) {
				deletion = versions[index]
			}
		}
		if deletion == nil && !namespace.IsDirectory(versions[0].GetInode()) {
			return versions[0], nil
		}
	}
	return nil, nil
}
