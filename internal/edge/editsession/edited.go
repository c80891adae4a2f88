package editsession

// IsEdited reports whether EditedInShard selects the session.
func (s *Session) IsEdited() bool { return len(s.stateEntries) > 0 }
