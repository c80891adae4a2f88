package history

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// hasUnconfirmedTerm excuses a refusal. No absence of a filer may excuse a write-open that succeeds after the term.
func TestWriteOpenAfterTheTermIsRejectedWhateverFilerWasAbsent(t *testing.T) {
	const termEnd, cutEnd = 130, 200 // of newLinkDrop
	excusedRefusalCount := 0
	for absenceStart := 20.0; absenceStart < cutEnd; absenceStart += 7 {
		for absenceEnd := absenceStart + 1; absenceEnd < cutEnd+20; absenceEnd += 11 {
			for openTime := termEnd + 1.0; openTime < cutEnd; openTime += 4 {
				h := newLinkDrop()
				h.addRefusedReopen(absenceStart, absenceEnd)
				opened := h.addSession("expired", "leeds", openTime, openTime+0.2, "")
				opened.Content = nil // so that only the open can be a violation
				violations, _ := Check(h)
				require.True(t, slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Rule == RuleP2 }),
					"write-open at %v s, filer absent from %v s to %v s: %v", openTime, absenceStart, absenceEnd, violations)
				if !slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Rule == RuleProgress }) {
					excusedRefusalCount++
				}

				opened.Open.Error = "permission denied"
				violations, _ = Check(h)
				require.False(t, slices.ContainsFunc(violations, func(violation Violation) bool { return violation.Rule == RuleP2 }), "%v", violations)
			}
		}
	}
	require.Positive(t, excusedRefusalCount)
}
