package sim

import (
	"errors"
	"fmt"
	"time"

	"leasefs/internal/dev/editor/program"
)

// firstSharedUID is the first account of the uncooperative editors. Every office has the same accounts.
const firstSharedUID = 2000

// computer implements program.Host for one run of an uncooperative editor.
type computer struct {
	simulation   *simulation
	office       *office
	uid          uint32
	path         string
	hasConnected bool
	base         *save // what the buffer derives from
}

func (s *simulation) runUncooperativeEditors(o *office) {
	for ; s.isLoadRunning; s.sleepUpTo(s.scenario.ThinkTime) {
		host := &computer{
			simulation: s, office: o, uid: firstSharedUID + s.random.Uint32N(s.scenario.AccountCount), path: pick(s.random, s.history.uncooperativePaths...),
		}
		s.counts["activity uncooperative"]++
		program.RunUncooperativeEditor(host, host.path, s.random)
	}
}

func (h *computer) String() string { return fmt.Sprintf("%s/user%d", h.office.name, h.uid) }

func (h *computer) Connect(isBackground bool) program.Connection {
	if !isBackground && h.hasConnected && h.simulation.isOneIn(3) { // a laptop takes its buffer to another office
		h.office = pick(h.simulation.random, h.simulation.offices...)
	}
	h.hasConnected = true
	return &connection{simulation: h.simulation, office: h.office, uid: h.uid}
}

func (h *computer) Sleep(limit time.Duration) { h.simulation.sleepUpTo(limit) }

func (h *computer) Stall() { h.simulation.stall() }

func (s *simulation) stall() {
	if s.isLoadRunning {
		s.sleepUpTo(s.scenario.MaxStall)
	}
}

func (h *computer) IsRunning() bool { return h.simulation.isLoadRunning }

func (h *computer) RunExclusively(function func()) {
	if key := (officePath{h.office, h.path}); !h.simulation.history.isPathInUse[key] {
		h.simulation.history.isPathInUse[key] = true
		function()
		delete(h.simulation.history.isPathInUse, key)
	}
}

func (h *computer) Load(data []byte) bool {
	loaded := h.simulation.history.parseSave(string(data))
	if loaded != nil {
		h.base = loaded
		h.simulation.tracef(h.String(), "LOADED %s", loaded)
	}
	return loaded != nil
}

func (h *computer) Save(write func(data []byte, acknowledge func(known []byte)) error) {
	saved := h.simulation.addSave(&save{parent: h.base, office: h.office, uid: h.uid, author: h.String(), path: h.path, isBlind: true})
	h.base = saved
	err := write([]byte(saved.formatData()), func(known []byte) {
		saved.known = h.simulation.history.parseSave(string(known))
		h.simulation.counts["saves of uncooperative editors"]++
		h.simulation.acknowledgeSave(saved)
	})
	if errors.Is(err, program.ErrAfterDeletion) {
		h.simulation.history.deleted = append(h.simulation.history.deleted, saved)
	}
	if saved.hasFailed = err != nil; saved.acknowledgeTime == 0 {
		h.simulation.counts["failed saves of uncooperative editors"]++
	}
}
