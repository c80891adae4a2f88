package cache

import (
	"crypto/sha256"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func encodeRecord(t require.TestingT, data []byte) []byte {
	hash := sha256.Sum256(data)
	header, err := encodeHeader(&api.ChunkRef{Hash: hash[:], PackId: "pack", Similar: []uint64{1}}, data)
	require.NoError(t, err)
	return append(header, data...)
}

func TestEveryFlippedBitOfARecordIsDetected(t *testing.T) {
	record := encodeRecord(t, []byte("chunk data"))
	ref, data, err := decodeRecord(record, true)
	require.NoError(t, err)
	require.Equal(t, "pack", ref.PackId)
	require.Equal(t, "chunk data", string(data))
	for bit := range 8 * len(record) {
		record[bit/8] ^= 1 << (bit % 8)
		_, _, err := decodeRecord(record, true)
		require.ErrorIs(t, err, errInvalidRecord, "bit %d", bit)
		record[bit/8] ^= 1 << (bit % 8)
	}
}

func FuzzDecodeRecord(f *testing.F) {
	f.Add(encodeRecord(f, []byte("chunk data")))
	f.Fuzz(func(t *testing.T, record []byte) {
		if ref, data, err := decodeRecord(record, true); err == nil {
			require.Len(t, ref.Hash, sha256.Size)
			require.Len(t, data, int(ref.Length))
		}
	})
}

func TestWritebackPausesOnlyForSavesAndInProportionToItsWait(t *testing.T) {
	const slowWait = 30 * time.Millisecond
	for name, test := range map[string]struct{ diskWait, saveEnd, expectedPause time.Duration }{ // saveEnd counts from the start of the wait
		"earlier save":         {slowWait, -time.Millisecond, 0},
		"save within the wait": {slowWait, slowWait / 2, maxSaveCallGap},
		"save that continues":  {slowWait, slowWait + 3*maxSaveCallGap, 4 * maxSaveCallGap},
		"endless saves":        {slowWait, time.Hour, savePauseFactor * slowWait},
		"long wait":            {time.Second, time.Hour, maxSavePause},
		"fast disk":            {0, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime := time.Now()
			c := &Cache{config: Config{GetLastSaveTime: func() time.Time { return startTime.Add(min(test.saveEnd, time.Since(startTime))) }}}
			time.Sleep(test.diskWait)
			c.yieldToSaves(startTime)
			require.Equal(t, test.expectedPause, time.Since(startTime)-test.diskWait, name)
		})
	}
}
