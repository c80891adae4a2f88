package peak

import (
	"cmp"
	"slices"
	"time"

	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

// idealOpen is the result of one open in the model of computeIdeal.
type idealOpen struct{ absoluteTime, waitTime time.Duration }

// idealDownload is one file on one office's downlink.
type idealDownload struct {
	releaseTime   time.Duration // when its first byte can arrive
	remainingTime time.Duration // of the link
	endTime       time.Duration
}

// computeIdeal returns the result of each of the schedule's arrivals on a system without loss, uploads, saves
// or processing time.
//
// A write-open takes no time in the office that wrote the file last, one round trip for a file that no office
// has used, and otherwise also the last writer's round trip. A file that the office lacks starts to arrive one
// round trip after its first open, on a downlink that serves the shortest remaining download first. An office
// has the files that it created, and every file of the projects that it used on the previous day.
func computeIdeal(s *schedule, links []workload.Office, meanBytes int64) []idealOpen {
	type officeFile struct {
		officeIndex int
		file        *plannedFile
	}
	type officeProject struct {
		officeIndex int
		path        string
	}
	lastWriters, isCurrent := map[*plannedFile]int{}, map[officeProject]bool{}
	for _, file := range s.files {
		lastWriters[file] = file.ownerIndex
	}
	for _, a := range s.previousDay {
		if isCurrent[officeProject{a.officeIndex, a.file.projectPath}] = true; a.isWrite {
			lastWriters[a.file] = a.officeIndex
		}
	}
	opens, downloads, queues := make([]idealOpen, len(s.arrivals)), map[officeFile]*idealDownload{}, make([][]*idealDownload, len(links))
	for index, a := range s.arrivals {
		link := &links[a.officeIndex]
		if writer := lastWriters[a.file]; a.isWrite && writer != a.officeIndex {
			if opens[index].absoluteTime = link.Rtt; writer != archiveOwner {
				opens[index].absoluteTime += links[writer].Rtt
			}
			lastWriters[a.file] = a.officeIndex
		}
		key := officeFile{a.officeIndex, a.file}
		if downloads[key] == nil && a.file.ownerIndex != a.officeIndex && !isCurrent[officeProject{a.officeIndex, a.file.projectPath}] {
			downloads[key] = &idealDownload{releaseTime: a.time + link.Rtt, remainingTime: link.ComputeLinkTime(a.file.computeSize(meanBytes))}
			queues[a.officeIndex] = append(queues[a.officeIndex], downloads[key])
		}
	}
	for _, queue := range queues {
		serveShortestFirst(queue)
	}
	for index, a := range s.arrivals {
		open := &opens[index]
		open.waitTime = open.absoluteTime
		if download := downloads[officeFile{a.officeIndex, a.file}]; download != nil && download.endTime > a.time {
			open.absoluteTime = max(open.absoluteTime, download.endTime-a.time)
			open.waitTime = max(0, open.absoluteTime-links[a.officeIndex].ComputeLinkTime(a.file.computeSize(meanBytes)))
		}
	}
	return opens
}

// serveShortestFirst sets the endTime of each of downloads, which are sorted by releaseTime.
func serveShortestFirst(downloads []*idealDownload) {
	var active []*idealDownload
	for index, released := range downloads {
		now, nextReleaseTime := released.releaseTime, group.Never
		if index+1 < len(downloads) {
			nextReleaseTime = downloads[index+1].releaseTime
		}
		active = append(active, released)
		slices.SortStableFunc(active, func(a, b *idealDownload) int { return cmp.Compare(a.remainingTime, b.remainingTime) })
		for len(active) > 0 && now < nextReleaseTime {
			servedTime := min(active[0].remainingTime, nextReleaseTime-now)
			now += servedTime
			if active[0].remainingTime -= servedTime; active[0].remainingTime == 0 {
				active[0].endTime, active = now, active[1:]
			}
		}
	}
}
