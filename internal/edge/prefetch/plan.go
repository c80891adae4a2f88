package prefetch

import (
	"cmp"
	"slices"

	"leasefs/api"
	"leasefs/internal/core/namespace"
)

const (
	// maxPlanEntryCount bounds the entries that one plan examines, and maxPlanFileCount those that it keeps.
	maxPlanEntryCount = 500_000
	maxPlanFileCount  = 100_000
	// highLikelihood bounds the fetches of a busy office at 1/highLikelihood files for each open.
	highLikelihood = 1.0 / 32
)

// File is a version of a file that may be fetched.
type File struct {
	Key        namespace.Key
	ContentID  string
	Size       uint64
	Office     string // that wrote it
	modifyTime int64
	likelihood float64 // expected opens
}

// IsLikely reports whether the file is worth fetching while users work.
func (f File) IsLikely() bool { return f.likelihood >= highLikelihood }

// Plan is what an office should keep cached.
type Plan struct {
	Files []File // most likely first
	// DirectoryIDs holds the directories of the office's projects: those in which it is expected to open files.
	DirectoryIDs map[string]bool
}

// Listing is what a plan needs of a directory's entries. It is immutable.
type Listing struct {
	files           []File
	subdirectoryIDs []string
}

// NewListing takes the subdirectories of a directory, and those of its files that are worth fetching.
func NewListing(entries []*api.Entry) (listing Listing) {
	for _, entry := range entries {
		if inode := entry.GetInode(); namespace.IsDirectory(inode) {
			listing.subdirectoryIDs = append(listing.subdirectoryIDs, inode.GetFileId())
		} else {
			listing.files = append(listing.files, File{
				Key: namespace.DecodeKey(entry.GetKey()), ContentID: inode.GetContentId(), Size: inode.GetContent().GetSize(),
				Office: inode.GetAuthor().GetOffice(), modifyTime: inode.GetModifyTime(),
			})
		}
	}
	return listing
}

// ComputePlan returns the most likely files that fit in budgetBytes.
//
// A directory's opens predict as many opens of its files. The opens that are predicted for an unused
// subdirectory are divided among its entries, level by level, until they are below minLikelihood.
// So the rest of a project is fetched, and an archive or the other projects beside it are not.
func (s Snapshot) ComputePlan(list func(directoryID string) Listing, budgetBytes uint64, wallTime int64) Plan {
	plan := Plan{DirectoryIDs: map[string]bool{}}
	queue, subtreeWeights := s.sumSubtrees(wallTime)
	isInferred := map[string]bool{} // a stale catalog may have a cycle
	for index, entryCount := 0, 0; index < len(queue) && entryCount < maxPlanEntryCount; index++ {
		directory := queue[index]
		listing := list(directory.id)
		childCount := len(listing.files) + len(listing.subdirectoryIDs)
		entryCount += childCount + 1
		var unusedIDs []string
		var usedWeights []float64
		for _, id := range listing.subdirectoryIDs {
			if weight := subtreeWeights[id]; weight > 0 {
				usedWeights = append(usedWeights, weight)
			} else if !isInferred[id] {
				unusedIDs = append(unusedIDs, id)
			}
		}
		inheritedShare := directory.weight / float64(max(childCount, 1))
		if weight := inheritedShare + estimateUnusedWeight(usedWeights, len(unusedIDs)); weight >= minLikelihood {
			for _, id := range unusedIDs {
				isInferred[id], queue = true, append(queue, weightedDirectory{id, weight})
			}
		}
		if weight := computeWeight(s[directory.id], wallTime); weight >= minLikelihood || inheritedShare >= minLikelihood {
			plan.DirectoryIDs[directory.id] = true
			plan.addFiles(listing.files, weight+inheritedShare*float64(len(listing.files)), wallTime)
		}
	}
	plan.selectFiles(budgetBytes)
	return plan
}

// estimateUnusedWeight returns the opens to expect in each of unusedCount subdirectories. As in the Good-Turing
// estimate, the evidence is the siblings that were used about once: if all have been used often, the office has
// found the ones that it needs. The busiest is no evidence, because one had to be the first.
func estimateUnusedWeight(usedWeights []float64, unusedCount int) float64 {
	slices.Sort(usedWeights)
	sum := 0.0
	for _, weight := range usedWeights[:max(len(usedWeights)-1, 0)] {
		sum += min(weight*weight, 1/weight)
	}
	return min(sum/float64(max(unusedCount, 1)), 1)
}

// sumSubtrees returns the used directories and their ancestors, which inherit no weight, and the weight beneath each.
func (s Snapshot) sumSubtrees(wallTime int64) (directories []weightedDirectory, subtreeWeights map[string]float64) {
	subtreeWeights = map[string]float64{}
	for _, used := range s.rankDirectories(wallTime) {
		if used.weight < minLikelihood {
			break
		}
		for _, id := range append([]string{used.id}, s[used.id].GetAncestorIds()...) {
			if subtreeWeights[id] == 0 {
				directories = append(directories, weightedDirectory{id: id})
			}
			subtreeWeights[id] += used.weight
		}
	}
	return directories, subtreeWeights
}

// addFiles divides weight among the files of one directory. One that has just been changed gets four shares.
func (p *Plan) addFiles(files []File, weight float64, wallTime int64) {
	countShares := func(file File) float64 { return 1 + 3*computeDecay(file.modifyTime, wallTime) }
	shareSum := 0.0
	for _, file := range files {
		shareSum += countShares(file)
	}
	for _, file := range files {
		if file.likelihood = weight * countShares(file) / shareSum; file.likelihood >= minLikelihood {
			p.Files = append(p.Files, file)
		}
	}
}

func (p *Plan) selectFiles(budgetBytes uint64) {
	candidates := p.Files
	slices.SortStableFunc(candidates, func(a, b File) int { return cmp.Compare(b.likelihood, a.likelihood) })
	p.Files = nil
	for _, file := range candidates {
		if file.Size <= budgetBytes && len(p.Files) < maxPlanFileCount {
			p.Files, budgetBytes = append(p.Files, file), budgetBytes-file.Size
		}
	}
}
