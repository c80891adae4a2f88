package provenance

import (
	"bytes"
	"iter"
	"slices"
	"unicode"
	"unicode/utf8"
)

// UndoesEdit reports whether saved is a changed copy of older that lacks the edit which made head of older. A preview
// and a reload make the same calls, so only the bytes can show that a buffer was outdated.
//
// It compares how often each word occurs. For an edit of a text that changes no word, it compares
// lines, and pairs of neighboring tokens or lines. A save that equals older is a deliberate return to it, such as a checkout.
func UndoesEdit(older, head, saved []byte) bool {
	if bytes.Equal(older, saved) {
		return false
	}
	// The client's own edit may have changed some of the same parts.
	isUndone := func(editedCount, undoneCount int) bool { return editedCount > 0 && 10*undoneCount >= 9*editedCount }
	editedCount, undoneCount, keepsMost := compareParts(splitWords, older, head, saved)
	if isText := bytes.IndexByte(older, 0) < 0; editedCount > 0 || !keepsMost || !isText {
		return keepsMost && isUndone(editedCount, undoneCount) && (utf8.Valid(older) || sharesSequences(older, saved))
	}
	return slices.ContainsFunc([]splitter{pairNeighbors(splitTokens), bytes.Lines, pairNeighbors(bytes.Lines)}, func(split splitter) bool {
		editedCount, undoneCount, _ := compareParts(split, older, head, saved)
		return isUndone(editedCount, undoneCount)
	})
}

// sharesSequences reports whether saved has at least a tenth of the distinct 4-byte sequences of older. Most words of
// compressed data have one or two letters, so two unrelated files share them by chance, but under 1% of these sequences.
func sharesSequences(older, saved []byte) bool {
	const sequenceBytes = 4
	unmatched := map[[sequenceBytes]byte]struct{}{}
	for rest := older; len(rest) >= sequenceBytes; rest = rest[1:] {
		unmatched[[sequenceBytes]byte(rest)] = struct{}{}
	}
	sequenceCount := len(unmatched)
	for rest := saved; len(rest) >= sequenceBytes; rest = rest[1:] {
		delete(unmatched, [sequenceBytes]byte(rest))
	}
	return 10*(sequenceCount-len(unmatched)) >= sequenceCount
}

// splitter yields the parts of a text.
type splitter func(text []byte) iter.Seq[[]byte]

func isSeparator(character rune) bool {
	return !unicode.IsLetter(character) && !unicode.IsDigit(character)
}

func splitWords(text []byte) iter.Seq[[]byte] { return bytes.FieldsFuncSeq(text, isSeparator) }

// splitTokens yields each word, and each character between the words.
func splitTokens(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for rest := text; len(rest) > 0; {
			byteCount := bytes.IndexFunc(rest, isSeparator)
			if byteCount < 0 {
				byteCount = len(rest)
			} else if byteCount == 0 {
				_, byteCount = utf8.DecodeRune(rest)
			}
			if !yield(rest[:byteCount]) {
				return
			}
			rest = rest[byteCount:]
		}
	}
}

// pairNeighbors returns a splitter that joins each part to the one before it. The parts of split must cover the text.
func pairNeighbors(split splitter) splitter {
	return func(text []byte) iter.Seq[[]byte] {
		return func(yield func([]byte) bool) {
			var start, middle int
			for part := range split(text) {
				if !yield(text[start : middle+len(part)]) {
					return
				}
				start, middle = middle, middle+len(part)
			}
		}
	}
}

// compareParts counts the parts whose number differs between older and head, and those of them whose number is that of older in saved.
func compareParts(split splitter, older, head, saved []byte) (editedCount, undoneCount int, keepsMost bool) {
	type partCounts struct{ older, head, saved int }
	countsByPart := map[string]partCounts{}
	for text, increment := range map[*[]byte]partCounts{&older: {older: 1}, &head: {head: 1}} {
		for part := range split(*text) {
			counts := countsByPart[string(part)]
			countsByPart[string(part)] = partCounts{older: counts.older + increment.older, head: counts.head + increment.head}
		}
	}
	for part := range split(saved) {
		if counts, isFound := countsByPart[string(part)]; isFound {
			counts.saved++
			countsByPart[string(part)] = counts
		}
	}
	var olderCount, keptCount int
	for _, counts := range countsByPart {
		olderCount, keptCount = olderCount+counts.older, keptCount+min(counts.older, counts.saved)
		if counts.head != counts.older {
			editedCount++
			if counts.saved == counts.older {
				undoneCount++
			}
		}
	}
	return editedCount, undoneCount, 2*keptCount > olderCount
}
