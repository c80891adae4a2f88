package peak

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/workload"
)

// The traffic mix. Changing a value makes results incomparable with recorded ones.
const (
	sharedOpenFraction   = 0.2 // of opens, to projects that three offices edit
	archiveOpenFraction  = 0.1 // of opens, to files that the office has not seen
	saveFraction         = 0.3 // of write-opens
	fileZipfExponent     = 0.9
	ownProjectCount      = 4 // per office
	maxFileBytes         = 2_000_000_000
	fileSizeSigma        = 1.5
	maxHoldTime          = time.Second      // between the read and the save or close
	minWriteOpenInterval = 5 * time.Second  // per file
	eveningTime          = 15 * time.Second // in which shared files are saved after the previous day
)

var saveKindMix = []workload.SaveKind{workload.SaveInPlace, workload.SaveInserted, workload.SaveInserted, workload.SaveReplaced}

// archiveOwner is the ownerIndex of files that no office has used.
const archiveOwner = -1

type plannedFile struct {
	path          string
	projectPath   string
	ownerIndex    int     // the office that wrote it last, before the run
	relativeSize  float64 // log-normal with mean 1
	fixedSize     int64   // replaces relativeSize unless it is 0
	writeOpenTime time.Duration
	document      *workload.Document
}

type arrival struct {
	index       int // in its sequence
	time        time.Duration
	officeIndex int
	file        *plannedFile
	isWrite     bool
	isSaved     bool
	saveKind    workload.SaveKind
	holdTime    time.Duration
	seed        uint64
	version     int // that it saves; set with the file's document
}

// schedule is a fixed sequence of opens. Before addUnopenedFiles, only the files that it opens exist.
type schedule struct {
	arrivals    []arrival
	previousDay []arrival // with times since its own start
	files       []*plannedFile

	ownProjects, sharedProjects [][]*project // by office
	fileRanks, sharedFileRanks  workload.Zipf
}

type project struct {
	path       string
	ownerIndex int
	files      map[int]*plannedFile // by popularity rank
}

func newProject(ownerIndex int, format string, arguments ...any) *project {
	return &project{fmt.Sprintf(format, arguments...), ownerIndex, map[int]*plannedFile{}}
}

// newSchedule returns writeOpenCount write-opens and as many read-only opens, at uniformly random times.
func newSchedule(seed uint64, officeCount, writeOpenCount int, duration time.Duration) *schedule {
	random := rand.New(rand.NewPCG(seed, 0))
	s := &schedule{
		ownProjects: make([][]*project, officeCount), sharedProjects: make([][]*project, officeCount),
		fileRanks:       workload.NewZipf(max(100, writeOpenCount/officeCount), fileZipfExponent),
		sharedFileRanks: workload.NewZipf(max(10, writeOpenCount/officeCount/8), fileZipfExponent),
	}
	for index := range officeCount {
		for number := range ownProjectCount {
			s.ownProjects[index] = append(s.ownProjects[index], newProject(index, "projects/office%d-%d", index, number))
		}
		shared := newProject(index, "projects/shared%d", index)
		for _, member := range []int{index, (index + 1) % officeCount, random.IntN(officeCount)} {
			s.sharedProjects[member] = append(s.sharedProjects[member], shared)
		}
	}
	s.arrivals = s.drawArrivals(random, "archive/office%d", writeOpenCount, duration)
	return s
}

// addPreviousDay adds traffic of the same mix on the same projects, and leaves the arrivals of the peak unchanged.
// The day has archives of its own, so those of the peak are still projects that no office has used. In the
// evening, the offices that created the shared projects save saveFraction of their files.
func (s *schedule) addPreviousDay(seed uint64, writeOpenCount int, duration time.Duration) {
	random := rand.New(rand.NewPCG(seed, 1))
	for _, file := range s.files {
		file.writeOpenTime = -minWriteOpenInterval
	}
	s.previousDay = s.drawArrivals(random, "archive/earlier%d", writeOpenCount, duration)
	for _, file := range s.files {
		if strings.HasPrefix(file.projectPath, "projects/shared") && random.Float64() < saveFraction {
			s.previousDay = append(s.previousDay, arrival{
				time:        duration + minWriteOpenInterval + time.Duration(random.Int64N(int64(eveningTime-minWriteOpenInterval))),
				officeIndex: file.ownerIndex, file: file, isWrite: true, isSaved: true,
				saveKind: saveKindMix[random.IntN(len(saveKindMix))], seed: random.Uint64(),
			})
		}
	}
	sortArrivals(s.previousDay)
}

