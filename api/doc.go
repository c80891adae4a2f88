// Package api holds the protobuf messages of every wire and disk format.
//
// Regenerate with `go tool -modfile=tools/go.mod buf generate` at the repository root.
//
// Invariant: a message is immutable once it has been passed to another component.
// Wall times are Unix nanoseconds and durations are nanoseconds.
package api

// FormatVersion is the version of the wire format. A node refuses requests of a later version.
const FormatVersion = 1

// ControlVersion replaces FormatVersion in a HubRequest. A hub must refuse a newer filer, whose fields it would
// ignore: version 2 added those that protect a replaced version or a file set, 3 added Mutation.revision, 4
// added those of its revision 2, and each later version those of the next revision.
const ControlVersion = 7
