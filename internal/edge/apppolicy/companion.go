package apppolicy

// A profile can call any file a companion or a temporary file. The functions of this file keep a document's protection for a file
// that is used as one, whatever its name.

import "leasefs/internal/edge/call"

// IsUsedAsDocument reports whether op uses name as no application uses a companion.
func (p *Policy) IsUsedAsDocument(op *call.Operation, name *call.Name) bool {
	document, inode := p.edits.FindDocumentSession(name.Key), p.tree.GetView(name.Key).Inode
	switch {
	case p.MayShowOutdatedVersion(op, name) && (document == nil || !document.HasWriterOf(op.Client)):
		return true // only the editor of a document takes over the owner file that another has left
	case document == nil:
		return false
	}
	// The supposed document is the closed temporary file of a save of name. Only an owner file with a prefix precedes a new document.
	precedesDocument := document.HasOnlyNewFile() && !document.State().HasFileOpen() && inode != nil && inode.GetBirthTime() < document.OpenTime()
	return precedesDocument && !p.config.Patterns.HasOwnerPrefix(name.Key.Name) || name.Source == document.Key() && p.config.Patterns.IsOwnerFile(name.Key.Name)
}

// OpensCommittedFile reports whether op opens a file that other offices have too, and keeps its bytes.
func (p *Policy) OpensCommittedFile(op *call.Operation, name *call.Name) bool {
	return name.Intent == call.IntentOpen && !op.TruncatesFile && p.tree.GetView(name.Key).GetSize() > 0 && p.catalog.Get(name.Key).GetInode() != nil
}

// MayShowOutdatedVersion is OpensCommittedFile, except for a companion that the user has written in an edit that is still in progress.
// Only that one can be opened while its lease is out of reach.
func (p *Policy) MayShowOutdatedVersion(op *call.Operation, name *call.Name) bool {
	if !p.OpensCommittedFile(op, name) {
		return false
	}
	document, inode := p.edits.FindDocumentSession(name.Key), p.tree.GetView(name.Key).Inode
	return document == nil || !document.State().HasMember(op.UID) || !p.nodes.IsAuthor(op.UID, inode) || inode.GetChangeTime() < document.OpenTime()
}
