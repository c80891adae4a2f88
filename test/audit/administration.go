package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strconv"
	"time"
)

// An administrator blocks and unblocks one user, who keeps writing in blockDirectory in all offices. Another user damages the files
// in a subdirectory of revertDirectory, and the administrator reverts that.
const (
	blockDirectory  = "blocked"
	revertDirectory = "reverts"
	blockDelay      = 5 * time.Second // "In all connected offices within 5 s."

	firstSMBUID = 61001 // Of `leasefs dev up --smb`.
)

// writeAsBlockedUser creates a file, and saves it several times through one handle.
func (s *session) writeAsBlockedUser() (err error) {
	e := s.beginEvent(kindBlockable)
	s.handle, err = s.openFile(e.Path, os.O_RDWR|os.O_CREATE|os.O_EXCL)
	if recordEvent(e, err); err != nil {
		return err
	}
	defer s.handle.Close()
	for remaining := rand.N(5); remaining > 0 && err == nil; remaining-- {
		time.Sleep(rand.N(6 * time.Second))
		e = s.beginEvent(kindBlockable)
		e.Target = "handle"
		err = s.overwriteFile([]byte(generateID()))
		recordEvent(e, err)
	}
	return err
}

// runCommand runs a command of leasefs in office, and records e with its result.
func (c *localCluster) runCommand(e event, arguments ...string) error {
	e.Start = getTime()
	_, err := runProgram(c.binary, append(arguments, "--directory", c.directory, "--office", e.Office)...)
	recordEvent(e, err)
	return err
}

// repeatBlocks blocks the user of one transport at a time, from any office, until ctx ends.
func (c *localCluster) repeatBlocks(ctx context.Context, offices []officeStatus, firstUID int) {
	for ; ctx.Err() == nil; time.Sleep(blockDelay + rand.N(2*blockDelay)) {
		transport, uid := transportMount, firstUID+blockedUserIndex
		if rand.N(2) == 0 {
			transport, uid = transportSMB, firstSMBUID+blockedUserIndex
		}
		_ = c.runCommand(event{Kind: kindBlock, Office: pickElement(offices).Name, Transport: transport}, "user", "block", strconv.Itoa(uid))
		time.Sleep(blockDelay + rand.N(3*blockDelay))
		for ctx.Err() == nil && c.runCommand(event{Kind: kindUnblock, Office: pickElement(offices).Name, Transport: transport}, "user", "unblock", strconv.Itoa(uid)) != nil {
			time.Sleep(time.Second)
		}
	}
}

// commandChecker has the rules on an administrator's commands.
type commandChecker struct{ *history }

// checkBlocks requires that a change fails while its user is blocked, and is not denied while the user is not.
// A command is in force once its office can have heard of it, also after later faults.
func (c commandChecker) checkBlocks(v *verdict) {
	commands := c.getEvents(kindBlock, kindUnblock)
	for _, change := range c.byKind[kindBlockable] {
		var last event
		for _, command := range commands {
			if command.Transport == change.Transport && command.Start < change.End && command.Start > last.Start {
				last = command
			}
		}
		if last.Error != "" || change.Start < c.faults.getCommitDeadline(event{Office: change.Office, Start: last.Start, End: last.End}) {
			continue
		}
		if last.Kind == kindBlock {
			v.require(change.Error != "", "a blocked user changed a file", last, change)
		} else if change.Target == "" {
			isDenied := change.Error == "EPERM" || change.Error == "EACCES" && change.Transport == transportMount
			v.require(!isDenied || c.faults.hasFault("", change.Start-c.regrantWait, change.End, disconnections...), "a user who is not blocked was denied", last, change)
		}
	}
}

// repeatReverts returns the directories in which it has damaged files and tried a revert. It uses only SMB, because
// starting a command would close a copy of each descriptor of a mount.
func (c *localCluster) repeatReverts(ctx context.Context, status clusterStatus) (directories []string) {
	var clients []*client
	for _, office := range status.Offices {
		clients = append(clients, &client{office: office.Name, transport: transportSMB, connect: newSMBConnector([]string{office.getSMBAddress()}, status.SMBPassword)})
	}
	for ; ctx.Err() == nil; time.Sleep(rand.N(4 * time.Second)) {
		directory, author, suspect := path.Join(revertDirectory, generateID()), pickElement(clients), pickElement(clients)
		var isCreated bool
		author.runSession(0, directory, func(s *session) error {
			err := s.createOriginals()
			isCreated = err == nil
			return err
		})
		if !isCreated {
			continue
		}
		directories = append(directories, directory)
		time.Sleep(rand.N(3 * time.Second))
		suspect.runSession(suspectUserIndex, directory, (*session).damageOriginals)
		author.runSession(0, directory, func(s *session) error { return s.writeRevertFile(kindOriginal, "edited.dat", os.O_TRUNC) })
		time.Sleep(rand.N(2 * time.Second))
		_ = c.revertDirectory(kindRevert, pickElement(clients).office, directory)
	}
	return directories
}

