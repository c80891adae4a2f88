package report

import "time"

// Results is the part of a report that one machine sends to another.
type Results struct {
	Series          []seriesSamples
	ViolationCounts map[string]int
	Examples        map[string][]string // by kind
}

type seriesSamples struct {
	Name    string
	Samples []time.Duration
}

// TakeResults removes the samples and violations from the report.
func (r *Report) TakeResults() Results {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	taken := Results{ViolationCounts: r.violationCounts, Examples: r.examples}
	for _, s := range r.series {
		taken.Series = append(taken.Series, seriesSamples{s.name, s.samples})
	}
	r.series, r.violationCounts, r.examples = nil, map[string]int{}, map[string][]string{}
	return taken
}

// AddResults merges the results of other machines.
func (r *Report) AddResults(parts []Results) {
	for _, part := range parts {
		for _, s := range part.Series {
			r.AddSamples(s.Name, s.Samples...)
		}
		r.mutex.Lock()
		for kind, count := range part.ViolationCounts {
			r.violationCounts[kind] += count
			r.addExamplesLocked(kind, part.Examples[kind]...)
		}
		r.mutex.Unlock()
	}
}
