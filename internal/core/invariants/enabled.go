//go:build invariants || race

package invariants

// Enabled reports whether this build runs the checks.
const Enabled = true
