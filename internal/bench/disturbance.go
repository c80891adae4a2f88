package bench

import (
	"context"
	"errors"
	"time"
)

// The values of MorningPeak.Victim.
const (
	VictimFiler = "filer"
	VictimHub   = "hub"
)

const (
	// For failoverTimeout after a filer is killed, its office's clients retry failed opens, as SMB clients do.
	failoverTimeout    = 15 * time.Second
	pollInterval       = 50 * time.Millisecond
	seriesAfterKill    = "15 s after the kill"
	seriesVictimOffice = "15 s after the kill, the filer's office"
)

func (r *peakRun) prepareDisturbances(ctx context.Context) error {
	addDisturbance := func(delay time.Duration, disturb func(ctx context.Context) error) {
		r.disturbances = append(r.disturbances, func(ctx context.Context, startTime time.Time) error {
			if err := sleepUntil(ctx, startTime.Add(delay)); err != nil {
				return err
			}
			return disturb(ctx)
		})
	}
	if r.LargeUploadBytes > 0 {
		o := r.offices[1]
		r.addParameter("large uploads", "%d files of %s in %s (%s)", largeUploadCount, formatBytes(r.LargeUploadBytes), o.name, o.rtt)
		documents := r.newLargeDocuments(r.LargeUploadBytes)
		if err := r.seedTree(ctx, r.cluster, map[*office][]*document{o: documents}); err != nil {
			return err
		}
		r.documents = append(r.documents, documents...)
		addDisturbance(0, func(ctx context.Context) error { return replaceDocuments(ctx, o, documents) })
	}
	if r.Backlog.LeaseCount > 0 {
		o := r.cluster.offices[r.OfficeCount+1]
		outages, err := r.startOutages(ctx, r.cluster, r.Backlog, o)
		if err != nil {
			return err
		}
		r.documents = append(r.documents, outages[0].modified...)
		addDisturbance(r.Duration/3, func(ctx context.Context) error { return r.cluster.setCut(ctx, false, o) })
	}
	if r.Victim != "" {
		addDisturbance(r.Duration/2, r.killVictim)
	}
	return nil
}

func (r *peakRun) killVictim(ctx context.Context) error {
	node := "hub0"
	if r.Victim == VictimFiler {
		statuses, err := r.cluster.readStatus(ctx)
		if err != nil {
			return err
		}
		node = statuses[r.offices[0]].Primary
	}
	r.addParameter("killed", "%s, halfway", node)
	r.killTime.Store(new(time.Now()))
	return r.cluster.runDev(ctx, "kill", node)
}

func (r *peakRun) isFailingOver(o *office) bool {
	killTime := r.killTime.Load()
	return r.Victim == VictimFiler && o == r.offices[0] && killTime != nil && time.Since(*killTime) < failoverTimeout
}

// openAcrossFailover repeats open while o has no serving filer. The time of the failed attempts counts.
func (r *peakRun) openAcrossFailover(o *office, open func() (opening, error)) (opening, error) {
	for startTime := time.Now(); ; time.Sleep(pollInterval) {
		lostTime := time.Since(startTime)
		result, err := open()
		if _, isViolation := errors.AsType[*violation](err); err == nil || isViolation || errors.Is(err, errInUse) || !r.isFailingOver(o) {
			result.waitTime += lostTime
			result.absoluteTime += lostTime
			return result, err
		}
	}
}
