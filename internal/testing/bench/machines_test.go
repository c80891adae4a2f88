package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// scriptedScenario runs a function on every machine.
type scriptedScenario func(e *Environment) error

func (s scriptedScenario) Run(_ context.Context, e *Environment) error { return s(e) }

func (scriptedScenario) AllowSeveralMachines() {}

// runOnMachines runs scenario once per seed, each on its own loopback address. It returns the first
// machine's report and every machine's error.
func runOnMachines(t *testing.T, seeds []uint64, scenario scriptedScenario) (*report.Report, []error) {
	network := fmt.Sprintf("127.254.%d.", rand.N(256))
	listPath, text := filepath.Join(t.TempDir(), "machines"), network+"1:7400 hub0 office0\n"
	for index := range len(seeds) - 1 {
		text += fmt.Sprintf("%s%d:7400\n", network, 2+index)
	}
	require.NoError(t, os.WriteFile(listPath, []byte(text), 0o600))
	var firstReport *report.Report
	var machines sync.WaitGroup
	errs := make([]error, len(seeds))
	for index, seed := range seeds {
		options := Options{Executable: "unused", ScratchDirectory: t.TempDir(), Seed: seed, Progress: io.Discard, MachineListPath: listPath}
		machines.Go(func() {
			_, errs[index] = Run(t.Context(), "test", scriptedScenario(func(e *Environment) error {
				if e.Group.IsFirst() {
					firstReport = e.Report
				}
				return scenario(e)
			}), options)
		})
	}
	machines.Wait()
	return firstReport, errs
}

func TestGroupExchangesValuesAndMergesReports(t *testing.T) {
	result, errs := runOnMachines(t, []uint64{1, 1, 1}, func(e *Environment) error {
		base, err := group.Broadcast(e.Group, "broadcast", 10+e.Group.Index)
		values, gatherErr := group.Gather(e.Group, "gather", base+e.Group.Index)
		for _, value := range values {
			e.AddSamples("gathered", time.Duration(value))
		}
		e.RecordError("every machine", os.ErrInvalid)
		return errors.Join(err, gatherErr)
	})
	require.NoError(t, errors.Join(errs...))
	require.EqualError(t, result.CheckViolations(), "failed operations: 3")
	require.ElementsMatch(t, []time.Duration{11, 12}, result.TakeResults().Series[0].Samples)
}

func TestFailureOfOneMachineEndsAll(t *testing.T) {
	for failingIndex := range 3 {
		for expected, fail := range map[string]func(*group.Group){"disk full": func(*group.Group) {}, "lost": (*group.Group).Close} {
			_, errs := runOnMachines(t, []uint64{1, 1, 1}, func(e *Environment) error {
				if e.Group.Index == failingIndex {
					fail(e.Group)
					return errors.New(expected)
				}
				return e.Group.WaitForAll("barrier")
			})
			for _, err := range errs {
				require.ErrorContains(t, err, expected)
			}
		}
	}
}

func TestGroupRefusesAnotherCommand(t *testing.T) {
	_, errs := runOnMachines(t, []uint64{1, 2}, func(*Environment) error { return nil })
	require.NotContains(t, errs, nil)
	require.ErrorContains(t, errors.Join(errs...), "with seed 2")
}

// Each machine has a directory of its own, which is a file system without locks or replication.
func TestMergedRecordsShowViolations(t *testing.T) {
	result, errs := runOnMachines(t, []uint64{1, 1}, func(e *Environment) error {
		o := &workload.Office{Name: fmt.Sprint("office", e.Group.Index), Mount: e.Directory, BitsPerSecond: 1}
		stale, contested := workload.NewDocument(1, "stale.dwg", workload.MinFileBytes), workload.NewDocument(1, "contested.dwg", workload.MinFileBytes)
		var errs []error
		for _, d := range []*workload.Document{stale, contested} {
			d.IsPartial, e.sharedDocuments[d.Path] = true, d
			errs = append(errs, d.Create(o))
		}
		writer := &workload.Office{Name: "office1", Mount: o.Mount, BitsPerSecond: 1, IsRemote: e.Group.IsFirst()}
		errs = append(errs, ReplaceDocuments(t.Context(), writer, writer.GetClient(0), []*workload.Document{stale}))
		session, _, err := contested.OpenForEditing(o)
		_, startErr := e.Group.AgreeOnStartTime("keep the file open for longer than the clock skew")
		var touchErr error
		if e.Group.IsFirst() {
			_, touchErr = stale.Touch(o)
		}
		return errors.Join(append(errs, err, startErr, touchErr, session.Close(), e.MergeSessions())...)
	})
	require.NoError(t, errors.Join(errs...))
	require.EqualError(t, result.CheckViolations(), "double grants: 1\nstale write-opens: 1")
}

func TestPhaseNamesItsLastParticipant(t *testing.T) {
	result, errs := runOnMachines(t, []uint64{1, 1}, func(e *Environment) error {
		return e.MeasurePhase("work", func(p *Phase) error {
			for number := 1 + e.Group.Index; number <= 10; number += 2 {
				p.FinishAfter(time.Duration(number)*time.Second, "office%d", number)
			}
			return nil
		})
	})
	var text strings.Builder
	require.NoError(t, errors.Join(append(errs, result.WriteTable(&text))...))
	require.Regexp(t, `work +[0-9.]+ +10 +6 +9 +10 +office10\n`, text.String())
}
