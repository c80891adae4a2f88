package faulttest

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"leasefs/internal/admin"
	"leasefs/internal/dev/editor/program"
	"leasefs/internal/testing/history"
)

const fileSetCount = 4

func getFileSet(index int) (stem string, format program.SetFormat) {
	return fmt.Sprintf("%s/roads%d", uncooperativeRoot, index), program.SetFormats[index%len(program.SetFormats)]
}

// generateMemberID returns an ID that sorts after those of members, so that the greatest ID is the newest save.
func generateMemberID(members []string) string {
	var depth int
	_, _ = fmt.Sscanf(slices.Max(members), "%d-", &depth) // 0 for a new set
	return fmt.Sprintf("%09d-%s", depth+1, generateID())
}

// listInitialMembers returns the first save of each member of the file sets, by path.
func listInitialMembers() map[string]*history.Save {
	saves := make(map[string]*history.Save)
	for setIndex := range fileSetCount {
		stem, format := getFileSet(setIndex)
		members := make([]string, len(format.Extensions))
		for index, extension := range format.Extensions {
			if parent := slices.Max(members); !format.IsJournal(index) {
				members[index] = generateMemberID(members)
				saves[stem+extension] = &history.Save{ID: members[index], Document: stem, Parent: parent, Members: slices.Clone(members)}
			}
		}
	}
	return saves
}

// editFileSet ends at the first failure, and does not reconnect.
func (h *computer) editFileSet(setIndex int) {
	var format program.SetFormat
	h.Document, format = getFileSet(setIndex)
	h.setFormat = &format
	connection := h.Connect(false)
	defer connection.Close()
	_ = connection.Run(func(client program.Client) error { // the record has the failures that matter
		read := &history.SetRead{Client: h.Client, Call: history.Call{Start: history.Now()}, Format: format}
		set, contents, err := program.OpenFileSet(client, path.Base(h.Document), format)
		if err != nil {
			return err
		}
		read.End, read.Members = history.Now(), identifyMembers(h.Document, contents)
		h.Recorder.Record(history.Event{SetRead: read})
		members := read.ListSaves()
		h.base = slices.Max(members)
		for count := h.random.IntN(4); count > 0 && err == nil; count-- {
			h.Stall()
			err = set.Save(h.random, func(index int, write func([]byte) error) (err error) {
				members[index] = generateMemberID(members)
				h.recordSave(&history.Save{ID: members[index], Members: members}, func(save *history.Save, data []byte) error {
					err = write(data)
					save.IsAcknowledged = err == nil
					return err
				})
				return err
			})
		}
		return errors.Join(err, set.Close())
	})
}

func identifyMembers(stem string, contents [][]byte) (members []history.Content) {
	for _, data := range contents {
		member := history.Content{IsMissing: true}
		if data != nil {
			member = history.IdentifyContent(stem, data)
		}
		members = append(members, member)
	}
	return members
}

// recordFileSets records the heads of each file set, and its copies with each suffix.
func (w Workload) recordFileSets(officeName, mount string, conflicts []admin.Conflict) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentReads)
	for setIndex := range fileSetCount {
		stem, format := getFileSet(setIndex)
		kinds := map[string]history.SetKind{stem: history.SetHeads}
		for _, conflict := range conflicts {
			copyStem := strings.TrimSuffix(conflict.CopyPath, path.Ext(conflict.CopyPath))
			switch {
			case !strings.HasPrefix(conflict.OriginalPath, stem+"."):
			case !conflict.IsApplied && conflict.Cause != "recovery":
				kinds[copyStem] = history.SetCopy
			case kinds[copyStem] == "":
				kinds[copyStem] = history.SetPartialCopy
			}
		}
		for copyStem, kind := range kinds {
			group.Go(func() error {
				contents := make([][]byte, len(format.Extensions))
				for index, extension := range format.Extensions {
					var err error
					if contents[index], err = os.ReadFile(filepath.Join(mount, copyStem+extension)); err != nil && !errors.Is(err, fs.ErrNotExist) {
						return err
					}
				}
				w.Recorder.Record(history.Event{SetRead: &history.SetRead{
					Client: history.Client{Document: stem, Office: officeName}, Kind: kind, Stem: copyStem, Format: format, Members: identifyMembers(stem, contents),
				}})
				return nil
			})
		}
	}
	return group.Wait()
}
