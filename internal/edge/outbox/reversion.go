package outbox

import (
	"slices"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/committer"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/vfs/hubcall"
)

// maxSearchedVersions bounds the history in which revealUndoneEdits looks for the version that a client knew.
const maxSearchedVersions = 32

// maxRecentSaves bounds Committer.recentSaves.
const maxRecentSaves = 1024

// rememberSaves follows the commit of mutations. When offices take turns, these are the versions that their clients knew before a reload.
func (c *Committer) rememberSaves(mutations []*api.Mutation) {
	for _, save := range mutations {
		if inode := save.GetInode(); save.GetIsSave() && inode.GetContent() != nil && inode.GetContent().GetSize() <= provenance.MaxComparedFileBytes {
			c.recentSaves.Add(nodes.GetContentID(inode), &api.Entry{Inode: &api.Inode{ContentId: inode.GetContentId(), FileId: inode.GetFileId(), Content: inode.GetContent()}})
		}
	}
}

// revealUndoneEdits may block. It turns the listed copy of a reloaded head into a visible one if the save's bytes
// lack the edit of that head. The mutations of records have their contents.
func (p *Preparer) revealUndoneEdits(
	records []*oplog.Record, mutations []*api.Mutation, recentSaves *simplelru.LRU[string, *api.Entry], pipeline *committer.Pipeline,
) error {
	histories := map[namespace.Key][]*api.Entry{} // a group can have many versions of one name
	for index, save := range mutations {
		replaced, record := save.GetReplaced(), records[index]
		if replaced.GetOlderContentId() == "" || replaced.GetVisible() || save.GetInode() == nil || record.Draft.GetSize() > provenance.MaxComparedFileBytes {
			continue
		}
		isOlder := func(version *api.Entry) bool {
			return nodes.GetContentID(version.GetInode()) == replaced.GetOlderContentId()
		}
		isHead := func(version *api.Entry) bool { return version.GetVersionId() == replaced.GetVersionId() }
		recent, _ := recentSaves.Get(replaced.GetOlderContentId())
		versions := []*api.Entry{recent, p.catalog.Get(record.Key())}
		for _, earlier := range mutations[:index] {
			versions = append(versions, &api.Entry{Inode: earlier.GetInode(), VersionId: earlier.GetVersionId()})
		}
		for _, name := range append([]*api.FormerName{{Key: save.GetKey()}}, save.GetInode().GetFormerNames()...) {
			if slices.ContainsFunc(versions, isOlder) && slices.ContainsFunc(versions, isHead) {
				break
			}
			key := namespace.DecodeKey(name.GetKey())
			if _, isFetched := histories[key]; !isFetched {
				history := &api.HubRequest_History{History: &api.HistoryRequest{Key: name.GetKey(), Limit: maxSearchedVersions}}
				response, err := p.hubCalls.Call(&call.Operation{}, p.hub.GetShard(key.DirectoryID), &api.HubRequest{Body: history}, hubcall.CallTimeout)
				if err != nil && (control.GetCode(err) == api.HubError_UNAVAILABLE || p.monitor.IsClosed()) {
					return err
				}
				histories[key] = response.GetHistory().GetVersions()
			}
			versions = append(versions, histories[key]...)
		}
		olderIndex := slices.IndexFunc(versions, isOlder)
		headIndex := slices.IndexFunc(versions, isHead)
		if olderIndex < 0 || headIndex < 0 {
			continue
		}
		older, head := versions[olderIndex].GetInode().GetContent(), versions[headIndex].GetInode().GetContent()
		if max(older.GetSize(), head.GetSize()) > provenance.MaxComparedFileBytes {
			continue
		}
		err := p.monitor.RunUnlocked(func() (err error) {
			saved := save.GetInode().GetContent()
			if saved.GetDepth() > 0 || slices.ContainsFunc(mutations[:index], func(earlier *api.Mutation) bool {
				return earlier.GetIsSave() && (earlier.GetInode().GetContent() == older || earlier.GetInode().GetContent() == head)
			}) {
				if err := pipeline.Wait(); err != nil { // the comparison reads chunks of this commit
					return err
				}
			}
			replaced.Visible, err = p.compareContents(older, head, saved, record.Draft)
			return err
		})
		if p.monitor.IsClosed() || err != nil && (pipeline.HasFailed() || !p.hub.GetShard(record.Key().DirectoryID).IsConnected()) {
			return err
		} // a version that cannot be read on a working link leaves the copy listed
	}
	return nil
}

// compareContents blocks without the mutex, and returns the result of provenance.DetectUndoneEdit.
func (p *Preparer) compareContents(older, head, saved *api.Content, savedDraft *api.Draft) (undoesEdit bool, err error) {
	var versions []provenance.ComparedVersion
	for _, root := range []*api.Content{older, head, saved} {
		draft := content.NewDraft(root)
		if root == saved {
			draft = savedDraft
		}
		file, chunks := p.config.Content.Open(draft), root.GetChunks()
		defer file.Close()
		if lister, isLister := p.config.Content.(content.ChunkLister); isLister && root.GetDepth() > 0 {
			if chunks, err = lister.ListChunks(root); err != nil {
				return false, err
			}
		}
		versions = append(versions, provenance.ComparedVersion{Reader: file, Size: root.GetSize(), Chunks: chunks})
	}
	return provenance.DetectUndoneEdit(versions[0], versions[1], versions[2])
}