func (c *localCluster) revertDirectory(kind, office, directory string) error {
	return c.runCommand(event{Kind: kind, Office: office, Path: directory},
		"revert", "/"+directory, "--user", strconv.Itoa(firstSMBUID+suspectUserIndex), "--since", "24h")
}

func (s *session) writeRevertFile(kind, name string, flags int) error {
	e := s.beginEvent(kind)
	e.Path, e.Content = path.Join(e.Path, name), generateID()
	data, _ := generateContent(e.Content, e.Content, 4096)
	err := s.writeFile(e.Path, flags, data, false)
	recordEvent(e, err)
	return err
}

func (s *session) createOriginals() error {
	err := s.Mkdir(s.identity.Path, 0o777)
	for _, stem := range []string{"overwritten", "renamed", "deleted", "replaced", "encrypted", "edited"} {
		if err == nil {
			err = s.writeRevertFile(kindOriginal, stem+".dat", os.O_CREATE|os.O_EXCL)
		}
	}
	return err
}

func (s *session) damageOriginals() (err error) {
	resolve := func(name string) string { return path.Join(s.identity.Path, name) }
	e := s.beginEvent(kindDamage)
	e.Path = resolve("all")
	steps := []func() error{
		func() error { return s.writeRevertFile(kindDamage, "overwritten.dat", os.O_TRUNC) },
		func() error { return s.writeRevertFile(kindDamage, "edited.dat", os.O_TRUNC) },
		func() error { return s.writeRevertFile(kindDamage, "note.dat", os.O_CREATE) },
		func() error { return s.Rename(resolve("renamed.dat"), resolve("moved.dat")) },
		func() error { return s.Remove(resolve("deleted.dat")) },
		func() error {
			return errors.Join(s.writeRevertFile(kindDamage, "new.tmp", os.O_CREATE), s.Rename(resolve("new.tmp"), resolve("replaced.dat")))
		},
		func() error {
			return errors.Join(s.writeRevertFile(kindDamage, "encrypted.dat", os.O_TRUNC), s.Rename(resolve("encrypted.dat"), resolve("encrypted.dat.locked")))
		},
	}
	for _, index := range rand.Perm(len(steps)) {
		err = errors.Join(err, steps[index]())
	}
	recordEvent(e, err)
	return err
}

// checkReverts requires that the last revert of a directory leaves the author's last saves under their names, and nothing of the other user's.
// If a lease can have expired, the author's save may be a conflict copy.
func (c commandChecker) checkReverts(v *verdict) {
	isReverted, mayHaveConflict, originals, isDamage := map[string]bool{}, map[string]bool{}, map[string]event{}, map[string]bool{}
	for _, revert := range c.byKind[kindLastRevert] {
		v.require(revert.Error == "", "a revert failed after all faults had ended", revert)
		isReverted[revert.Path] = revert.Error == ""
	}
	for _, e := range c.getEvents(kindOriginal, kindDamage) {
		mayHaveConflict[path.Dir(e.Path)] = mayHaveConflict[path.Dir(e.Path)] || c.faults.mayHaveLostLease(e)
		if e.Kind == kindOriginal {
			originals[e.Path] = e
		} else if e.Content != "" {
			isDamage[e.Content] = true
		}
	}
	paths, isSeen := map[string][]string{}, map[string]bool{}
	for _, entry := range c.getSuccesses(kindEntry) {
		if !isReverted[path.Dir(entry.Path)] || isSeen[entry.Path] {
			continue
		}
		if isSeen[entry.Path] = true; !entry.Torn {
			paths[entry.Content] = append(paths[entry.Content], entry.Path)
		}
		original, isOriginalName := originals[entry.Path]
		v.require(!isDamage[entry.Content] && (isOriginalName || isConflictCopy(entry.Path)) || original.Error != "" && !isRefusal(original.Error),
			"a reverted user's change remains", entry)
	}
	for name, original := range originals {
		if directory := path.Dir(name); isReverted[directory] && original.Error == "" {
			v.require(slices.Contains(paths[original.Content], name) || mayHaveConflict[directory] && len(paths[original.Content]) > 0,
				fmt.Sprintf("a revert did not restore or keep a colleague's save, which is in %q", paths[original.Content]), original)
		}
	}
}
