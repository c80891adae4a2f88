// Package group connects the machines of one run, and aligns their clocks.
package group

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/dev/devcluster"
)

const (
	// joinTimeout bounds the time between the starts of the first and the last machine.
	joinTimeout     = 5 * time.Minute
	helloTimeout    = time.Minute
	redialInterval  = 500 * time.Millisecond
	clockProbeCount = 8
	// startDelay lets an agreed start time reach every machine before it passes.
	startDelay = 2 * time.Second
	// In each waitLogInterval of one step, the first machine names maxLoggedMachineCount of those that it waits for.
	waitLogInterval       = 30 * time.Second
	maxLoggedMachineCount = 5
	// stepFinish is every machine's last step, also after an error.
	stepFinish = "finish"
)

// Group is the machines of a run. They pass through the same steps in the same order. In each step, every
// machine sends a message to the first one, which answers when it has them all. Messages hold only data:
// what a machine does follows from its own command line.
//
// A nil group is a run on one machine.
type Group struct {
	List     *devcluster.MachineList
	Index    int
	listener net.Listener
	peers    []*member // the first machine has all the others; they have only the first
	// clockError bounds the difference between this machine's clock and the first machine's.
	clockError  time.Duration
	logProgress func(format string, arguments ...any)
}

// member is the connection to another machine.
type member struct {
	connection net.Conn
	encoder    *gob.Encoder
	decoder    *gob.Decoder
	machine    devcluster.Machine
	pending    *message // received and not yet answered
}

type message struct {
	Step    string // empty for a clock probe, which is answered at once
	Payload []byte
	Error   string
	Clock   time.Duration
}

// hello is the first message on a connection.
type hello struct {
	MachineIndex int
	Command      string
}

func newMember(connection net.Conn) *member {
	return &member{connection: connection, encoder: gob.NewEncoder(connection), decoder: gob.NewDecoder(connection)}
}

func (m *member) describe() string {
	return "machine " + m.machine.String()
}

func (m *member) call(request any) (response message, err error) {
	if err = m.encoder.Encode(request); err == nil {
		err = m.decoder.Decode(&response)
	}
	if err != nil {
		return response, fmt.Errorf("lost %s: %w", m.describe(), err)
	}
	if response.Error != "" {
		err = errors.New(response.Error)
	}
	return response, err
}

// receive sets pending to the machine's next step, and answers its clock probes meanwhile.
func (m *member) receive() {
	for m.pending == nil {
		var request message
		err := m.decoder.Decode(&request)
		if err == nil && request.Step == "" {
			err = m.encoder.Encode(message{Clock: ReadClock()})
		}
		if err != nil {
			m.pending = &message{Step: stepFinish, Error: "connection lost: " + err.Error()}
		} else if request.Step != "" {
			m.pending = &request
		}
	}
}

// Join takes the first address of list on which it can listen, and returns when it is connected.
// All machines must pass the same command. Cancelling ctx closes the group.
func Join(ctx context.Context, list *devcluster.MachineList, command string, logProgress func(format string, arguments ...any)) (*Group, error) {
	g := &Group{List: list, logProgress: logProgress}
	for index, machine := range list.Machines {
		if listener, err := net.Listen("tcp", machine.Address.String()); err == nil {
			g.Index, g.listener = index, listener
			break
		}
	}
	if g.listener == nil {
		return nil, fmt.Errorf("none of the %d addresses in --machines is a free port of this machine", len(list.Machines))
	}
	joinContext, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	connect := g.dialFirst
	if g.IsFirst() {
		connect = g.acceptOthers
	}
	if err := connect(joinContext, command); err != nil {
		g.Close()
		return nil, err
	}
	context.AfterFunc(ctx, g.Close)
	return g, nil
}

func (g *Group) dialFirst(ctx context.Context, command string) error {
	first := g.List.Machines[0]
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: g.List.Machines[g.Index].Address.Addr().AsSlice()}}
	for {
		connection, err := dialer.DialContext(ctx, "tcp", first.Address.String())
		if err == nil {
			g.peers = []*member{newMember(connection)}
			g.peers[0].machine = first
			return g.peers[0].encoder.Encode(hello{g.Index, command})
		}
		if SleepUntil(ctx, time.Now().Add(redialInterval)) != nil {
			return fmt.Errorf("connect to the first machine: %w", err)
		}
	}
}

