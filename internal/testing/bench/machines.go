package bench

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"leasefs/internal/dev/devcluster"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/report"
	"leasefs/internal/testing/bench/workload"
)

// spreadScenario is a scenario that skips the operations of remote offices.
type spreadScenario interface {
	AllowSeveralMachines()
}

// runInGroup runs this machine's part of scenario. Only the first machine's report has results.
func (e *Environment) runInGroup(ctx context.Context, scenario Scenario) (*report.Report, error) {
	if _, isAllowed := scenario.(spreadScenario); !isAllowed {
		return e.Report, fmt.Errorf("--machines: the scenario %s runs only on one machine", e.Scenario)
	}
	list, err := devcluster.LoadMachineList(e.MachineListPath)
	if err != nil {
		return e.Report, fmt.Errorf("--machines: %w", err)
	}
	command := fmt.Sprintf("%s %+v with seed %d and machine list %.4x", e.Scenario, scenario, e.Seed, sha256.Sum256(fmt.Append(nil, list.Machines)))
	e.LogProgress("waiting for %d machines", len(list.Machines))
	if e.Group, err = group.Join(ctx, list, command, e.LogProgress); err != nil {
		return e.Report, err
	}
	defer e.Group.Close()
	e.sharedDocuments = map[string]*workload.Document{}
	e.AddParameter("machines", "%d, with %d hub nodes", len(list.Machines), list.HubCount)
	if e.ClockSkew, err = e.Group.CompareClocks(true); err == nil {
		err = scenario.Run(ctx, e)
	}
	if !e.Group.IsFirst() {
		_, err = e.Group.Finish(group.EncodePayload(e.TakeResults()), err)
		result := report.New(e.Scenario)
		result.AddParameter("results", "on machine %s", list.Machines[0].Address)
		return result, err
	}
	payloads, err := e.Group.Finish(nil, err)
	parts, decodeErr := group.DecodePayloads[report.Results](slices.DeleteFunc(payloads, func(payload []byte) bool { return payload == nil }), nil)
	e.AddResults(parts)
	e.AddDuration("bound on the difference between clocks", e.ClockSkew)
	return e.Report, errors.Join(err, decodeErr)
}

// prepareMachine gives the cluster in directory the keys of the first machine.
func (e *Environment) prepareMachine(directory string, officeCount int) error {
	if listedCount := e.Group.List.OfficeCount; listedCount < officeCount {
		return fmt.Errorf("--machines has %d offices, but the scenario needs %d", listedCount, officeCount)
	}
	authorityDirectory, err := devcluster.CreateAuthority(directory)
	if err != nil {
		return err
	}
	entries, err := os.ReadDir(authorityDirectory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		path := filepath.Join(authorityDirectory, entry.Name())
		content, err := os.ReadFile(path)
		if err == nil {
			content, err = group.Broadcast(e.Group, "share "+entry.Name(), content)
		}
		if err == nil {
			err = os.WriteFile(path, content, 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MergeReports moves the other machines' samples and violations to the first machine's report.
func (e *Environment) MergeReports() error {
	var own report.Results
	if !e.Group.IsFirst() {
		own = e.TakeResults()
	}
	parts, err := group.Gather(e.Group, "merge reports", own)
	e.AddResults(parts)
	return err
}

// PublishInterimReport passes the merged results so far to SaveInterimReport.
func (e *Environment) PublishInterimReport() error {
	if err := e.MergeReports(); err != nil || !e.Group.IsFirst() || e.SaveInterimReport == nil {
		return err
	}
	return e.SaveInterimReport(e.Report)
}

// MergeSessions copies all records to the first machine's documents, and checks every grant there.
// No write-open may follow it. A second call does nothing.
func (e *Environment) MergeSessions() (err error) {
	if e.sharedDocuments == nil {
		return nil
	}
	documents, logs := e.sharedDocuments, map[string][]workload.SessionRecord{}
	e.sharedDocuments = nil
	for path, d := range documents {
		d.Mutex.Lock()
		for _, record := range d.Sessions {
			logs[path] = append(logs[path], *record)
		}
		d.Mutex.Unlock()
	}
	if e.ClockSkew, err = e.Group.CompareClocks(false); err != nil {
		return err
	}
	parts, err := group.Gather(e.Group, "merge the records of write-opens", logs)
	if err != nil || !e.Group.IsFirst() {
		return err
	}
	for _, part := range parts {
		for path, records := range part {
			d := documents[path]
			if d == nil {
				return fmt.Errorf("another machine opened %s, which is not in the workload", path)
			}
			for index := range records {
				d.Sessions = append(d.Sessions, &records[index])
			}
		}
	}
	grantCount := 0
	for path, d := range documents {
		for _, record := range d.Sessions {
			if record.IsGranted {
				grantCount++
				e.RecordError(record.Office+": "+path, d.Sessions.CheckGrant(record, e.ClockSkew))
			}
		}
	}
	e.AddMetric("grants checked in the merged records", float64(grantCount), "")
	return nil
}
