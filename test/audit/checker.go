package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"
)

// Tolerances, each derived from a figure in the documentation.
const (
	clockTolerance       = 200 * time.Millisecond // Between machines, and for a fault to take effect.
	renewalAge           = 2 * time.Second        // The last renewal before a fault: one heartbeat, a round trip and queueing.
	reopenWindow         = 2 * time.Second        // "Within about a second of the same user's close."
	recoveryTime         = 5 * time.Second        // From a repair until work resumes. The target is 3 s on an idle cluster.
	syncDelay            = 500 * time.Millisecond // The release of a handle is not acknowledged, so a crash can lose it.
	midSaveTimeout       = 4 * time.Second        // A temporary file keeps a closed document locked for 3 s. Its release needs a round trip.
	abandonedSaveTimeout = 2 * time.Minute        // The longest time for which a temporary file counts as a save in progress.
	maximumCommitDelay   = 30 * time.Second       // A saved member of a file set waits for the next: "The wait ends after 30 s."
	labelDelay           = 10 * time.Second       // "A version that is 10 s out of date is labeled stale."
)

// history is a record by kind, with its faults.
type history struct {
	term, regrantWait time.Duration
	byKind            map[string][]event // In order of Start.
	injectedFaults    *timeline
	faults            *timeline // Also has the outages that only the offline marker shows.
}

// checker adds the indexes that the rules on documents need.
type checker struct {
	history
	writes        map[string]event // By content: the save event, or the write event if the client was killed.
	writesByPath  map[string][]event
	opensByPath   map[string][]event
	holds         map[string][]event // By path: write-opens, with the lifetime of the handle, and the kind of its last event in Detail.
	versions      map[string][]event // By path, in order of version, with Content set.
	leases        map[string][]event // By path.
	vacates       map[string][]event // By session.
	sessionStarts map[string]time.Duration
	isAborted     map[string]bool // By session: the close of a write handle has failed.
}

// verdict counts the cases to which a rule applied, and describes those that violate it.
type verdict struct {
	caseCount int
	findings  []string
}

func (v *verdict) require(condition bool, message string, evidence ...event) {
	v.caseCount++
	if !condition {
		for _, e := range evidence {
			message += "\n    " + e.String()
		}
		v.findings = append(v.findings, message)
	}
}

func newChecker(events []event, term time.Duration) *checker {
	c := &checker{
		history: history{term: term, regrantWait: term * 11 / 9, byKind: map[string][]event{}},
		writes:  map[string]event{}, isAborted: map[string]bool{},
		sessionStarts: map[string]time.Duration{}, leases: map[string][]event{}, vacates: map[string][]event{},
		writesByPath: map[string][]event{}, opensByPath: map[string][]event{}, holds: map[string][]event{}, versions: map[string][]event{},
	}
	slices.SortStableFunc(events, func(a, b event) int { return cmp.Compare(a.Start, b.Start) })
	holdIndexes := map[string]int{} // By session, while its handle is open.
	for _, e := range events {
		c.byKind[e.Kind] = append(c.byKind[e.Kind], e)
		c.sessionStarts[e.Session] = cmp.Or(c.sessionStarts[e.Session], e.Start)
		if index, isOpen := holdIndexes[e.Session]; isOpen && e.Kind != kindVacate {
			c.holds[e.Path][index].End, c.holds[e.Path][index].Detail = e.Start, e.Kind
		}
		if e.Kind == kindClose {
			delete(holdIndexes, e.Session)
		} else if e.Kind == kindOpen && e.Error == "" {
			e.Start, holdIndexes[e.Session] = e.End, len(c.holds[e.Path])
			c.holds[e.Path] = append(c.holds[e.Path], e)
		}
	}
	for _, e := range c.byKind[kindAbort] {
		c.isAborted[e.Session] = true
	}
	c.injectedFaults = newTimeline(c.byKind[kindFault], term, c.regrantWait)
	c.faults = c.injectedFaults.addUnplannedOutages(c.getSuccesses(kindMarker))
	for _, e := range c.getEvents(kindWrite, kindSave) {
		c.writes[e.Content] = e
	}
	for _, e := range c.byKind[kindOpen] {
		c.opensByPath[e.Path] = append(c.opensByPath[e.Path], e)
	}
	for _, e := range c.byKind[kindLease] {
		c.leases[e.Path] = append(c.leases[e.Path], e)
	}
	for _, e := range c.byKind[kindVacate] {
		c.vacates[e.Session] = append(c.vacates[e.Session], e)
	}
	for _, e := range c.writes {
		c.writesByPath[e.Path] = append(c.writesByPath[e.Path], e)
	}
	isVisible, isRejected := map[string]bool{}, map[string]bool{}
	for _, entry := range c.byKind[kindEntry] {
		isVisible[entry.Path] = true
	}
	for _, conflict := range c.byKind[kindConflict] {
		if conflict.Detail == causeLeaseLost && isVisible[conflict.Target] && !conflict.InSet && conflict.Path == c.writes[conflict.Content].Path {
			isRejected[conflict.Content] = true
		}
	}
	slices.SortFunc(c.byKind[kindVersion], func(a, b event) int { return a.Label.Version - b.Label.Version })
	for _, version := range c.byKind[kindVersion] {
		if version.Content = c.identifyVersion(version); version.Content != "" && isRejected[version.Content] {
			continue // The history can list a rejected save, which has never been the head.
		}
		c.versions[version.Path] = append(c.versions[version.Path], version)
	}
	return c
}

