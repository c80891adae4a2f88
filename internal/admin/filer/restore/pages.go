package restore

import (
	"sync"
	"sync/atomic"

	"leasefs/api"
	"leasefs/internal/admin/filer/history"
	"leasefs/internal/admin/filer/share"
	"leasefs/internal/core/namespace"
)

// A restoration reads up to maxNamesAhead names before it needs them.
const maxNamesAhead = 20_000

// pageReader reads the state of a tree at one time, ahead of the restoration that uses it.
type pageReader struct {
	view       *share.View
	history    *history.Reader
	time       int64
	aheadCount atomic.Int64
	slots      chan struct{}
}

// historicalName is a name as it was at the reader's time.
type historicalName struct {
	version *api.Entry         // without a key if it is the present directory
	limits  *api.VersionLimits // nil for the present directory
	// readChildren, of a directory, blocks until its result has been read.
	readChildren func() (*historicalPage, error)
}

type historicalPage struct {
	names    []historicalName
	readNext func() (*historicalPage, error) // nil on the last page
}

// readAhead returns read, memoized. Unless the reader is far enough ahead, it also starts read in the background.
func readAhead[T any](r *pageReader, read func() (T, error)) func() (T, error) {
	memoized := sync.OnceValues(read)
	if r.aheadCount.Load() < maxNamesAhead {
		go func() {
			r.slots <- struct{}{}
			_, _ = memoized() // the restoration gets the result
			<-r.slots
		}()
	}
	return memoized
}

// describeNames reads the limits of versions, and starts to read the children of the directories among them.
func (r *pageReader) describeNames(versions ...*api.Entry) (names []historicalName, err error) {
	limits := make([]*api.VersionLimits, len(versions))
	if len(versions) > 0 && versions[0].GetKey() != nil {
		if limits, err = r.history.ReadLimits(versions...); err != nil {
			return nil, err
		}
	}
	for index, version := range versions {
		name := historicalName{version: version, limits: limits[index]}
		if inode := version.GetInode(); namespace.IsDirectory(inode) {
			name.readChildren = readAhead(r, func() (*historicalPage, error) { return r.readPage(inode.GetFileId(), "") })
		}
		names = append(names, name)
	}
	return names, nil
}

func (r *pageReader) readPage(directoryID, afterName string) (*historicalPage, error) {
	response, err := r.history.ReadHistory(&api.HistoryRequest{
		Key: &api.Key{DirectoryId: directoryID}, Limit: history.PageLength, AtTime: r.time, AfterName: afterName, IncludeExpired: true,
	})
	if err != nil {
		return nil, err
	}
	versions, page := response.GetVersions(), &historicalPage{}
	r.aheadCount.Add(int64(len(versions)))
	if response.GetMore() {
		lastName := versions[len(versions)-1].GetKey().GetName()
		page.readNext = readAhead(r, func() (*historicalPage, error) { return r.readPage(directoryID, lastName) })
	}
	page.names, err = r.describeNames(versions...)
	return page, err
}
