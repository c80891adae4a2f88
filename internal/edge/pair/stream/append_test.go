package stream

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/edge/replica"
)

func applyRecords(records []*api.PairRecord) map[string]*api.PairRecord {
	stored := map[string]*api.PairRecord{}
	for _, record := range records {
		start, end := string(record.GetKey()), string(record.GetEnd())
		maps.DeleteFunc(stored, func(key string, _ *api.PairRecord) bool { return key == start || start < key && key < end })
		if !record.GetDelete() {
			stored[start] = record
		}
	}
	return stored
}

func TestOmittedCacheRecordsDoNotChangeTheStandbysState(t *testing.T) {
	keys := []string{replica.PrefixCache + "a", replica.PrefixCache + "b", replica.PrefixCache + "c", replica.PrefixSave + "a"}
	isSave := func(record *api.PairRecord) bool {
		return strings.HasPrefix(string(record.GetKey()), replica.PrefixSave)
	}
	rapid.Check(t, func(t *rapid.T) {
		records := rapid.SliceOf(rapid.Custom(func(t *rapid.T) *api.PairRecord {
			record := &api.PairRecord{Key: []byte(rapid.SampledFrom(keys).Draw(t, "key")), Delete: rapid.Bool().Draw(t, "isDeletion")}
			if record.GetDelete() && !isSave(record) && rapid.Bool().Draw(t, "isRange") {
				record.End = []byte(replica.PrefixCache + "z")
			}
			return record
		})).Draw(t, "records")
		kept := omitReplacedCacheRecords(slices.Clone(records))
		require.True(t, maps.Equal(applyRecords(records), applyRecords(kept)))
		isWritten := map[string]bool{}
		for _, record := range records {
			if isKept := slices.Contains(kept, record); isSave(record) || len(record.GetEnd()) > 0 {
				require.True(t, isKept)
			} else if isKept {
				require.False(t, isWritten[string(record.GetKey())], "key %s is sent twice", record.GetKey())
				isWritten[string(record.GetKey())] = true
			}
		}
	})
}
