package main

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"slices"
	"time"
)

// A shared model is a file set with a log, which each participant keeps open for writing.
const (
	modelCount   = 3
	modelPrefix  = setDirectory + "/tower"
	logExtension = ".slog"
	logSuffix    = "_backup/session" + logExtension
)

func getModelStem(index int) string { return fmt.Sprint(modelPrefix, index) }

func (c *client) runParticipant() {
	index := rand.N(modelCount)
	if !c.ownsName(getModelStem(index)) || !c.joinedModels[index].TryLock() {
		return
	}
	defer c.joinedModels[index].Unlock()
	c.runSession(rand.N(editorCount), getModelStem(index), (*session).workInModel)
}

// workInModel appends to the log, and reads or saves the other members, for up to 20 s.
func (s *session) workInModel() error {
	name := s.identity.Path + logSuffix
	log, err := s.openFile(name, os.O_RDWR)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(rand.N(20 * time.Second)); err == nil && time.Now().Before(deadline); time.Sleep(rand.N(3 * time.Second)) {
		var size int64
		if rand.N(2) == 0 {
			err = s.editFileSet(0, rand.N(2), 50*time.Millisecond)
		} else if size, err = log.Seek(0, io.SeekEnd); err == nil {
			err = s.writeSegment(kindLogWrite, name, generateID()[:idLength-1]+"0", log, size)
		}
	}
	return cmp.Or(err, log.Close())
}

// checkModelLogs requires each acknowledged write in its log, or in a copy if its lease can have expired.
func (c segmentChecker) checkModelLogs(v *verdict) {
	paths := c.indexSegments(&verdict{})
	for _, write := range c.getSuccesses(kindLogWrite) {
		mayBeCopied := c.faults.mayHaveExpired(write)
		v.require(slices.Contains(paths[write.Content], write.Path) || mayBeCopied && len(paths[write.Content]) > 0,
			"an acknowledged write is missing from the log of a shared model", write)
	}
}