// identifyVersion returns the content of the latest write with the office and size of version, or "".
func (c *checker) identifyVersion(version event) string {
	var latest event
	for _, write := range c.writesByPath[version.Path] {
		if write.Size == version.Size && write.Office == version.Office && write.Start <= version.Start+clockTolerance && write.Start >= latest.Start {
			latest = write
		}
	}
	return latest.Content
}

func (h *history) getEvents(kinds ...string) (events []event) {
	for _, kind := range kinds {
		events = append(events, h.byKind[kind]...)
	}
	return events
}

func (h *history) getSuccesses(kinds ...string) []event {
	return slices.DeleteFunc(h.getEvents(kinds...), func(e event) bool { return e.Error != "" })
}

// getHead returns the last version of path that was committed before deadline.
func (c *checker) getHead(path string, deadline time.Duration) (head event) {
	for _, version := range c.versions[path] {
		if version.End < deadline {
			head = version
		}
	}
	return head
}

// addAncestors adds content, and all saves from which it derives, to set.
func (c *checker) addAncestors(set map[string]bool, content string) {
	for ; content != "" && !set[content]; content = c.writes[content].Parent {
		set[content] = true
	}
}

// isAtLeast reports whether content is that of version or a later one, or derives from such content.
func (c *checker) isAtLeast(content string, version event) bool {
	later := c.versions[version.Path][slices.Index(c.versions[version.Path], version):]
	if save := c.writes[content]; save.End > version.End && slices.ContainsFunc(later[1:], func(e event) bool { return c.isDerived(e.Content, content) }) {
		return true // It has replaced version, and a later save has superseded it before its commit.
	}
	for ; content != ""; content = c.writes[content].Parent {
		creation := c.writes[content] // A client that creates a document has found it missing.
		if slices.ContainsFunc(later, func(e event) bool { return e.Content == content }) ||
			creation.Parent == "" && creation.Start > version.End && c.findInterruptedSave(creation).Content != "" {
			return true
		}
	}
	return false
}

func (e event) overlaps(start, end time.Duration) bool { return e.Start <= end && start <= e.End }

func (e event) isAcknowledged() bool { return e.Kind == kindSave && e.Error == "" }

func isConflictCopy(name string) bool { return strings.Contains(name, " (conflict, ") }

// writeReport prints the counts of calls and the verdict of each rule. It fails if any rule has a finding.
func writeReport(output io.Writer, c *checker) error {
	counts := map[string]int{}
	for kind, events := range c.byKind {
		for _, e := range events {
			result := cmp.Or(e.Error, "ok")
			if e.Error == "" && (kind == kindFault || kind == kindConflict) {
				result = e.Detail
			}
			if e.Listed {
				result += ", listed"
			}
			counts[fmt.Sprintf("%-11s %-5s %s", kind, e.Transport, result)]++
		}
	}
	var summary strings.Builder
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(&summary, "%-36s %7d\n", key, counts[key])
	}
	findingCount := 0
	for _, name := range slices.Sorted(maps.Keys(rules)) {
		var v verdict
		rules[name](c, &v)
		for _, finding := range v.findings {
			fmt.Fprintf(output, "FINDING %s: %s\n", name, finding)
		}
		fmt.Fprintf(&summary, "rule %-16s %7d cases %5d findings\n", name, v.caseCount, len(v.findings))
		findingCount += len(v.findings)
	}
	fmt.Fprint(output, &summary)
	fmt.Fprintf(output, "total: %d saves, %d transactions, %d faults, %d findings\n",
		len(c.getSuccesses(kindSave, kindSetSave)), len(c.getSuccesses(kindTransaction)), len(c.byKind[kindFault]), findingCount)
	if findingCount > 0 {
		return fmt.Errorf("the record has %d findings", findingCount)
	}
	return nil
}
