package shard

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzAuditRecordIsJSON(f *testing.F) {
	for _, name := range []string{"plan.dwg", "", "a\"b", `a\b`, "a\nb", "größe", "\xff"} {
		f.Add(name)
	}
	f.Fuzz(func(t *testing.T, name string) {
		type record struct {
			Time    time.Time
			Name    string
			Fence   uint64
			Applied bool
		}
		expected := record{time.Unix(1, 5).UTC(), string([]rune(name)), 1 << 63, true}
		var lines jsonLines
		lines.beginRecord(expected.Time)
		lines.addString("name", name)
		lines.addNumber("fence", expected.Fence)
		lines.addBool("applied", expected.Applied)
		lines.endRecord()
		var actual record
		require.NoError(t, json.Unmarshal(lines, &actual))
		require.Equal(t, expected, actual)
	})
}
