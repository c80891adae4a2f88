package main

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// A database is a chain of rows, and one more row that has the last ID and the row count. A transaction changes both tables.
const (
	databaseDirectory = "databases"
	databaseExtension = ".db"
	databaseCount     = 24

	databaseSchema = `CREATE TABLE entry(id TEXT PRIMARY KEY, parent TEXT, payload BLOB); CREATE TABLE head(id TEXT, row_count INTEGER);
		INSERT INTO head VALUES('initial', 0);`
	// headQuery returns the last ID, or inconsistentHead.
	headQuery = `SELECT iif(row_count = (SELECT count(*) FROM entry) AND id = coalesce((SELECT id FROM entry ORDER BY rowid DESC LIMIT 1), 'initial'),
		id, 'inconsistent') FROM head;`
	inconsistentHead = "inconsistent"
	errorCorrupt     = "SQLITE_CORRUPT"
)

var journalModes = []string{"delete", "wal", "truncate", "wal"}

func getDatabasePath(index int) string {
	return fmt.Sprintf("%s/%s%d%s", databaseDirectory, getJournalMode(index), index, databaseExtension)
}

func getJournalMode(index int) string { return journalModes[index%len(journalModes)] }

// sqliteError is the standard error of a sqlite3 process.
type sqliteError string

func (e sqliteError) Error() string { return string(e) }

func (e sqliteError) getCode() string {
	for _, class := range [][2]string{
		{"malformed", errorCorrupt}, {"not a database", errorCorrupt}, {"no such table", errorCorrupt}, {"constraint", errorCorrupt},
		{"locked", "SQLITE_BUSY"}, {"readonly", "SQLITE_READONLY"}, {"I/O error", "SQLITE_IOERR"}, {"unable to open", "SQLITE_CANTOPEN"},
		{"locking protocol", "SQLITE_PROTOCOL"},
	} {
		if strings.Contains(string(e), class[0]) {
			return class[1]
		}
	}
	return "SQLITE_OTHER"
}

// sqliteProcess is one connection of the sqlite3 program, which exits at its first error.
type sqliteProcess struct {
	command     *exec.Cmd
	input       io.WriteCloser
	output      *bufio.Scanner
	diagnostics bytes.Buffer
}

func startSQLite(name string, uid int) (_ *sqliteProcess, err error) {
	p := &sqliteProcess{command: exec.Command("sqlite3", "-bail", "-batch", "-init", os.DevNull, "file:"+name+"?mode=rw")}
	p.command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(uid)}}
	p.command.Stderr = &p.diagnostics
	if p.input, err = p.command.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.output = bufio.NewScanner(output)
	return p, p.command.Start()
}

// executeSQL returns the last line that statements print.
func (p *sqliteProcess) executeSQL(statements string) (lastLine string, err error) {
	const terminator = "end of output"
	_, _ = fmt.Fprintf(p.input, "%s\n.print %s\n", statements, terminator)
	for ; p.output.Scan(); lastLine = p.output.Text() {
		if p.output.Text() == terminator {
			return lastLine, nil
		}
	}
	err = p.Close()
	return "", sqliteError(fmt.Sprint(p.diagnostics.String(), err))
}

func (p *sqliteProcess) Close() error {
	p.input.Close()
	return p.command.Wait()
}

func createDatabases(office string, mount mountShare) error {
	for index := range databaseCount {
		name := mount.resolvePath(getDatabasePath(index))
		if err := os.WriteFile(name, nil, initialMode); err != nil { // Its journals get the same mode.
			return err
		}
		if _, err := runProgram("sqlite3", name, "PRAGMA journal_mode="+getJournalMode(index)+"; BEGIN;"+databaseSchema+"COMMIT;"); err != nil {
			return err
		}
		// The office keeps the lease of this connection.
		recordEvent(event{Kind: kindQuery, Office: office, Transport: transportMount, Session: generateID(), Path: getDatabasePath(index), Content: "initial"}, nil)
	}
	return nil
}

