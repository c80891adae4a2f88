package provenance

import "leasefs/api"

// HasLoaded reports whether client has ever read most of a version that it had not written itself.
func (r Record) HasLoaded(client ClientID) bool { return r.findFacts(client).GetHasLoaded() }

// ShareLoad precedes a save at hour by client, which is remote. If it edits another user's version, none of its user's remote
// clients is a blind writer until expiryHour. A reconnect makes a new client, and leaves the editor's buffer as it was.
func (r Record) ShareLoad(client ClientID, hour, expiryHour uint64) {
	if r.HasLoaded(client) && (!r.findLast(client).GetOwn() || hour < r.GetRemoteLoadExpiryHour()) {
		r.RemoteLoadExpiryHour = expiryHour
	}
	// A read by an earlier client may also have been a view of a plot.
	if user := r.GetUser(); !user.GetOwn() && (user.GetSource() == api.Observation_READ || user.GetSource() == api.Observation_READ_UNDER_LEASE) {
		r.RemoteEditExpiryHour = expiryHour
	}
}

// hasSharedLoad reports whether a load that ShareLoad has recorded counts for the client of save.
func (r Record) hasSharedLoad(save Save) bool {
	return save.IsRemote && (save.ServiceHour < r.GetRemoteLoadExpiryHour() || save.ServiceHour < r.GetRemoteEditExpiryHour() && !save.Head.IsBlind && save.Head.Size > 0)
}