func (g *Group) acceptOthers(ctx context.Context, command string) error {
	defer context.AfterFunc(ctx, func() { g.listener.Close() })()
	missing := map[int]devcluster.Machine{}
	for index, machine := range g.List.Machines[1:] {
		missing[1+index] = machine
	}
	for len(missing) > 0 {
		connection, err := g.listener.Accept()
		if err != nil {
			return fmt.Errorf("%d machines have not connected: %v: %w", len(missing), missing, errors.Join(ctx.Err(), err))
		}
		m, greeting := newMember(connection), hello{}
		err = errors.Join(connection.SetDeadline(time.Now().Add(helloTimeout)), m.decoder.Decode(&greeting), connection.SetDeadline(time.Time{}))
		m.machine = missing[greeting.MachineIndex]
		if err != nil || m.machine.Address.Addr() != connection.RemoteAddr().(*net.TCPAddr).AddrPort().Addr().Unmap() {
			connection.Close() // it is not a machine of the list
			continue
		}
		delete(missing, greeting.MachineIndex)
		if g.peers = append(g.peers, m); greeting.Command != command {
			return fmt.Errorf("%s runs %s, expected %s", m.describe(), greeting.Command, command)
		}
	}
	return nil
}

// Close closes the listener and the connections.
func (g *Group) Close() {
	g.listener.Close()
	for _, m := range g.peers {
		m.connection.Close()
	}
}

// IsFirst reports whether this machine merges the results.
func (g *Group) IsFirst() bool { return g == nil || g.Index == 0 }

// exchange runs one step. The first machine gets the others' payloads, and they get its payload. A step
// fails on all machines if one of them has finished or is at another step.
func (g *Group) exchange(request message) (payloads [][]byte, err error) {
	if !g.IsFirst() {
		response, err := g.peers[0].call(request)
		return [][]byte{response.Payload}, err
	}
	g.receiveAll(request.Step)
	for _, m := range g.peers {
		switch payloads = append(payloads, m.pending.Payload); {
		case request.Error != "":
		case m.pending.Error != "":
			request.Error = fmt.Sprintf("%s: %s", m.describe(), m.pending.Error)
		case m.pending.Step != request.Step:
			request.Error = fmt.Sprintf("%s is at step %q, expected %q", m.describe(), m.pending.Step, request.Step)
		}
	}
	var senders errgroup.Group
	for _, m := range g.peers {
		if m.pending.Step != stepFinish || request.Step == stepFinish {
			m.pending = nil
			senders.Go(func() error { return m.encoder.Encode(request) })
		}
	}
	if err = senders.Wait(); request.Error != "" {
		err = errors.New(request.Error)
	}
	return payloads, err
}

// receiveAll returns when every other machine has a pending step. It logs those that take long.
func (g *Group) receiveAll(step string) {
	received, missing := make(chan *member), slices.Clone(g.peers)
	for _, m := range g.peers {
		go func() { m.receive(); received <- m }()
	}
	for ticks := time.Tick(waitLogInterval); len(missing) > 0; {
		select {
		case m := <-received:
			missing = slices.DeleteFunc(missing, func(other *member) bool { return other == m })
		case <-ticks:
			var machines []devcluster.Machine
			for _, m := range missing[:min(len(missing), maxLoggedMachineCount)] {
				machines = append(machines, m.machine)
			}
			g.logProgress("step %q waits for %d machines, including %v", step, len(missing), machines)
		}
	}
}

// Finish is the last step. It returns the others' payloads on the first machine, and the run's first error.
func (g *Group) Finish(payload []byte, runErr error) ([][]byte, error) {
	request := message{Step: stepFinish, Payload: payload}
	if runErr != nil {
		if request.Error = runErr.Error(); g.IsFirst() {
			_, _ = g.exchange(message{Step: "abort", Error: request.Error}) // fails the step that the others wait in
		}
	}
	return g.exchange(request)
}

