package pair

import (
	"errors"
	"time"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/edge/pair/monitor"
	"leasefs/internal/edge/pair/registryclient"
	"leasefs/internal/edge/pair/stream"
)

const (
	// A primary compares the CPU shares if at least minStarvedTickCount of its last 32 ticks were late, and at most
	// monitor.MaxHealthyTickCount of the standby's. The threshold is high because a failover ends open handles.
	minStarvedTickCount = 24
	// It hands over if the standby gets minCPUShareRatio times its own share. Under equal quotas with a period of up to
	// cpuMeasurementDuration, the measurement can span two periods, and so give twice the share.
	minCPUShareRatio       = 3
	cpuMeasurementDuration = time.Second
	// comparisonTimeout is on the machine's clock. minComparisonInterval bounds the CPU time that the measurements take from the standby.
	comparisonTimeout     = 8 * time.Second
	minComparisonInterval = 15 * time.Second
	// latenessReportInterval lets a report arrive between the time at which a heartbeat is overdue and the hub's verdict.
	latenessReportInterval = 900 * time.Millisecond
	// handoverTimeout is the time in which the standby must claim an epoch, or the primary resumes.
	handoverTimeout     = 4 * time.Second
	minHandoverInterval = time.Minute
)

var errStarved = errors.New("this machine gets too little CPU time, and hands over to its standby")

// cpuComparison is one attempt to find out whether the standby can get much more CPU time than the primary does.
// The standby's punctual ticks do not show that, because it has a fraction of the primary's work.
type cpuComparison struct {
	startTime, startCPUTime time.Duration // when the ticks became late, or the previous comparison ended
	deadline                time.Duration // 0 until the standby is asked
	isAnswered              bool
	standbyShare            float64
}

// runStarvationMonitorLocked advances the run clock. A starved primary hands over to a healthy standby, and until then the standby reports it.
func (m *Machine) runStarvationMonitorLocked() {
	comparison := m.newCPUComparison()
	var nextRequestTime, nextReportTime time.Duration
	for m.monitor.Sleep(monitor.TickInterval) {
		if m.monitor.RunClock().RecordTick(); m.monitor.Now() >= nextReportTime && m.isPrimaryLateLocked() {
			nextReportTime = m.monitor.Now() + latenessReportInterval
			m.reportLatePrimaryLocked()
		}
		switch now := m.monitor.Now(); {
		case m.monitor.RunClock().CountLateTicks() <= monitor.MaxHealthyTickCount:
			comparison = m.newCPUComparison()
		case comparison.deadline == 0:
			if m.mayHandOverLocked() && m.partner.Member().GetLateTickCount() <= monitor.MaxHealthyTickCount && now >= nextRequestTime {
				nextRequestTime = now + minComparisonInterval
				m.requestStandbyShareLocked(comparison)
			}
		case comparison.isAnswered || now >= comparison.deadline:
			m.finishComparisonLocked(comparison)
			comparison = m.newCPUComparison()
		}
	}
}

// isPrimaryLateLocked is true only on a standby that can take over.
func (m *Machine) isPrimaryLateLocked() bool {
	return m.following.IsMember() && (m.partner.HasLateMessages() || m.monitor.Now() > m.following.ComputeProbeTime()+stream.ProbeMargin)
}

// reportLatePrimaryLocked makes other offices wait for this one, whose primary may be unable to send a heartbeat in time.
func (m *Machine) reportLatePrimaryLocked() {
	state := m.store.State()
	request := &api.HubRequest{
		Epoch: state.GetRank().GetEpoch(), LeaseSessionId: state.GetHistory().GetLeaseSessionId(),
		Body: &api.HubRequest_Heartbeat{Heartbeat: &api.HeartbeatRequest{IsFromStandby: true}},
	}
	m.config.Scheduler.Go(func() { _, _ = control.Call(m.config.Hub, request, registryclient.CallTimeout) }) // the next report repeats it
}

func (m *Machine) newCPUComparison() *cpuComparison {
	return &cpuComparison{startTime: m.monitor.Now(), startCPUTime: m.readCPUTime()}
}

func (m *Machine) readCPUTime() time.Duration {
	if m.config.CPU == nil {
		return 0
	}
	return m.config.CPU.ReadCPUTime()
}

func (m *Machine) mayHandOverLocked() bool {
	canStandbyClaim := m.getSenderLocked().IsPaired() && m.primaryTerm.epoch != 0 && !m.registry.IsUnreachable()
	return m.monitor.RunClock().CountLateTicks() >= minStarvedTickCount && canStandbyClaim && m.monitor.Now() >= m.handoverTime+minHandoverInterval
}

func (m *Machine) requestStandbyShareLocked(comparison *cpuComparison) {
	comparison.deadline = m.monitor.Now() + comparisonTimeout
	m.monitor.Spawn(func() {
		// An error leaves the share at 0. The stream's own calls then fail too.
		response, _ := m.partner.Call(&api.PairRequest{MeasuresCpuShare: true}, cpuMeasurementDuration+m.partner.GetCallTimeout())
		comparison.standbyShare, comparison.isAnswered = response.GetCpuShare(), true
	})
}

// finishComparisonLocked also leaves the pair if no answer has come: either the standby has failed, or this process cannot read in time.
func (m *Machine) finishComparisonLocked(comparison *cpuComparison) {
	ownShare := float64(m.readCPUTime()-comparison.startCPUTime) / float64(m.monitor.Now()-comparison.startTime)
	logger := m.monitor.Logger.With("cpu_share", ownShare, "standby_cpu_share", comparison.standbyShare, "is_answered", comparison.isAnswered)
	if comparison.isAnswered && comparison.standbyShare <= minCPUShareRatio*ownShare {
		logger.Warn("this machine is overloaded, and its standby would not be much faster")
	} else if m.mayHandOverLocked() {
		logger.Error("leaving the pair", "error", errStarved)
		m.handoverTime = m.monitor.Now()
		m.leavePairLocked(errStarved)
	}
}

// measureCPUShare blocks, and must be called without the mutex.
func (m *Machine) measureCPUShare() float64 {
	if m.config.CPU == nil {
		return 1
	}
	return m.config.CPU.MeasureCPUShare(cpuMeasurementDuration)
}

// isHandingOverLocked reports whether the machine must neither claim an epoch nor answer its partner.
func (m *Machine) isHandingOverLocked() bool {
	return m.primaryTerm != nil && m.monitor.Now() < m.handoverTime+handoverTimeout
}