// resizeLargestFile gives size to the largest archive file that is write-opened before deadline, if there is one.
func (s *schedule) resizeLargestFile(size, meanBytes int64, deadline time.Duration) {
	largest := &plannedFile{}
	for _, a := range s.arrivals {
		if a.isWrite && a.time < deadline && a.file.ownerIndex == archiveOwner && a.file.computeSize(meanBytes) >= largest.computeSize(meanBytes) {
			largest = a.file
		}
	}
	largest.fixedSize = size
}

// addUnopenedFiles adds count files beside each file that another office than its owner may open.
func (s *schedule) addUnopenedFiles(seed uint64, count uint) {
	random, opened := rand.New(rand.NewPCG(seed, 2)), s.files
	s.files = nil
	for _, file := range opened {
		group := []*plannedFile{file}
		if file.ownerIndex == archiveOwner || strings.HasPrefix(file.projectPath, "projects/shared") {
			for number := range count {
				group = append(group, &plannedFile{
					path:        fmt.Sprintf("%s-detail%d.dwg", strings.TrimSuffix(file.path, ".dwg"), number),
					projectPath: file.projectPath, ownerIndex: file.ownerIndex, relativeSize: drawRelativeSize(random),
				})
			}
		}
		s.files = append(s.files, group...)
	}
	// The order of creation must not reveal the order of the opens.
	random.Shuffle(len(s.files), reflect.Swapper(s.files))
}

func drawRelativeSize(random *rand.Rand) float64 {
	return math.Exp(fileSizeSigma*random.NormFloat64() - fileSizeSigma*fileSizeSigma/2)
}

func sortArrivals(arrivals []arrival) {
	slices.SortStableFunc(arrivals, func(a, b arrival) int { return int(a.time - b.time) })
	for index := range arrivals {
		arrivals[index].index = index
	}
}

// drawArrivals adds the files that it opens. archiveFormat formats an office's index as the path of its archive.
func (s *schedule) drawArrivals(random *rand.Rand, archiveFormat string, writeOpenCount int, duration time.Duration) []arrival {
	archives := make([]*project, len(s.ownProjects))
	for index := range archives {
		archives[index] = newProject(archiveOwner, archiveFormat, index)
	}
	officeRanks, projectRanks := workload.NewZipf(len(archives), workload.OfficeZipfExponent), workload.NewZipf(ownProjectCount, 1)
	arrivals := make([]arrival, 2*writeOpenCount)
	for index := range arrivals {
		arrivals[index] = arrival{time: time.Duration(random.Int64N(int64(duration))), isWrite: index < writeOpenCount}
	}
	sortArrivals(arrivals)
	for index := range arrivals {
		a := &arrivals[index]
		a.officeIndex = officeRanks.Draw(random)
		var p *project
		ranks := s.fileRanks
		switch fraction, shared := random.Float64(), s.sharedProjects[a.officeIndex]; {
		case fraction < sharedOpenFraction:
			p, ranks = shared[random.IntN(len(shared))], s.sharedFileRanks
		case fraction < sharedOpenFraction+archiveOpenFraction:
			p = archives[a.officeIndex]
		default:
			p = s.ownProjects[a.officeIndex][projectRanks.Draw(random)]
		}
		rank := ranks.Draw(random)
		if p.ownerIndex == archiveOwner {
			rank = len(p.files)
		}
		for a.isWrite && p.files[rank] != nil && a.time-p.files[rank].writeOpenTime < minWriteOpenInterval {
			rank++
		}
		a.file = s.getFile(p, rank, random)
		if a.isWrite {
			a.file.writeOpenTime = a.time
			a.isSaved, a.saveKind = random.Float64() < saveFraction, saveKindMix[random.IntN(len(saveKindMix))]
			a.holdTime, a.seed = time.Duration(random.Int64N(int64(maxHoldTime))), random.Uint64()
		}
	}
	return arrivals
}

// getFile adds the file to the project at its first use. Paths are six to eight levels deep.
func (s *schedule) getFile(p *project, rank int, random *rand.Rand) *plannedFile {
	if p.files[rank] == nil {
		number := len(p.files) / bench.FilesPerDirectory
		directory := fmt.Sprintf("%s/discipline%d/stage%d/package%d%s", p.path, number%4, number/4%3, number,
			[]string{"", "/drawings", "/drawings/current"}[(number+len(p.path))%3])
		p.files[rank] = &plannedFile{
			path: fmt.Sprintf("%s/sheet%d.dwg", directory, rank), projectPath: p.path, ownerIndex: p.ownerIndex, writeOpenTime: -minWriteOpenInterval,
			relativeSize: drawRelativeSize(random),
		}
		s.files = append(s.files, p.files[rank])
	}
	return p.files[rank]
}

func (f *plannedFile) computeSize(meanBytes int64) int64 {
	return cmp.Or(f.fixedSize, min(maxFileBytes, workload.MinFileBytes+int64(f.relativeSize*float64(meanBytes-workload.MinFileBytes))))
}
