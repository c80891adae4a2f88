package provenance

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUndoesEdit(t *testing.T) {
	for name, test := range map[string]struct {
		older, head, saved string
		expected           bool
	}{
		"lacks an addition":        {"base", "base bob", "base alice", true},
		"restores a changed value": {"width 10\nheight 20\n", "width 15\nheight 20\n", "width 10\nheight 25\n", true},
		"restores a deleted line":  {"one\ntwo\nthree\n", "one\nthree\n", "one\ntwo\nthree\nfour\n", true},
		"keeps an addition":        {"base", "base bob", "base bob alice", false},
		"changes the same value":   {"the width is 10", "the width is 15", "the width is 20", false},
		"returns to the older one": {"ref: refs/heads/main", "ref: refs/heads/topic", "ref: refs/heads/main", false},
		"rewrites the file":        {"base", "base bob", "other text", false},
		"lacks a sign":             {"a 1\nb 2\n", "a -1\nb 2\n", "a 1\nb 2 checked\n", true},
		"lacks a sign in its line": {"a 1, b 2", "a -1, b 2", "a 1, b 2!", true},
		"keeps a sign":             {"a 1\nb 2\n", "a -1\nb 2\n", "a -1 checked\nb 2\n", false},
		"changes the signed value": {"a 1\nb 2\n", "a -1\nb 2\n", "a -3\nb 2\n", false},
		"lacks an indentation":     {"a\nb\nc\n", "a\n\tb\nc\n", "a\nb\nc\nd\n", true},
		"lacks a move":             {"a\nb\nc\nd\ne\n", "b\na\nc\nd\ne\n", "a\nb\nc\nd\ne\nf\n", true},
		"keeps a move":             {"a\nb\nc\nd\ne\n", "b\na\nc\nd\ne\n", "b\na\nc\nd\ne\nf\n", false},
		"resets a binary flag":     {"a\x00\x01 b", "a\x00\x02 b", "a\x00\x01 b c", false},
		"repeats a word":           {"turn alice 1", "turn bob 2", "turn alice 3", false},
	} {
		require.Equal(t, test.expected, UndoesEdit([]byte(test.older), []byte(test.head), []byte(test.saved)), name)
	}
}

func TestUndoesEditIgnoresWordsThatCompressedFilesShareByChance(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	generateBytes := func(size int) []byte {
		data := make([]byte, size)
		_, _ = source.Read(data) // never fails
		return data
	}
	older, head := generateBytes(4000), generateBytes(200_000)
	require.False(t, UndoesEdit(older, head, generateBytes(8000)), "an unrelated file")
	require.True(t, UndoesEdit(older, slices.Concat(older, head), slices.Concat(older[:3000], generateBytes(5000))), "a changed copy")
}
