// Package sim runs the production hub, pair and file system code under simulated faults and checks the
// promises against what clients observed.
//
// A seed selects the topology, the workload, the faults and the order of all tasks. A run has four
// phases: start, faults under load, healing with a check of progress, and a check of the final state.
//
// Invariant: a seed replays exactly, with or without a trace.
package sim

import (
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"leasefs/internal/core/filesystem"
	"leasefs/internal/testing/sim/simcontent"
	"leasefs/internal/testing/sim/simnet"
	"leasefs/internal/testing/sim/simobjects"
	"leasefs/internal/testing/sim/simsched"
)

// Result summarizes one run.
type Result struct {
	Seed          uint64
	Violation     *Violation `json:",omitempty"`
	SimulatedTime time.Duration
	Digest        uint64         // equal for equal executions
	Counts        map[string]int // of faults, saves and other events, to show what the run covered
}

// Violation is the first failed check of a run.
type Violation struct {
	Check   string
	Time    time.Duration
	Message string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %s: %s", v.Check, v.Time, v.Message) }

type simulation struct {
	scenario scenario
	world    *simsched.World
	random   *rand.Rand
	network  *simnet.Network
	universe *simcontent.Universe
	objects  *simobjects.Store
	trace    io.Writer // nil unless tracing
	counts   map[string]int

	hubs         []*hubNode
	offices      []*office
	history      history
	faults       *faultInjector
	lastClientID filesystem.ClientID
	// isLoadRunning is false once users must finish what they are doing.
	isLoadRunning bool
}

// Run simulates one seed. It writes a trace if trace is not nil.
func Run(seed uint64, policy Policy, trace io.Writer) (result Result) {
	world := simsched.NewWorld(seed)
	s := &simulation{
		scenario: drawScenario(world.Random()), world: world, random: world.Random(), network: simnet.New(world),
		universe: &simcontent.Universe{}, trace: trace, counts: map[string]int{}, history: newHistory(),
	}
	s.scenario.Policy = policy
	s.faults = &faultInjector{simulation: s}
	s.scenario.applyFocus(seed, s.random)
	s.objects = simobjects.New(func() { world.Sleep(s.drawDuration(100 * time.Millisecond)) })
	defer func() {
		violation := s.convertPanic(recover())
		result = Result{Seed: seed, Violation: violation, SimulatedTime: world.Now(), Digest: world.Digest(), Counts: s.counts}
		s.trace = nil
		world.Close()
	}()
	s.tracef("sim", "%+v", s.scenario)
	world.Run(func() {
		s.startCluster()
		s.createDocuments()
		s.runLoadAndFaults()
		s.checkProgress()
		s.checkFinalState()
	})
	return result
}

func (s *simulation) convertPanic(value any) *Violation {
	if value == nil {
		return nil
	}
	if taskPanic, ok := value.(*simsched.Panic); ok {
		if violation, ok := taskPanic.Value.(*Violation); ok {
			return violation
		}
	}
	return &Violation{Check: "panic", Time: s.world.Now(), Message: fmt.Sprint(value)}
}

// fail ends the run, unless the policy excuses check.
func (s *simulation) fail(check, format string, arguments ...any) {
	if !s.scenario.Policy.isInForce(check) {
		s.counts["excused "+check]++
		return
	}
	panic(&Violation{Check: check, Time: s.world.Now(), Message: fmt.Sprintf(format, arguments...)})
}

func (s *simulation) tracef(source, format string, arguments ...any) {
	if s.trace != nil {
		fmt.Fprintf(s.trace, "%10.4f %s: %s\n", s.world.Now().Seconds(), source, fmt.Sprintf(format, arguments...))
	}
}

func (s *simulation) newLogger(source string) *slog.Logger {
	if s.trace == nil {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(traceWriter{s, source}, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Attr{}
			}
			return attribute
		},
	}))
}

type traceWriter struct {
	simulation *simulation
	source     string
}

func (w traceWriter) Write(line []byte) (int, error) {
	w.simulation.tracef(w.source, "%s", line[:len(line)-1])
	return len(line), nil
}

func (s *simulation) isOneIn(count int) bool { return s.random.IntN(count) == 0 }

// drawDuration returns a duration below limit, as likely to be of one order of magnitude as of the next two.
func (s *simulation) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(s.random.Int64N(int64(limit))) / pick(s.random, time.Duration(1), 10, 100)
}

func (s *simulation) sleepUpTo(limit time.Duration) { s.world.Sleep(s.drawDuration(limit)) }

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// waitUntil polls isDone and reports whether it became true within timeout.
func (s *simulation) waitUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := s.world.Now() + timeout; !isDone(); s.world.Sleep(100 * time.Millisecond) {
		if s.world.Now() > deadline {
			return false
		}
	}
	return true
}
