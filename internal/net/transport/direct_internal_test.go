package transport

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzFrameIsDecodedWithinItsLimit(f *testing.F) {
	valid, _ := frame{callID: 7, code: 3, method: "/a/b", body: []byte("body"), attachment: []byte("blocks")}.encode(nil)
	valid = append(valid, "blocks"...)
	f.Add(valid)
	f.Add(valid[:len(valid)-1])
	f.Add(bytes.Repeat([]byte{0xff}, 20))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := readFrame(bytes.NewReader(data), 100); err == nil {
			require.LessOrEqual(t, len(decoded.body), 100)
			encoded, err := decoded.encode(nil)
			require.NoError(t, err)
			encoded = append(encoded, decoded.attachment...)
			require.Equal(t, data[:len(encoded)], encoded)
		}
	})
}
