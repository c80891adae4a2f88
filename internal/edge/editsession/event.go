package editsession

// EventKind says what has happened.
type EventKind uint8

// The events. Each request gets exactly one of Admit, RequireLease and Refuse as its last effect.
const (
	RequestOpen       EventKind = iota // the user asks for a write handle
	RequestChange                      // the user asks to remove, replace or make the name
	RequestAttributes                  // Samba sets attributes as root on behalf of a member
	Join                               // the user's request has succeeded
	OpenToEdit                         // the user gets a write handle that keeps the contents
	OpenToWrite                        // the user gets any other write handle
	Close                              // the user releases a write handle
	BeginCall                          // a call of the user on the name or a companion starts
	EndCall                            // that call returns
	Save                               // the user puts a version under the name
	Remove                             // the user deletes the name or renames it away
	Replace                            // the last Save was a rename onto the name
	Finish                             // the user has removed the document's owner file
	Timeout                            // the user's timer has fired
	Recall                             // somebody needs the name unused; the last effect is End or Refuse
	Grant                              // the office has got the lease with Facts.Fence
	LoseLease                          // the lease is revoked, or a commit is rejected
	Publish                            // the temporary file has lasted, and becomes an ordinary name
	Failover                           // a new primary term begins
	Terminate                          // an administrator or a directory operation ends the edit session
)

// Event is the input of Step.
type Event struct {
	Kind EventKind
	UID  uint32
	Facts
	Hints
}

// Facts are what the office knows for certain.
type Facts struct {
	IsConnected     bool
	MayBeExpired    bool   // the office is cut off, and its term may have ended
	IsLeaseValid    bool   // the office holds the edit session's fence, and the term has not expired
	IsLatest        bool   // the latest commit is the edit session's base or one of its own versions
	IsNameLocked    bool   // a call relies on the edit session, which cannot end before that call returns
	HasClientHandle bool   // of a RequestOpen whose client has a write handle
	IsHandleLost    bool   // of a Close that the filer or the end of Samba has caused; its client will reopen the file
	IsDirectory     bool   // of a Save
	Fence           uint64 // of a Grant
}

// Hints are guesses from name patterns and idle times. A wrong one costs a refusal, a delay or a conflict copy.
type Hints struct {
	IsSaving        bool // an application is in a save that may have the document closed
	MayResumeSave   bool // a save seems to have stalled
	FollowsSaveStep bool // the write-open is part of a save that its client has in progress
}

// EffectKind says what the caller of Step must do.
type EffectKind uint8

// The effects.
const (
	Admit        EffectKind = iota // let the request proceed without a lease
	RequireLease                   // let the request proceed only under a confirmed lease, or as a new name
	Refuse                         // report that the name is in use
	Persist                        // replicate the state
	Branch                         // report that the edit session has lost its lease
	RestartTimer                   // reset the member's idle time, and send a Timeout later
	RepeatTimer                    // keep the member's idle time, and send another Timeout later
	StopTimer                      // send the member no Timeout
	End                            // drop the state, and publish a removal that has no replacement
)

// Effect is an output of Step.
type Effect struct {
	Kind EffectKind
	UID  uint32 // of a timer
}
