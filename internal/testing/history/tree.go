package history

import (
	"path"
	"slices"
)

// Creation is an exclusive create of a new document with one save, or a probe of whether that document exists.
type Creation struct {
	Client
	Call
	Save           string `json:",omitempty"` // empty for a probe
	IsAcknowledged bool   `json:",omitempty"`
	IsPresent      bool   `json:",omitempty"` // a probe found the name
	IsMissing      bool   `json:",omitempty"` // a probe did not find it
}

// Move is a rename of the directory that holds a document.
type Move struct {
	Client
	Call
	Name string // the directory's new name, which no other move uses
}

// checkCreations verifies that connected offices agree on whether a name exists, and that every new document survives.
func (d *document) checkCreations() {
	final := d.finals[0]
	mayBeProvisional := func(creation *Creation) bool { return d.hasOutage(creation.Office, 0, creation.Start, creation.End) }
	for _, creation := range d.creations {
		if creation.IsAcknowledged {
			content := Content{Save: creation.Save}
			d.verify(RuleP1, final.Head == content || slices.ContainsFunc(final.Copies, func(kept Copy) bool { return kept.Content == content }),
				"the file that %s created at %s is neither the head nor a conflict copy", creation.describe(), formatTime(creation.End))
		}
		for _, other := range d.creations {
			if other == creation || mayBeProvisional(creation) {
				continue
			}
			if creation.IsAcknowledged && other.IsAcknowledged && other.End <= creation.End {
				d.verify(RuleP2, d.hasOutage(other.Office, 0, other.Start, creation.End), "the exclusive creates of %s at %s and %s at %s both succeeded",
					other.describe(), formatTime(other.End), creation.describe(), formatTime(creation.End))
			}
			// A machine that has been replaced answers lookups like an office that is cut off.
			if creation.IsMissing && !d.hasFault(creation.Office, creation.Start, creation.End, FaultFailover) && other.IsPresent && other.End+d.history.Settings.ClockSkew < creation.Start {
				// A name leaves its office only by a commit.
				d.verify(RuleP3, d.hasTriedToCreate(other.Office), "%s found no such file at %s, although it was committed by %s",
					creation.describe(), formatTime(creation.Start), formatTime(other.End))
			}
		}
	}
	for _, kept := range final.Copies {
		index := slices.IndexFunc(d.creations, func(creation *Creation) bool { return creation.IsAcknowledged && creation.Save == kept.Content.Save })
		if index < 0 {
			continue // a recovery copy
		}
		// Without a colliding head, only the creator's own loss of a lease or a machine explains a copy.
		d.verify(RuleCause, slices.ContainsFunc(d.creations, func(creation *Creation) bool {
			return creation.Save != "" && (creation == d.creations[index] || !final.Head.IsMissing) &&
				d.hasOutage(creation.Office, 0, creation.Start, d.findCommitDeadline(creation.Office, creation.End))
		}), "%q exists, although its office was healthy when it was created at %s", kept.Name, formatTime(d.creations[index].End))
	}
}

func (d *document) hasTriedToCreate(office string) bool {
	return slices.ContainsFunc(d.creations, func(creation *Creation) bool { return creation.Save != "" && creation.Office == office })
}

// checkMoves verifies that no acknowledged move of the document's directory was undone.
func (d *document) checkMoves() {
	name := path.Base(path.Dir(d.finals[0].Path))
	index := slices.IndexFunc(d.moves, func(move *Move) bool { return move.Name == name })
	for _, move := range d.moves {
		if move.Error == "" {
			// The hub may apply a move after its caller has seen a failure.
			isKept := index >= 0 && (d.moves[index].Error != "" || move.Start <= d.moves[index].End+d.history.Settings.ClockSkew)
			d.verify(RuleP1, isKept, "its directory is named %q, although %s renamed it to %q at %s", name, move.describe(), move.Name, formatTime(move.End))
		}
	}
}