// runDatabaseLoad starts rate connections a second until ctx ends. Its process must have no file of the mount open, because
// each child would close a copy of the descriptor.
func runDatabaseLoad(ctx context.Context, office string, mount mountShare, firstUID int, rate float64) {
	defer syscall.Umask(syscall.Umask(0))
	generateArrivals(ctx, rate, func() {
		index, userIndex := rand.N(databaseCount), rand.N(editorCount)
		if rand.N(2) == 0 { // Several connections of one office meet in its four busiest databases.
			index = (hashString(office)*len(journalModes) + rand.N(len(journalModes))) % databaseCount
		}
		s := session{identity: event{Office: office, Transport: transportMount, User: userNames[userIndex], Session: generateID(), Path: getDatabasePath(index)}}
		if !mount.isUnmounted() {
			s.useDatabase(mount, firstUID+userIndex, getJournalMode(index))
		}
	})
}

func (s *session) useDatabase(mount mountShare, uid int, journalMode string) {
	query := s.beginEvent(kindQuery)
	process, err := startSQLite(mount.resolvePath(s.identity.Path), uid)
	if err == nil {
		defer process.Close()
		query.Content, err = process.executeSQL("PRAGMA busy_timeout=2000; PRAGMA synchronous=FULL; PRAGMA wal_autocheckpoint=16;" + headQuery)
	}
	recordEvent(query, err)
	transactionCount, interval := rand.N(4), 100*time.Millisecond
	if rand.N(40) == 0 { // A connection that outlasts a lease term.
		transactionCount, interval = 8, 3*time.Second
	}
	for ; transactionCount > 0 && err == nil; transactionCount-- {
		time.Sleep(interval/2 + rand.N(interval))
		e := s.beginEvent(kindTransaction)
		if e.Parent, err = process.executeSQL("PRAGMA journal_mode=" + journalMode + "; BEGIN IMMEDIATE;" + headQuery); err == nil {
			e.Content = generateID()
			_, err = process.executeSQL(fmt.Sprintf("INSERT INTO entry VALUES('%s', '%s', randomblob(%d)); UPDATE head SET id = '%[1]s', row_count = row_count + 1; COMMIT;",
				e.Content, e.Parent, rand.N(12_000)))
		}
		recordEvent(e, err)
	}
}

// surveyDatabases records the rows of each database and of each copy in copyPaths, and then locks each database for writing.
func surveyDatabases(mount mountShare, copyPaths []string) {
	var group errgroup.Group
	group.SetLimit(surveyConcurrency)
	for _, name := range copyPaths {
		group.Go(func() error { recordDatabase(mount, name); return nil })
	}
	for index := range databaseCount {
		group.Go(func() error {
			name := getDatabasePath(index)
			recordDatabase(mount, name)
			_, err := runProgram("sqlite3", mount.resolvePath(name), "BEGIN IMMEDIATE; UPDATE head SET id = id; COMMIT;")
			recordEvent(event{Kind: kindProbe, Path: name}, err)
			return nil
		})
	}
	_ = group.Wait()
}

func recordDatabase(mount mountShare, name string) {
	e := event{Kind: kindDatabase, Path: name}
	output, err := queryLocalCopy(mount.resolvePath(name), "PRAGMA integrity_check;"+headQuery+"SELECT id FROM entry ORDER BY rowid;")
	if lines := strings.Fields(output); err == nil && (len(lines) < 2 || lines[0] != "ok") {
		err = fmt.Errorf("integrity_check of %s: %s", name, output)
	} else if err == nil {
		e.Content, e.Rows = lines[1], strings.Join(lines[2:], " ")
	}
	recordEvent(e, err)
}

// queryLocalCopy runs statements on a copy of the database and its journals, because SQLite's recovery changes them.
func queryLocalCopy(name, statements string) (string, error) {
	directory, err := os.MkdirTemp("", "audit")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	localName := filepath.Join(directory, path.Base(name))
	for _, suffix := range []string{"", "-journal", "-wal"} {
		data, err := os.ReadFile(name + suffix)
		if err == nil {
			err = os.WriteFile(localName+suffix, data, 0o600)
		}
		if err != nil && (suffix == "" || !errors.Is(err, fs.ErrNotExist)) {
			return "", err
		}
	}
	output, err := runProgram("sqlite3", localName, statements)
	return string(output), err
}
