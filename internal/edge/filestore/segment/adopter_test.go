package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// A write reserves its space while it holds the writeMutex of its segment.
func TestDeleteSpareDoesNotWaitForASegmentThatIsBeingWritten(t *testing.T) {
	store := &Store{}
	written := &Segment{store: store}
	store.spares.addAdopter(written)
	written.writeMutex.Lock()
	defer written.writeMutex.Unlock()
	require.False(t, store.DeleteSpare())
	require.Equal(t, []*Segment{written}, store.spares.adopters)
}
