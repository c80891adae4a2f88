package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"time"

	"golang.org/x/sync/errgroup"
)

const surveyConcurrency = 32

// runProgram returns the standard output of a command. Its error includes both outputs.
func runProgram(program string, arguments ...string) ([]byte, error) {
	var diagnostics bytes.Buffer
	command := exec.Command(program, arguments...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%s: %w: %s%s", command, err, output, &diagnostics)
	}
	return output, err
}

func queryJSON(result any, program string, arguments ...string) error {
	output, err := runProgram(program, append(arguments, "--json")...)
	if err != nil {
		return err
	}
	return json.Unmarshal(output, result)
}

func surveyOffice(office string, mount mountShare, connectSMB connector) error {
	connected, err := connectSMB(0)
	if err != nil {
		return err
	}
	defer connected.release(nil)
	surveyPermissions(office, transportMount, mount)
	surveyPermissions(office, transportSMB, connected)
	return surveyTree(office, mount)
}

// surveyTree records every file and directory below mount.
func surveyTree(office string, mount mountShare) error {
	var group errgroup.Group
	group.SetLimit(surveyConcurrency)
	defer func() { _ = group.Wait() }()
	return fs.WalkDir(os.DirFS(string(mount)), ".", func(name string, entry fs.DirEntry, err error) error {
		e := event{Kind: kindEntry, Office: office, Path: name}
		if err != nil || entry.IsDir() {
			e.Content = getPoolID(name)
			recordEvent(e, err)
		} else {
			group.Go(func() error { recordFile(e, mount.resolvePath(name)); return nil })
		}
		return nil
	})
}

func recordFile(e event, name string) {
	data, err := os.ReadFile(name)
	if err == nil {
		e.identifyContent(data)
	}
	if hasSegments(e.Path) {
		e.Rows = listSegments(data)
	}
	if status, err := os.Stat(name); err == nil {
		e.Mode = status.Mode().Perm()
	}
	recordEvent(e, err)
}

type conflictRow struct {
	OriginalPath string    `json:"original_path"`
	CopyPath     string    `json:"copy_path"`
	SaveTime     time.Time `json:"save_time"`
	User         struct{ Office, Name string }
	Cause        string
	Listed       bool
	SetID        string `json:"set_id"`
}

// listConflicts returns all pages of the conflict list.
func listConflicts(binary string, mount mountShare) (conflicts []conflictRow, err error) {
	for cursor := ""; ; {
		var page struct {
			Conflicts []conflictRow
			Next      string
		}
		if err := queryJSON(&page, binary, "conflicts", "list", "--all", "--after="+cursor, string(mount)); err != nil {
			return nil, err
		}
		if conflicts, cursor = append(conflicts, page.Conflicts...), page.Next; cursor == "" {
			return conflicts, nil
		}
	}
}

// surveyHub records the conflict list and each document's history, and opens each document for writing.
func surveyHub(binary string, mount mountShare) error {
	conflicts, err := listConflicts(binary, mount)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(surveyConcurrency)
	var databaseCopyPaths []string
	for _, conflict := range conflicts {
		if conflict.Cause == causeDeletion {
			continue // its copy is a version that has stayed, and keeps no save
		}
		if path.Ext(conflict.CopyPath) == databaseExtension {
			databaseCopyPaths = append(databaseCopyPaths, conflict.CopyPath)
		}
		e := event{
			Kind: kindConflict, End: time.Duration(conflict.SaveTime.UnixNano()), Office: conflict.User.Office,
			User: conflict.User.Name, Path: conflict.OriginalPath, Target: conflict.CopyPath, Detail: conflict.Cause,
			Listed: conflict.Listed, InSet: conflict.SetID != "",
		}
		group.Go(func() error { recordFile(e, mount.resolvePath(e.Target)); return nil })
	}
	for index := range documentCount {
		group.Go(func() error { return surveyDocument(binary, mount, getDocumentPath(index)) })
	}
	err = group.Wait()
	surveyDatabases(mount, databaseCopyPaths)
	return err
}

func surveyDocument(binary string, mount mountShare, name string) error {
	var history struct {
		Versions []struct {
			Version, Size int
			Fence         uint64
			Kind, Path    string
			User          struct{ Office string }
			SaveTime      time.Time `json:"save_time"`
			CommitTime    time.Time `json:"commit_time"`
		}
	}
	if err := queryJSON(&history, binary, "history", "--limit", "10000", mount.resolvePath(name)); err != nil {
		return err
	}
	for _, version := range history.Versions {
		if version.Path != name { // A slow save has committed its temporary file, whose versions have other fences and numbers.
			continue
		}
		recordEvent(event{
			Kind: kindVersion, Start: time.Duration(version.SaveTime.UnixNano()), End: time.Duration(version.CommitTime.UnixNano()),
			Office: version.User.Office, Path: name, Size: version.Size, Fence: version.Fence,
			Label: label{Version: version.Version}, Detail: version.Kind,
		}, nil)
	}
	handle, err := mount.openFile(name, os.O_RDWR)
	if err == nil {
		err = handle.Close()
	}
	recordEvent(event{Kind: kindProbe, Path: name}, err)
	return nil
}