// WaitForAll returns when every machine has reached step.
func (g *Group) WaitForAll(step string) error {
	_, err := Broadcast(g, step, true)
	return err
}

// AgreeOnStartTime returns at the same instant on every machine, and returns that instant.
func (g *Group) AgreeOnStartTime(step string) (time.Time, error) {
	if g == nil {
		return time.Now(), nil
	}
	if err := g.WaitForAll(step); err != nil {
		return time.Time{}, err
	}
	startClock, err := Broadcast(g, step, ReadClock()+startDelay)
	startTime := time.Now().Add(min(startClock-ReadClock(), 2*startDelay))
	if err == nil {
		time.Sleep(time.Until(startTime))
	}
	return startTime, err
}

// Broadcast is a step that returns the first machine's value on every machine.
func Broadcast[Value any](g *Group, step string, value Value) (Value, error) {
	if g == nil {
		return value, nil
	}
	if g.IsFirst() {
		_, err := g.exchange(message{Step: step, Payload: EncodePayload(value)})
		return value, err
	}
	values, err := DecodePayloads[Value](g.exchange(message{Step: step}))
	if err != nil {
		return value, err
	}
	return values[0], nil
}

// Gather is a step that returns the other machines' values on the first machine, and nothing on the others.
func Gather[Value any](g *Group, step string, value Value) ([]Value, error) {
	if g == nil {
		return nil, nil
	}
	if g.IsFirst() {
		return DecodePayloads[Value](g.exchange(message{Step: step}))
	}
	_, err := g.exchange(message{Step: step, Payload: EncodePayload(value)})
	return nil, err
}

// EncodePayload panics if gob cannot encode value.
func EncodePayload(value any) []byte {
	var payload bytes.Buffer
	if err := gob.NewEncoder(&payload).Encode(value); err != nil {
		panic(fmt.Sprintf("encode a %T: %v", value, err))
	}
	return payload.Bytes()
}

// DecodePayloads takes the results of a step, and returns its err if that is not nil.
func DecodePayloads[Value any](payloads [][]byte, err error) ([]Value, error) {
	if err != nil {
		return nil, err
	}
	values := make([]Value, len(payloads))
	for index, payload := range payloads {
		if err := gob.NewDecoder(bytes.NewReader(payload)).Decode(&values[index]); err != nil {
			return nil, fmt.Errorf("decode another machine's %T: %w", values[index], err)
		}
	}
	return values, nil
}

// CompareClocks is a step that returns, on the first machine, a bound on the difference between any two
// clocks since they were aligned. With isAligning, it first aligns them.
func (g *Group) CompareClocks(isAligning bool) (skew time.Duration, err error) {
	if g == nil {
		return 0, nil
	}
	if !g.IsFirst() {
		offset, roundTrip := time.Duration(0), Never
		for range clockProbeCount {
			sendTime := ReadClock()
			response, err := g.peers[0].call(message{})
			if err != nil {
				return 0, err
			}
			if elapsed := ReadClock() - sendTime; elapsed < roundTrip {
				offset, roundTrip = response.Clock-sendTime-elapsed/2, elapsed
			}
		}
		if isAligning {
			clockOffset.Add(int64(offset))
			offset = 0
		}
		g.clockError = max(g.clockError, offset.Abs()+roundTrip/2)
	}
	clockErrors, err := Gather(g, "compare clocks", g.clockError)
	for _, clockError := range clockErrors {
		skew = max(skew, 2*clockError)
	}
	return skew, err
}

// DescribeMachine returns the address and the first nodes of this machine.
func (g *Group) DescribeMachine() string {
	if g == nil {
		return "this machine"
	}
	return g.List.Machines[g.Index].String()
}

// CountLocalFilers returns how many of the office's two filers run on this machine.
func (g *Group) CountLocalFilers(officeIndex int) int {
	if g == nil {
		return 2
	}
	return g.List.Machines[g.Index].CountFilers(officeIndex)
}

// HasLocalNode reports whether the node runs on this machine.
func (g *Group) HasLocalNode(name string) bool {
	return g == nil || slices.Contains(g.List.Machines[g.Index].Nodes, name)
}
