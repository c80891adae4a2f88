// Package invariants switches on checks that are too slow, or too strict, for the shipped program.
//
// The build tags "invariants" and "race" enable them. A check is written as
//
//	if invariants.Enabled && isViolated {
//		invariants.Failf("...")
//	}
//
// so that every build compiles it, and a build without those tags omits it.
//
// Invariant: a check changes no state that the program reads, and draws no random number, so a seed gives the same run in each build.
package invariants

import "fmt"

// Failf panics with the description of a violated invariant.
func Failf(format string, arguments ...any) {
	panic("invariant violated: " + fmt.Sprintf(format, arguments...))
}
