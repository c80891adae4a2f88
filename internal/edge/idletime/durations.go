package idletime

import "time"

// Idle times, shortest first.
const (
	// HandOffDelay spans the moment in which an application has closed its document and made no other call of its save.
	HandOffDelay = 100 * time.Millisecond
	// Linger keeps an edit session that no other office asks for.
	Linger = time.Second
	// SaveGap is how long a temporary file keeps a closed document locked, and itself unpublished.
	SaveGap = 3 * time.Second
	// RecreationGap is how long other offices keep a document that a program has loaded and then deleted.
	RecreationGap = 10 * time.Second
	// SetSaveGap is the longest pause between two members in one save of a file set.
	SetSaveGap = 10 * time.Second
	// MaxPublicationDelay is the longest time for which a change of names waits for the rest of its save. It is no idle time.
	MaxPublicationDelay = 30 * time.Second
	// FailedSaveTimeout replaces StalledSaveTimeout for a save that is urgent.
	FailedSaveTimeout = 30 * time.Second
	// StalledSaveTimeout is how long a save may stall, and still be finished in its edit session.
	StalledSaveTimeout = 2 * time.Minute
)
