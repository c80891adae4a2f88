package sim

import (
	"time"

	"leasefs/internal/dev/editor/program"
)

// reconnectTimeout is how long an SMB client waits for a machine that serves.
const reconnectTimeout = 20 * time.Second

// connection implements program.Connection. Its editor runs outside the filers, and so survives them.
type connection struct {
	simulation *simulation
	office     *office
	uid        uint32
	current    *client // nil before the first call
}

func (n *connection) Run(function func(program.Client) error) error {
	if previous := n.current; previous == nil || previous.isDisconnected || previous.mount.hasEnded() {
		if previous != nil {
			n.simulation.counts["reconnects"]++
			n.simulation.stall()
		}
		var m *mount
		if !n.simulation.waitUntil(reconnectTimeout, func() bool {
			m = n.office.selectMount()
			return m != nil
		}) {
			return program.ErrDisconnected
		}
		n.current = n.simulation.newClient(m, n.uid)
		if n.current.isUncooperative, n.current.caller.IsRemote = true, true; previous != nil {
			n.simulation.tracef(previous.String(), "reconnects as %s", n.current)
		}
	}
	c := n.current
	return c.runOnMount(func() error { return function(c) })
}

func (*connection) IsRemote() bool { return true }

func (n *connection) Close() {
	if c := n.current; c != nil {
		_ = c.runOnMount(func() error { // a machine that has stopped has no files to close
			c.disconnect()
			return nil
		})
	}
}

// runOnMount runs function in the process of the client's mount.
func (c *client) runOnMount(function func() error) (err error) {
	isDone, deadline := false, c.simulation.world.Now()+clientTimeout
	c.mount.process.Go(func() { err, isDone = function(), true })
	for delay := 100 * time.Microsecond; !isDone; delay = min(2*delay, 100*time.Millisecond) {
		if c.mount.process.IsKilled() {
			return program.ErrDisconnected
		}
		if c.simulation.world.Sleep(delay); c.simulation.world.Now() > deadline {
			c.simulation.fail("progress", "a call of %s did not return within %s", c, clientTimeout)
		}
	}
	return err
}
