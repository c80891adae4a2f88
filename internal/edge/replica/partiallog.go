package replica

// KeyPartialLog marks salvaged records that are only a part of a lease session's log. Its value is the ID of that lease session.
const KeyPartialLog = "partial-log"
