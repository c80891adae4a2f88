package bench

import (
	"bytes"
	"encoding/json"
	"encoding/xml"
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func generateBytes(g generator, content layout) []byte {
	data := make([]byte, content.getSize())
	g.fill(data, content, 0)
	return data
}

func TestVerifyAcceptsOnlyWholeVersions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		g, random := newGenerator(1, "file"), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		size := rapid.SampledFrom([]int64{MinFileBytes, blockBytes, blockBytes + 1}).Draw(t, "size")
		versions := []layout{{{0, 0, size}}}
		for version := 1; version < 4; version++ {
			versions = append(versions, versions[version-1].edit(version, 400, 4, version == 2, random))
			require.EqualValues(t, 400+headerBytes, versions[version].countBytesAfter(version-1))
		}
		require.Equal(t, size+200, versions[3].getSize())
		getVersions := func() []layout { return versions }

		expected := rapid.IntRange(0, 3).Draw(t, "version")
		data := generateBytes(g, versions[expected])
		actual, err := g.verify(bytes.NewReader(data), getVersions)
		require.NoError(t, err)
		require.Equal(t, expected, actual)

		index := rapid.IntRange(0, len(data)-1).Draw(t, "index")
		flipped := bytes.Clone(data)
		flipped[index] ^= 1
		for _, corrupt := range [][]byte{flipped, data[:index], append(data, 0), generateBytes(newGenerator(1, "other"), versions[expected])} {
			_, err := g.verify(bytes.NewReader(corrupt), getVersions)
			require.ErrorIs(t, err, errMismatch)
		}
	})
}

func requireViolation(t *testing.T, expectedKind string, err error) {
	v, ok := errors.AsType[*violation](err)
	require.True(t, ok, "error: %v", err)
	require.Equal(t, expectedKind, v.kind)
}

// Plain directories stand in for a file system without locks or replication.
func TestDocumentDetectsViolations(t *testing.T) {
	first := &office{name: "first", mount: t.TempDir(), bitsPerSecond: 1}
	sharing := &office{name: "sharing", mount: first.mount, bitsPerSecond: 1}
	lagging := &office{name: "lagging", mount: t.TempDir(), bitsPerSecond: 1}
	d := newDocument(1, "a/b.dwg", MinFileBytes)
	require.NoError(t, errors.Join(d.create(lagging), d.create(first)))

	for version, kind := range []saveKind{saveInPlace, saveInserted, saveReplaced} {
		session, result, err := d.openForEditing(first)
		require.NoError(t, err)
		require.Equal(t, version, result.version)
		require.Equal(t, result.absoluteTime, result.waitTime)
		_, _, err = d.openForEditing(sharing)
		requireViolation(t, violationDoubleGrant, err)
		_, err = session.save(kind, saveRegionCount, rand.New(rand.NewPCG(1, 1)))
		require.NoError(t, errors.Join(err, session.close()))
	}
	result, err := d.read(sharing)
	require.NoError(t, err)
	require.Zero(t, result.waitTime, "the link time of unseen bytes is subtracted")

	_, _, err = d.openForEditing(lagging)
	requireViolation(t, violationStaleOpen, err)
	require.NoError(t, os.Truncate(first.getPath(d.path), MinFileBytes-1))
	_, err = d.read(first)
	requireViolation(t, violationCorruptRead, err)
}

func TestScheduleIsRepeatableAndSkewed(t *testing.T) {
	s := newSchedule(1, 40, 30_000, 10*time.Minute)
	require.Equal(t, s, newSchedule(1, 40, 30_000, 10*time.Minute))
	officeCounts, fileCounts := map[int]int{}, map[*plannedFile]int{}
	for _, a := range s.arrivals {
		officeCounts[a.officeIndex]++
		fileCounts[a.file]++
	}
	require.Greater(t, officeCounts[0], 7*officeCounts[39])
	singleOpenCount := 0
	for file, count := range fileCounts {
		require.InDelta(t, 7, strings.Count(file.path, "/")+1, 1)
		if count == 1 {
			singleOpenCount++
		}
	}
	require.InDelta(t, 0.65, float64(singleOpenCount)/float64(len(s.files)), 0.1)
}

func TestReportCountsFailureAsInfinite(t *testing.T) {
	r := newReport("a<b")
	for index := range 999 {
		r.recordOperation("", "latency", time.Duration(index+1)*time.Second, nil)
	}
	require.NoError(t, r.CheckViolations())
	r.recordOperation("open", "latency", 0, &violation{violationWrongRefusal, os.ErrPermission})
	require.EqualError(t, r.CheckViolations(), "wrong refusals: 1")

	var table, text, svg bytes.Buffer
	require.NoError(t, errors.Join(r.WriteTable(&table), r.WriteJSON(&text), r.WriteSVG(&svg)))
	require.Regexp(t, `latency +1000 +500000.0 +990000.0 +999000.0 +\+Inf`, table.String())
	var decoded struct{ Series []json.RawMessage }
	require.NoError(t, json.Unmarshal(text.Bytes(), &decoded))
	require.JSONEq(t, `{"name":"latency","count":1000,"p50_seconds":500,"p99_seconds":990,"p99_9_seconds":999,"max_seconds":null}`, string(decoded.Series[0]))
	require.NoError(t, xml.Unmarshal(svg.Bytes(), new(struct{})))
}

func TestOnlyAnInterruptedSaveInPlaceExcusesAConflictCopy(t *testing.T) {
	own, second := "a/plan (conflict, office0, alice, 2027-01-09 1227).dwg", "a/plan (conflict, office0, alice, 2027-01-09 1227, 2).dwg"
	unrelated := []string{
		"a/plan (conflict, office1, bob, 2027-01-09 1227).dwg", "b/plan (conflict, office0, alice, 2027-01-09 1227).dwg",
		"a/plan (conflict, office0, alice, 2027-01-09 1227).dwl",
	}
	for _, testCase := range []struct {
		session  sessionRecord
		expected []string
	}{
		{sessionRecord{IsInterrupted: true, IsSavedInPlace: true}, []string{second}},
		{sessionRecord{IsInterrupted: true, IsSavedInPlace: true, IsAcknowledged: true}, []string{own, second}},
		{sessionRecord{IsInterrupted: true}, []string{own, second}},
		{sessionRecord{IsSavedInPlace: true}, []string{own, second}},
	} {
		testCase.session.Office = "office0"
		documents := []*document{{path: "a/plan.dwg", sessions: sessionLog{&testCase.session}}}
		require.Equal(t, slices.Concat(unrelated, testCase.expected), omitRecoveryCopies(slices.Concat(unrelated, []string{own, second}), documents))
	}
}
