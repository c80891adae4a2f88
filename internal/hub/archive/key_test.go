package archive

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseKey(f *testing.F) {
	f.Add("archive/0003/000001/log-0000000000000002-0000000000000003")
	f.Fuzz(func(t *testing.T, key string) {
		_, isInThird := groupStore{group: 3}.parseKey(key)
		_, isInFourth := groupStore{group: 4}.parseKey(key)
		require.False(t, isInThird && isInFourth)
	})
}
