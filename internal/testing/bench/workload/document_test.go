package workload

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/internal/testing/bench/report"
)

func generateBytes(g generator, content Layout) []byte {
	data := make([]byte, content.GetSize())
	g.fill(data, content, 0)
	return data
}

func TestVerifyAcceptsOnlyWholeVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, random := newGenerator(1, "file"), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		size := rapid.SampledFrom([]int64{MinFileBytes, BlockBytes, BlockBytes + 1}).Draw(t, "size")
		versions := []Layout{{{0, 0, size}}}
		for version := 1; version < 4; version++ {
			versions = append(versions, versions[version-1].Edit(version, 400, 4, version == 2, random))
			require.EqualValues(t, 400+headerBytes, versions[version].CountBytesAfter(version-1))
		}
		require.Equal(t, size+200, versions[3].GetSize())
		getVersions := func() []Layout { return versions }

		expected := rapid.IntRange(0, 3).Draw(t, "version")
		data := generateBytes(g, versions[expected])
		actual, err := g.Verify(bytes.NewReader(data), getVersions)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		index := rapid.IntRange(0, len(data)-1).Draw(t, "index")
		flipped := bytes.Clone(data)
		flipped[index] ^= 1
		for _, corrupt := range [][]byte{flipped, data[:index], append(data, 0), generateBytes(newGenerator(1, "other"), versions[expected])} {
			_, err := g.Verify(bytes.NewReader(corrupt), getVersions)
			require.ErrorIs(t, err, ErrMismatch)
		}
	})
}

func requireViolation(t *testing.T, expectedKind string, err error) {
	v, ok := errors.AsType[*report.Violation](err)
	require.True(t, ok, "error: %v", err)
	require.Equal(t, expectedKind, v.Kind)
}

// Plain directories stand in for a file system without locks or replication.
func TestDocumentDetectsViolations(t *testing.T) {
	first := &Office{Name: "first", Mount: t.TempDir(), BitsPerSecond: 1}
	sharing := &Office{Name: "sharing", Mount: first.Mount, BitsPerSecond: 1}
	lagging := &Office{Name: "lagging", Mount: t.TempDir(), BitsPerSecond: 1}
	d := NewDocument(1, "a/b.dwg", MinFileBytes)
	require.NoError(t, errors.Join(d.Create(lagging), d.Create(first)))

	for version, kind := range []SaveKind{SaveInPlace, SaveInserted, SaveReplaced} {
		session, result, err := d.OpenForEditing(first)
		require.NoError(t, err)
		require.Equal(t, version, result.Version)
		require.Equal(t, result.AbsoluteTime, result.WaitTime)
		_, _, err = d.OpenForEditing(sharing)
		requireViolation(t, report.ViolationDoubleGrant, err)
		_, err = session.Save(kind, SaveRegionCount, rand.New(rand.NewPCG(1, 1)))
		require.NoError(t, errors.Join(err, session.Close()))
	}
	result, err := d.Read(sharing)
	require.NoError(t, err)
	require.Zero(t, result.WaitTime, "the link time of unseen bytes is subtracted")

	_, _, err = d.OpenForEditing(lagging)
	requireViolation(t, report.ViolationStaleOpen, err)
	require.NoError(t, os.Truncate(first.GetPath(d.Path), MinFileBytes-1))
	_, err = d.Read(first)
	requireViolation(t, report.ViolationCorruptRead, err)
}

func TestSessionLogJudgesRefusalsAndFinalVersions(t *testing.T) {
	log := SessionLog{
		{Office: "b", CallTime: 300, AnswerTime: 310, CloseTime: 390, EndTime: 400, IsGranted: true, ReadVersion: 1, SavedVersion: 2},
		{Office: "a", CallTime: 100, AnswerTime: 110, CloseTime: 190, EndTime: 200, IsGranted: true, SavedVersion: 1, IsAcknowledged: true},
	}
	refused := &SessionRecord{Office: "c", CallTime: 205, AnswerTime: 215, IsRefused: true}
	require.ErrorIs(t, log.CheckRefusal(refused, 6), ErrInUse)
	requireViolation(t, report.ViolationWrongRefusal, log.CheckRefusal(refused, 5))
	requireViolation(t, report.ViolationWrongRefusal, log.CheckRefusal(&SessionRecord{Office: "a", CallTime: 150, AnswerTime: 160}, 0))

	requireViolation(t, report.ViolationLostSave, log.CheckFinalVersion(0))
	require.NoError(t, log.CheckFinalVersion(1))
	require.NoError(t, log.CheckFinalVersion(2), "a failed save may have been applied")
	requireViolation(t, report.ViolationLostSave, log.CheckFinalVersion(3))
}
