package main

import (
	"context"
	"errors"
	"hash/crc32"
	"math/rand/v2"
	"os"
	"path"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	transportMount = "mount"
	transportSMB   = "smb"
	offlineMarker  = "OFFLINE - files may be stale.txt"

	maximumConcurrency = 150 // Of each kind of operation, in each client. Further arrivals are dropped.
	readerIndex        = 1   // The user who reads, and who never edits without a handle.
)

// client generates one office's load through one transport.
type client struct {
	office, transport string
	connect           connector
	largePercent      int
	editing           [documentCount]sync.Mutex // Stands in for the share modes between the users of an office.
	editingSets       [setCount]sync.Mutex
	joinedModels      [modelCount]sync.Mutex
	bursting          sync.Mutex
}

// createTree creates the directories and the first version of each document.
func createTree(office string, mount mountShare, connectSMB connector) error {
	defer syscall.Umask(syscall.Umask(0))
	directories := []string{poolDirectory, claimDirectory, setDirectory, databaseDirectory, permissionDirectory}
	directories = append(directories, unflushedDirectory, assemblyDirectory, blockDirectory, revertDirectory)
	for _, stem := range listSetStems() {
		for _, suffix := range getMemberSuffixes(stem) {
			directories = append(directories, path.Dir(stem+suffix))
		}
	}
	for index := range projectCount {
		directories = append(directories, path.Dir(getDocumentPath(index)))
	}
	for _, directory := range directories {
		if err := os.MkdirAll(mount.resolvePath(directory), 0o777); err != nil {
			return err
		}
	}
	for index := range documentCount {
		s := session{share: mount, identity: event{Office: office, Transport: transportMount, Path: getDocumentPath(index)}}
		if err := s.createFile(generateID()); err != nil {
			return err
		}
	}
	for index := range modelCount {
		if err := os.WriteFile(mount.resolvePath(getModelStem(index)+logSuffix), make([]byte, minimumSegmentSize), initialMode); err != nil {
			return err
		}
	}
	for _, stem := range listSetStems() {
		s := session{share: mount, identity: event{Office: office, Transport: transportMount, Path: stem}}
		if err := s.editFileSet(os.O_CREATE|os.O_EXCL, 1, 0); err != nil {
			return err
		}
	}
	connected, err := connectSMB(0)
	if err != nil {
		return err
	}
	defer connected.release(nil)
	return errors.Join(createPermissionFiles(transportMount, mount), createPermissionFiles(transportSMB, connected), createDatabases(office, mount),
		createAssembly(office, mount))
}

// runLoad starts editRate edits and as many reads a second until ctx ends, and waits for them.
func (c *client) runLoad(ctx context.Context, editRate float64) {
	defer syscall.Umask(syscall.Umask(0))
	var generators sync.WaitGroup
	generators.Go(func() { generateArrivals(ctx, editRate, c.runEditor) })
	generators.Go(func() { generateArrivals(ctx, editRate, c.runReader) })
	generators.Go(func() { generateArrivals(ctx, editRate/8, c.runSetEditor) })
	generators.Go(func() { generateArrivals(ctx, editRate/8, c.runPermissionUser) })
	generators.Go(func() {
		generateArrivals(ctx, editRate/5, func() { c.runSession(0, "", (*session).changeNamespace) })
	})
	generators.Go(func() {
		generateArrivals(ctx, 1, func() { c.runSession(readerIndex, offlineMarker, (*session).lookUpMarker) })
	})
	generators.Go(func() { generateArrivals(ctx, 0.3, c.runParticipant) })
	generators.Go(func() { generateArrivals(ctx, 0.05, c.runDocumentBurst) })
	generators.Go(func() { generateArrivals(ctx, 0.01, c.runAssemblyBurst) })
	generators.Go(func() {
		generateArrivals(ctx, 0.2, func() {
			c.runSession(blockedUserIndex, path.Join(blockDirectory, generateID()), (*session).writeAsBlockedUser)
		})
	})
	if c.transport == transportSMB {
		generators.Go(func() {
			generateArrivals(ctx, 0.4, func() {
				c.runSession(0, path.Join(unflushedDirectory, generateID()+".dat"), (*session).writeWithoutFlush)
			})
		})
	}
	generators.Wait()
}

// generateArrivals calls operation on a Poisson schedule that does not wait for earlier calls.
func generateArrivals(ctx context.Context, rate float64, operation func()) {
	var group errgroup.Group
	group.SetLimit(maximumConcurrency)
	defer func() { _ = group.Wait() }()
	for next := time.Now(); ; {
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
		select {
		case <-ctx.Done():
			return
		case <-time.After(time.Until(next)):
			group.TryGo(func() error { operation(); return nil })
		}
	}
}

func (c *client) runSession(userIndex int, name string, operation func(*session) error) {
	connected, err := c.connect(userIndex)
	if errors.Is(err, errNotMounted) {
		return
	} else if err != nil {
		recordEvent(event{Kind: kindConnect, Office: c.office, Transport: c.transport}, err)
		return
	}
	identity := event{Office: c.office, Transport: c.transport, User: userNames[userIndex], Session: generateID(), Path: name}
	connected.release(operation(&session{share: connected, identity: identity, largePercent: c.largePercent}))
}

// pickDocument draws from a Zipf distribution. Half of the draws use a ranking that all offices share.
func (c *client) pickDocument() int {
	rank := int(rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 4, documentCount-1).Uint64())
	return (rank + rand.N(2)*hashString(c.office)) % documentCount
}

func hashString(text string) int { return int(crc32.ChecksumIEEE([]byte(text)) % 1009) }

// ownsName assigns each name to one of an office's two clients, which share no memory.
func (c *client) ownsName(name string) bool {
	return (hashString(c.office+name)%2 == 0) == (c.transport == transportSMB)
}

func (c *client) runSetEditor() {
	index, saveCount, interval := rand.N(setCount), 1+rand.N(2), 200*time.Millisecond
	if !c.ownsName(getSetStem(index)) || !c.editingSets[index].TryLock() {
		return
	}
	defer c.editingSets[index].Unlock()
	if rand.N(6) == 0 { // A session that outlasts a lease term.
		saveCount, interval = 8, 3*time.Second
	}
	c.runSession(rand.N(editorCount), getSetStem(index), func(s *session) error { return s.editFileSet(0, saveCount, interval) })
}

// runEditor edits a document that nobody in the office is editing.
func (c *client) runEditor() {
	for range 100 {
		index := c.pickDocument()
		name := getDocumentPath(index)
		if !c.ownsName(name) || !c.editing[index].TryLock() {
			continue
		}
		userIndex, saveCount, interval := rand.N(editorCount), rand.N(3), 200*time.Millisecond
		if path.Ext(name) == styleNoHandle {
			userIndex = 0
		}
		if rand.N(50) == 0 { // A session that outlasts a lease term.
			saveCount = 1 + rand.N(12)
			interval = 25 * time.Second / time.Duration(saveCount)
		}
		c.runSession(userIndex, name, func(s *session) error { return s.editDocument(saveCount, interval) })
		c.editing[index].Unlock()
		return
	}
}

func (c *client) runReader() {
	var pause time.Duration
	if rand.N(10) == 0 {
		pause = 2 * time.Second
	}
	c.runSession(readerIndex, getDocumentPath(c.pickDocument()), func(s *session) error { return s.readDocument(pause) })
}

func (s *session) lookUpMarker() error {
	e := s.beginEvent(kindMarker)
	_, err := s.Stat(e.Path)
	recordEvent(e, err)
	return err
}
