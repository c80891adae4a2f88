package revert

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/control"
	"leasefs/internal/core/namespace"
)

const reasonUnrestoredSource = "was renamed from a name that could not be restored"

// documentGraph follows documents through renames, which keep the ID of a file, and saves by rename, which change it.
type documentGraph struct {
	// predecessors has, for the ID of a file, those of the files that it has replaced.
	predecessors map[string][]string
	// owners has the names to which the plan gives a file back, by its ID.
	owners map[string][]*revertedName
	// isDisplaced has the IDs of the files that the user has moved or removed from a name which the plan cannot give back to them.
	isDisplaced map[string]bool
}

// getPreviousID returns the ID of the file that the name had before row, or "". The expired versions of a name share one ID.
func getPreviousID(row *api.Activity) string {
	if hasExpiredPrevious(row) {
		return row.Key.DirectoryId + "/" + row.Key.Name
	}
	return omitDirectory(row.Previous.GetInode()).GetFileId()
}

// listPreviousIDs adds the ID that the successive files of the document share.
func listPreviousIDs(row *api.Activity) []string {
	return slices.DeleteFunc([]string{getPreviousID(row), omitDirectory(row.Previous.GetInode()).GetDocumentId()}, func(id string) bool { return id == "" })
}

// listFileIDs returns the IDs of the files that the name has had, newest first, with "" for each time without one.
func (n *revertedName) listFileIDs() []string {
	ids := []string{n.getPresent().GetFileId()}
	for _, row := range n.rows {
		ids = append(ids, getPreviousID(row))
	}
	return ids
}

// listVersions returns the head, and the version before each row. Some may be nil.
func (n *revertedName) listVersions() []*api.Entry {
	versions := []*api.Entry{n.last.Head}
	for _, row := range n.rows {
		versions = append(versions, row.Previous)
	}
	return versions
}

func (g documentGraph) addPredecessor(id, predecessor string) {
	if id != "" && predecessor != "" && id != predecessor {
		g.predecessors[id] = append(g.predecessors[id], predecessor)
	}
}

// listAncestors returns startIDs and their predecessors, except for those at or behind excludedIDs.
func (g documentGraph) listAncestors(startIDs, excludedIDs []string) (ids []string) {
	isVisited := map[string]bool{"": true}
	for pending := slices.Clone(startIDs); len(pending) > 0; pending = pending[1:] {
		if id := pending[0]; !isVisited[id] && !slices.Contains(excludedIDs, id) {
			ids, isVisited[id], pending = append(ids, id), true, append(pending, g.predecessors[id]...)
		}
	}
	return ids
}

func (p *revertPlan) buildGraph() documentGraph {
	g := documentGraph{predecessors: map[string][]string{}, owners: map[string][]*revertedName{}, isDisplaced: map[string]bool{}}
	for _, name := range p.names {
		ids := name.listFileIDs()
		for index, row := range name.rows {
			if !isDeparture(row) {
				g.addPredecessor(ids[index], ids[index+1])
			} else if destination := p.findDestination(row); destination != nil && hasExpiredPrevious(row) {
				for _, id := range destination.listFileIDs() {
					g.addPredecessor(id, ids[index+1])
				}
			}
		}
		for _, version := range name.listVersions() {
			g.addPredecessor(version.GetInode().GetFileId(), version.GetInode().GetDocumentId())
		}
		for _, id := range listPreviousIDs(name.first) {
			g.owners[id] = append(g.owners[id], name)
		}
	}
	for _, name := range p.names {
		restoredIDs := g.listAncestors(listPreviousIDs(name.first), nil)
		for _, row := range name.rows {
			// Of a name that stays as it is, first is the oldest row.
			isUndone := name.keptReason == "" && compareRows(row, name.first) >= 0
			if !isUndone && !p.isUserVersion(row.Previous) && (name.keptReason != "" || !slices.Contains(restoredIDs, getPreviousID(row))) && row != name.first {
				for _, id := range listPreviousIDs(row) {
					g.isDisplaced[id] = true
				}
			}
		}
	}
	return g
}

// findDestination returns nil unless row renames a file to a planned name.
func (p *revertPlan) findDestination(row *api.Activity) *revertedName {
	return p.namesByKey[namespace.NewKey(row.Destination.GetDirectoryId(), row.Destination.GetName())]
}

// followDocuments finds the sources of each name, and keeps those whose contents no other name gets back.
func (p *revertPlan) followDocuments() error {
	g, restoredContentIDs := p.buildGraph(), map[string]bool{"": true}
	for _, name := range p.names {
		restoredContentIDs[name.getEarlier().GetContentId()] = true
	}
	for _, name := range p.names {
		present := name.getPresent()
		for _, id := range g.listAncestors([]string{present.GetFileId()}, listPreviousIDs(name.first)) {
			if g.isDisplaced[id] && len(g.owners[id]) == 0 {
				name.keptReason = cmp.Or(name.keptReason, reasonUnrestoredSource)
			}
			for _, source := range g.owners[id] {
				name.sources, source.isMoved = append(name.sources, source), true
			}
		}
		if present != nil && name.keptReason == "" && name.equalRow == nil && len(name.sources) == 0 {
			if author := present.GetAuthor(); author != nil && !p.isUser(author) && !restoredContentIDs[present.GetContentId()] {
				name.keptReason = fmt.Sprintf("has contents by %s that no other name gets back", share.ConvertUser(author))
			}
			if err := p.checkOrigins(name); err != nil {
				return err
			}
		}
		if name.otherChange != nil {
			for _, id := range g.listAncestors(name.listFileIDs(), nil) {
				for _, source := range g.owners[id] {
					source.isChangedElsewhere = source.isChangedElsewhere || source != name
				}
			}
		}
	}
	for _, row := range p.rows {
		if source := p.namesByKey[namespace.DecodeKey(row.Key)]; source != nil && row.Destination != nil {
			destination := p.findDestination(row)
			source.hasLeftScope = source.hasLeftScope || destination == nil || destination.hasLeftScope
			source.isChangedElsewhere = source.isChangedElsewhere || destination != nil && (destination.isChangedElsewhere || !isAfter(row, destination.otherChange))
		}
	}
	return nil
}

// checkOrigins keeps a name without sources if its file has come from outside the scope. The log has no row for a name
// that a file has passed through within one commit, so no row leads from the scope to its first name.
func (p *revertPlan) checkOrigins(name *revertedName) error {
	for _, version := range name.listVersions() {
		origin := version.GetInode().GetOrigin()
		if omitDirectory(version.GetInode()) == nil || version == name.first.Previous {
			break
		}
		if origin == nil || proto.Equal(origin, name.getEarlier().GetOrigin()) || origin.Key.GetDirectoryId() == name.last.Key.DirectoryId ||
			p.namesByKey[namespace.DecodeKey(origin.Key)] != nil {
			continue
		}
		directory, err := p.view.LocateDirectory(origin.Key.GetDirectoryId())
		if err != nil && control.GetCode(err) != api.HubError_NOT_FOUND {
			return err
		}
		if formerPath := path.Join("/", directory.Path, origin.Key.GetName()); err == nil && !p.scope.containsPath(formerPath) {
			name.keptReason = fmt.Sprintf("was moved from %q; revert a path that contains both names", formerPath)
		}
	}
	return nil
}
