package history

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"
)

// What the checks assume of the timing of a healthy deployment.
const (
	// renewalAge bounds the age of an office's last renewal when a fault begins.
	renewalAge = 2500 * time.Millisecond
	// recoveryTime bounds how long after the end of a fault an office may still be unable to renew.
	recoveryTime = 6 * time.Second
	// continuationDelay bounds how long after a close the same user's open continues the edit session.
	continuationDelay = 3 * time.Second
	// labelDelay bounds how long an office may serve an old version without the stale label.
	labelDelay = 10 * time.Second

	never = Time(math.MaxInt64 / 2)
)

// Rule names what a violation breaks.
type Rule string

// The five promises, and the rules that follow from them.
const (
	RuleP1         Rule = "P1"         // no acknowledged save is lost
	RuleP2         Rule = "P2"         // one writer at a time, and no stale commit
	RuleP3         Rule = "P3"         // write-opens are current, and old reads are labeled
	RuleP4         Rule = "P4"         // no grant before the term and the margin have passed
	RuleP5         Rule = "P5"         // a save under an expired lease is in a named conflict copy
	RuleIntegrity  Rule = "integrity"  // a document is never missing, torn or made of bytes that nobody saved
	RuleCause      Rule = "cause"      // no conflict copy without cause
	RuleVisibility Rule = "visibility" // a head that a client replaced with an older version is kept beside the file
	RuleFileSet    Rule = "file-set"   // the members of a file set are never mixed
	RuleProgress   Rule = "progress"   // open files keep saving; after the faults, all offices agree and can edit
)

