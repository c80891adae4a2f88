package clientcache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestWriteBackKeepsConcurrentLocalWrites(t *testing.T) {
	for _, test := range []struct {
		name                             string
		between                          func(*fixture, *File)
		read, present, written, expected string
	}{
		{name: "outdated page", read: "aa..", present: "aabb", written: "cc..", expected: "ccbb"},
		{name: "zeros over unread bytes", read: "aa", present: "aabb", written: "aa\x00\x00c", expected: "aa\x00\x00c"},
		{name: "part of a page", read: "aa..", present: "bbbb", written: "aa", expected: "aabb"},
		{name: "after the acknowledgement", between: func(f *fixture, _ *File) { f.acknowledgeBreaks() }, read: "aa..", present: "aabb", written: "cc..", expected: "cc.."},
		{name: "after a truncation", between: func(f *fixture, _ *File) { f.openHandle(1).EndPageTracking() }, read: "aa..", written: "aa..", expected: "aa.."},
		{name: "second write", read: "aa..", present: "cc..", written: "aa..", expected: "aa..", between: func(_ *fixture, file *File) {
			_, _ = file.MergeWrite(0, []byte("cc.."), func([]byte) (int, error) { return 0, nil }, func(data []byte) (int, error) { return len(data), nil })
		}},
	} {
		t.Run(test.name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				file := f.openHandle(1)
				f.grantLease()
				f.outdateHandle(1)
				file.PrepareAccess()
				require.NoError(t, file.RecordRead(0, []byte(test.read)))
				if test.between != nil {
					test.between(f, file)
				}
				contents := make([]byte, clientPageBytes)
				copy(contents, test.present)
				_, err := file.MergeWrite(0, []byte(test.written),
					func(buffer []byte) (int, error) { return copy(buffer, contents), nil }, func(data []byte) (int, error) { return copy(contents, data), nil })
				require.NoError(t, err)
				require.Equal(t, test.expected, string(bytes.TrimRight(contents, "\x00")))
			})
		})
	}
}
