package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path"
	"strings"
	"time"
)

// auditLogLine is a line of a hub node's audit.jsonl.
type auditLogLine struct {
	Time         time.Time
	Message      string `json:"msg"`
	Office, Name string
	DirectoryID  string `json:"directory_id"`
	Fence        uint64
}

// recordLeases records the leases on the documents, the parts and their directories from the audit logs of all hub nodes.
// An office also gets leases that no client observes: for a directory, for a commit, and for an open that has timed out.
func recordLeases(logPaths []string) error {
	documentsByName, directoriesByID := map[string]string{}, map[string]string{}
	for index := range documentCount {
		documentsByName[path.Base(getDocumentPath(index))] = getDocumentPath(index)
	}
	for index := range partCount {
		documentsByName[path.Base(getPartPath(index))] = getPartPath(index)
	}
	grantTimes, endTimes := map[auditLogLine]time.Duration{}, map[auditLogLine]time.Duration{}
	for _, logPath := range logPaths {
		data, err := os.ReadFile(logPath)
		if err != nil {
			return err
		}
		for text := range strings.Lines(string(data)) {
			var line auditLogLine
			if err := json.Unmarshal([]byte(text), &line); err != nil {
				return fmt.Errorf("decode %s: %w", logPath, err)
			}
			if document, isDocument := documentsByName[line.Name]; isDocument {
				directoriesByID[line.DirectoryID] = path.Dir(document)
			} else if line.Name != "" {
				continue
			}
			lease := auditLogLine{Office: line.Office, DirectoryID: line.DirectoryID, Name: line.Name, Fence: line.Fence}
			if line.Message == "grant" {
				grantTimes[lease] = time.Duration(line.Time.UnixNano())
			} else {
				endTimes[lease] = time.Duration(line.Time.UnixNano())
			}
		}
	}
	for lease, start := range grantTimes {
		if directory, isFound := directoriesByID[lease.DirectoryID]; isFound {
			end, hasEnded := endTimes[lease]
			if !hasEnded { // a crash can lose the line of a release
				end = math.MaxInt64
				for next, grantTime := range grantTimes {
					if next.DirectoryID == lease.DirectoryID && next.Name == lease.Name && next.Fence > lease.Fence {
						end = min(end, grantTime)
					}
				}
			}
			recordEvent(event{Kind: kindLease, Start: start, End: end, Office: lease.Office, Path: path.Join(directory, lease.Name)}, nil)
		}
	}
	return nil
}
