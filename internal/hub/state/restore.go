package state

import (
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/lease"
	"leasefs/internal/namespace"
)

const (
	// FeedPrefix starts the keys that a restore does not need.
	FeedPrefix = prefixFeed
	// ImportOffice holds a lease only for the commit that checks its fence, so a restore does not wait for it.
	ImportOffice = namespace.ImportOffice
	// RestoreSessionID is no office's, because it has a NUL byte. A restore gives each office a session with
	// this ID, which stands for the leases that the archive lacks. It expires like any other, and is deleted
	// when the office has resynchronized.
	RestoreSessionID = "restore\x00"

	// ExpiringWait is the remaining wait with which a session is archived before it expires.
	ExpiringWait = 1

	// generationShift separates the counters of two generations by more than one can use.
	generationShift = 40
)

// Restore adapts an archived state to the loss of later log entries: counters continue above any lost
// value, every catalog is reset, and each office must open its lease sessions again and resynchronize.
func Restore(store Store, restoration *api.Restoration) {
	c := &change{View: NewView(store), store: store}
	base, regrantWait := restoration.Generation<<generationShift, restoration.RegrantWait
	shard := c.getShard()
	shard.LastFence, shard.FeedPosition, shard.FeedStart, shard.FeedBytes, shard.RestoreTime = base, base, base, 0, restoration.Time
	shard.RestoreFence = base
	c.putRecord(keyShard, shard)
	for _, session := range c.ListSessions() {
		session.Generation, regrantWait = base, max(regrantWait, session.RemainingWait)
		c.putSession(session)
		if holder := lease.DecodeHolder(session.Holder); session.RemainingWait <= ExpiringWait { // a lost entry may have revoked any of them
			for _, grant := range c.ListGrants(holder) {
				c.DeleteLease(namespace.DecodeKey(grant.Key), holder)
			}
		}
	}
	c.scanKeys(prefixRegistration, func(key string) bool {
		holder := &api.LeaseHolder{Office: strings.TrimSuffix(key[len(prefixRegistration):], terminator), LeaseSessionId: RestoreSessionID}
		c.putSession(&api.SessionRecord{Holder: holder, RemainingWait: regrantWait})
		return true
	})
}

// IsOfficeArchived reports whether a restore would wait for office.
func (v View) IsOfficeArchived(office string) bool {
	return getRecord[api.OfficeRegistration](v, joinParts(prefixRegistration, office)).GetIsArchived()
}

func (c *change) registerOffice(registration *api.OfficeRegistration) {
	if !c.IsOfficeArchived(c.holder.Office) {
		c.putRecord(joinParts(prefixRegistration, c.holder.Office), registration)
	}
}

// MustResynchronize reports whether office has yet to resynchronize after a restore.
func (v View) MustResynchronize(office string) bool {
	return v.GetSession(lease.Holder{Office: office, SessionID: RestoreSessionID}) != nil
}

// FindUnsynchronizedOffice returns an office that has yet to resynchronize after a restore later than since, or "".
func (v View) FindUnsynchronizedOffice(since time.Time) string {
	if v.getShard().RestoreTime > since.UnixNano() {
		for _, session := range v.ListSessions() {
			if session.Holder.LeaseSessionId == RestoreSessionID {
				return session.Holder.Office
			}
		}
	}
	return ""
}

func (c *change) resynchronizeOffice(generation uint64) *api.HubError {
	if _, err := c.getActiveSession(generation); err != nil {
		return err
	}
	holder := lease.Holder{Office: c.holder.Office, SessionID: RestoreSessionID}
	if session := c.GetSession(holder); session != nil {
		session.RemainingWait = 0
		c.result.Sessions = append(c.result.Sessions, session)
		c.deleteKey(joinHolder(prefixSession, holder))
	}
	return nil
}

// precedesRestore reports whether fence was granted by a hub that has since been lost.
func (c *change) precedesRestore(fence uint64) bool {
	return fence != 0 && fence < c.shard.RestoreFence
}