// Violation is one finding.
type Violation struct {
	Rule     Rule
	Document string
	Message  string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s: %s", v.Rule, v.Document, v.Message) }

// Check returns the violations in h, and how many cases each rule was applied to.
func Check(h *History) (violations []Violation, caseCounts map[Rule]int) {
	caseCounts = make(map[Rule]int)
	documents, outages := make(map[string]*document), make(map[string][]interval)
	savesByUser := make(map[officeUser][]*Save)
	getDocument := func(name string) *document {
		if documents[name] == nil {
			documents[name] = &document{history: h, name: name, outages: outages, savesByUser: savesByUser, caseCounts: caseCounts}
		}
		return documents[name]
	}
	for _, session := range h.Sessions {
		d := getDocument(session.Document)
		d.sessions = append(d.sessions, session)
	}
	for _, save := range h.Saves {
		d := getDocument(save.Document)
		d.saves = append(d.saves, save)
		if session := h.Sessions[save.Session]; session != nil {
			user := officeUser{session.Office, session.User}
			savesByUser[user] = append(savesByUser[user], save)
		}
	}
	for _, read := range h.Reads {
		d := getDocument(read.Document)
		d.reads = append(d.reads, read)
	}
	for _, creation := range h.Creations {
		d := getDocument(creation.Document)
		d.creations = append(d.creations, creation)
	}
	for _, move := range h.Moves {
		d := getDocument(move.Document)
		d.moves = append(d.moves, move)
	}
	for _, read := range h.SetReads {
		d := getDocument(read.Document)
		d.setReads = append(d.setReads, read)
	}
	for _, step := range h.Steps {
		d := getDocument(step.Document)
		d.steps = append(d.steps, step)
	}
	for _, final := range h.Finals {
		d := getDocument(final.Document)
		d.finals = append(d.finals, final)
	}
	for _, name := range slices.Sorted(maps.Keys(documents)) {
		d := documents[name]
		d.checkErrors()
		if len(d.creations) > 0 {
			isCreated := len(d.finals) > 0 || slices.ContainsFunc(d.creations, func(creation *Creation) bool { return creation.IsAcknowledged })
			if isCreated && d.checkProgress() {
				d.checkCreations()
			}
			violations = append(violations, d.violations...)
			continue
		}
		d.buildIndexes()
		if len(d.setReads) > 0 {
			d.checkFileSet()
			violations = append(violations, d.violations...)
			continue
		}
		d.checkIntegrity()
		d.checkExclusion()
		d.checkCommitOrder()
		d.checkWriteOpens()
		d.checkRefusals()
		d.checkLabels()
		if d.checkProgress() {
			d.checkSurvival()
			d.checkCauses()
			d.checkMoves()
		}
		violations = append(violations, d.violations...)
	}
	return violations, caseCounts
}

// document is the part of a history that concerns one name.
type document struct {
	history   *History
	name      string
	sessions  []*Session // by start of the open
	saves     []*Save    // by start
	reads     []*Read
	creations []*Creation
	moves     []*Move
	setReads  []*SetRead
	steps     []*Step // by start
	finals    []*Final
	outages   map[string][]interval // by office; a cache that all documents share

	savesByUser map[officeUser][]*Save // of all documents

	depths         map[string]int // of each save in the tree of parents
	commits        []commit       // the first observation of each, by time
	commitTimes    map[string]Time
	stepsByProcess map[string][]*Step

	violations []Violation
	caseCounts map[Rule]int
}

type officeUser struct {
	office string
	user   int
}

// verify counts one case of rule, and reports a violation unless isSatisfied.
func (d *document) verify(rule Rule, isSatisfied bool, format string, arguments ...any) {
	d.caseCounts[rule]++
	if !isSatisfied {
		d.violations = append(d.violations, Violation{rule, d.name, fmt.Sprintf(format, arguments...)})
	}
}

func formatTime(t Time) string { return time.Unix(0, int64(t)).UTC().Format("15:04:05.000") }

func (c Client) describe() string { return fmt.Sprintf("user %d on %s", c.User, c.Machine) }

func (d *document) buildIndexes() {
	slices.SortFunc(d.sessions, func(a, b *Session) int { return cmp.Compare(a.Open.Start, b.Open.Start) })
	slices.SortFunc(d.saves, func(a, b *Save) int { return cmp.Compare(a.Start, b.Start) })
	slices.SortFunc(d.steps, func(a, b *Step) int { return cmp.Compare(a.Start, b.Start) })
	d.stepsByProcess = make(map[string][]*Step)
	for _, step := range d.steps {
		d.stepsByProcess[step.Process] = append(d.stepsByProcess[step.Process], step)
	}
	d.depths = make(map[string]int)
	for _, save := range d.saves {
		d.computeDepth(save.ID)
		if save.Session == "" && save.IsAcknowledged {
			d.commits = append(d.commits, commit{save: save.ID, time: save.End})
		}
	}
	// A save leaves its office only by a commit.
	observe := func(office string, content *Content, label *Label, end Time) {
		if content == nil || d.history.Saves[content.Save] == nil {
			return
		}
		isLabeledCommitted := label != nil && !label.IsUncommitted && !label.IsBranch
		if d.getOffice(content.Save) != office || isLabeledCommitted {
			d.commits = append(d.commits, commit{save: content.Save, time: end + d.history.Settings.ClockSkew})
		}
	}
	for _, session := range d.sessions {
		if session.HasLock {
			observe(session.Office, session.Content, nil, session.Open.End)
		}
	}
	for _, read := range d.reads {
		observe(read.Office, read.Content, read.Label, read.End)
	}
	for _, final := range d.finals {
		if d.history.Saves[final.Head.Save] != nil {
			d.commits = append(d.commits, commit{save: final.Head.Save, time: never})
		}
	}
	slices.SortStableFunc(d.commits, func(a, b commit) int { return cmp.Compare(a.time, b.time) })
	d.indexCommits()
}

func (d *document) computeDepth(saveID string) int {
	if _, isKnown := d.depths[saveID]; !isKnown && d.history.Saves[saveID] != nil {
		d.depths[saveID] = 0 // ends a cycle in a damaged record
		d.depths[saveID] = d.computeDepth(d.history.Saves[saveID].Parent) + 1
	}
	return d.depths[saveID]
}

// getOffice returns the office that made a save, or "".
func (d *document) getOffice(saveID string) string {
	if save := d.history.Saves[saveID]; save != nil && d.history.Sessions[save.Session] != nil {
		return d.history.Sessions[save.Session].Office
	}
	return ""
}

// includes reports whether descendant is ancestor or derives from it.
func (d *document) includes(descendant, ancestor string) bool {
	for range d.depths[descendant] - d.depths[ancestor] {
		if d.history.Saves[descendant] == nil {
			return false
		}
		descendant = d.history.Saves[descendant].Parent
	}
	return descendant == ancestor
}

// interval is a period in which an office may have been unable to renew its leases.
type interval struct{ start, end Time }

func (d *document) listOutages(office string) (outages []interval) {
	if cached, isCached := d.outages[office]; isCached {
		return cached
	}
	var intervals []interval
	for _, fault := range d.history.Faults {
		switch {
		case fault.Kind == FaultHubMinority:
			intervals = append(intervals,
				interval{fault.Start - renewalAge, fault.Injected + recoveryTime}, interval{fault.Removed - renewalAge, fault.End + recoveryTime})
		case fault.Kind == FaultFailover && fault.Office == office:
			intervals = append(intervals, interval{fault.Start - renewalAge, fault.Injected + recoveryTime})
		case fault.Office == office || fault.Kind == FaultHub:
			intervals = append(intervals, interval{cmp.Or(fault.RenewalTime, fault.Start-renewalAge), fault.End + recoveryTime})
		}
	}
	slices.SortFunc(intervals, func(a, b interval) int { return cmp.Compare(a.start, b.start) })
	for _, next := range intervals {
		if last := len(outages) - 1; last >= 0 && next.start <= outages[last].end {
			outages[last].end = max(outages[last].end, next.end)
		} else {
			outages = append(outages, next)
		}
	}
	d.outages[office] = outages
	return outages
}

// hasOutage reports whether an office may have gone without a renewal for duration, at some time
// between start and end.
func (d *document) hasOutage(office string, duration time.Duration, start, end Time) bool {
	return slices.ContainsFunc(d.listOutages(office), func(outage interval) bool {
		return max(outage.start+duration, start) <= min(outage.end, end)+d.history.Settings.ClockSkew
	})
}

// isKnownExpired reports whether a cut had outlasted the office's term during all of call.
func (d *document) isKnownExpired(office string, call Call) bool {
	return slices.ContainsFunc(d.history.Faults, func(fault *Fault) bool {
		return fault.Kind == FaultCut && fault.Office == office &&
			fault.Injected+d.history.Settings.LeaseTerm+d.history.Settings.ClockSkew < call.Start && call.End+d.history.Settings.ClockSkew < fault.Removed
	})
}

// findContinued returns the open with which the edit session of session may have begun. An edit session
// outlasts a close by a short delay, and the loss of its machine by up to a term after the takeover.
func (d *document) findContinued(session *Session) *Session {
	first := session
	for _, earlier := range slices.Backward(d.sessions) {
		if earlier.Office != session.Office || earlier.User != session.User || earlier.Open.Start >= first.Open.Start {
			continue
		}
		use := interval{earlier.Open.Start, cmp.Or(earlier.End, never)}
		if earlier.Open.Error == "" && d.mayContinue(session.Office, use, first.Open.Start) || d.mayBeRecovered(session.Office, use, first.Open.Start) {
			first = earlier
		}
	}
	return first
}

// mayContinue reports whether the edit session of an office's use of the document may last until editTime.
func (d *document) mayContinue(office string, use interval, editTime Time) bool {
	return editTime <= use.end+continuationDelay || d.mayBeRecovered(office, use, editTime)
}

// mayBeRecovered is mayContinue for a use that the failure of a filer has ended.
func (d *document) mayBeRecovered(office string, use interval, editTime Time) bool {
	return slices.ContainsFunc(d.listOutages(office), func(outage interval) bool {
		return outage.start <= use.end+continuationDelay && editTime <= outage.end+d.history.Settings.LeaseTerm &&
			d.hasFault(office, use.start, use.end+continuationDelay, FaultFiler, FaultFailover)
	})
}

// hasFault reports whether a fault of an office or of the hub, or the recovery from it, overlaps a period.
func (d *document) hasFault(office string, start, end Time, kinds ...FaultKind) bool {
	return slices.ContainsFunc(d.history.Faults, func(fault *Fault) bool {
		return slices.Contains(kinds, fault.Kind) && cmp.Or(fault.Office, office) == office &&
			fault.Start <= end+d.history.Settings.ClockSkew && start <= fault.End+recoveryTime
	})
}
