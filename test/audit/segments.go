package main

import (
	"cmp"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A segment is the data of one write call, in the format of a whole file. The last digit of its ID gives its size.
// SMB clients write segments without a flush to the files in unflushedDirectory, and participants append them to the logs of shared models.
const (
	unflushedDirectory = "unflushed"
	minimumSegmentSize = 256
	unflushedWindow    = 2 * time.Second // "If both fail together, about the last second of such writes is lost."
)

var segmentSizes = [16]int{256, 256, 256, 512, 512, 1024, 4096, 4096, 4096, 4352, 8192, 8192, 16384, 32768, 65536, 320 << 10}

// getSegmentSize returns 0 if id is no ID.
func getSegmentSize(id string) int {
	index, err := strconv.ParseUint(id[idLength-1:], 16, 4)
	if err != nil {
		return 0
	}
	return segmentSizes[index]
}

func hasSegments(name string) bool {
	return path.Dir(name) == unflushedDirectory || path.Ext(name) == logExtension
}

// listSegments returns the IDs of the whole segments in data, separated by spaces.
func listSegments(data []byte) string {
	var ids []string
	for len(data) >= minimumSegmentSize {
		size, segment := getSegmentSize(string(data[:idLength])), event{Torn: true}
		if data[0] == 'i' && size > 0 && size <= len(data) {
			segment.identifyContent(data[:size])
		}
		if segment.Torn {
			size = minimumSegmentSize
		} else {
			ids = append(ids, segment.Content)
		}
		data = data[size:]
	}
	return strings.Join(ids, " ")
}

// writeSegment writes the segment id at offset of handle, which is open on name, and records the result as kind.
func (s *session) writeSegment(kind, name, id string, handle file, offset int64) error {
	data, _ := generateContent(id, id, getSegmentSize(id))
	e := s.beginEvent(kind)
	e.Path, e.Content, e.Size = name, id, len(data)
	_, err := handle.WriteAt(data, offset)
	recordEvent(e, err)
	return err
}

// writeWithoutFlush writes segments for several seconds to a new file, over a saved file, or after its end.
func (s *session) writeWithoutFlush() error {
	const savedSize = 64 << 10
	name, flags, offset := s.identity.Path, os.O_CREATE|os.O_EXCL, int64(0)
	if variant := rand.N(3); variant > 0 {
		if err := s.writeFile(name, flags, make([]byte, savedSize), false); err != nil {
			return err
		}
		flags, offset = 0, int64(variant-1)*savedSize
		time.Sleep(rand.N(time.Second))
	}
	handle, err := s.openFile(name, os.O_RDWR|flags)
	if err != nil {
		return err
	}
	for remaining := 1 + rand.N(16); remaining > 0 && err == nil; remaining-- {
		id := generateID()
		err = s.writeSegment(kindUnflushed, name, id, handle, offset)
		offset += int64(getSegmentSize(id))
		time.Sleep(time.Duration(rand.N(2)) * rand.N(2*time.Second))
	}
	return cmp.Or(err, handle.Close())
}

// segmentChecker has the rules on single writes.
type segmentChecker struct{ *history }

// indexSegments returns the paths of the final files and conflict copies that have each segment. No file may have one twice.
func (c segmentChecker) indexSegments(v *verdict) map[string][]string {
	paths, isIndexed := map[string][]string{}, map[string]bool{}
	for _, e := range c.getSuccesses(kindEntry, kindConflict) {
		name, ids := cmp.Or(e.Target, e.Path), strings.Fields(e.Rows)
		if len(ids) == 0 || isIndexed[name] {
			continue
		}
		isIndexed[name] = true
		for _, id := range ids {
			paths[id] = append(paths[id], name)
		}
		slices.Sort(ids)
		v.require(len(slices.Compact(ids)) == len(ids), "a file has one write twice", e)
	}
	return paths
}

// checkUnflushedWrites requires each answered SMB write in its file or in a conflict copy, unless no filer that had it kept running.
func (c segmentChecker) checkUnflushedWrites(v *verdict) {
	paths := c.indexSegments(v)
	for _, write := range c.getSuccesses(kindUnflushed) {
		mayBeLost := slices.ContainsFunc(c.byKind[kindFault], func(fault event) bool {
			return fault.Office == write.Office && fault.MayLoseMemory && fault.overlaps(write.Start, write.End+unflushedWindow)
		})
		v.require(len(paths[write.Content]) > 0 || mayBeLost, "an answered SMB write is in no file and no conflict copy", write)
	}
}
