package fuse

import (
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/filesystem"
)

// maxRetryPathDepth ends the walk to the root, in which concurrent moves can show a cycle.
const maxRetryPathDepth = 256

// openWithPromptRetry is FileSystem.Open, after whose EAGAIN Samba repeats the open without its delay of a second.
// It prepares that as soon as the open waits, because the path may lead to another file afterwards.
func (a *adapter) openWithPromptRetry(origin request, flags filesystem.OpenFlags) (filesystem.OpenResult, error) {
	if !origin.isSamba {
		return a.fileSystem.Open(origin.caller, origin.node, flags)
	}
	var finish func(retryDelay time.Duration)
	prepare := func() {
		if finish == nil {
			finish = a.prepareRetry(origin.node)
		}
	}
	caller := origin.caller
	caller.HasOtherWork = func() bool {
		prepare()
		return origin.caller.HasOtherWork()
	}
	result, err := a.fileSystem.Open(caller, origin.node, flags)
	if !flags.Write && finish == nil { // only a participant of a shared set waits for a lease to read
		return result, err
	}
	retryDelay := a.requests.recordOpenResult(origin, "", err)
	if retryDelay > 0 {
		prepare()
	}
	if finish != nil {
		finish(retryDelay)
	}
	return result, err
}

func (a *adapter) prepareRetry(node filesystem.NodeID) (finish func(retryDelay time.Duration)) {
	file, err := a.fileSystem.GetAttributes(node)
	names := []string{file.Inode.GetName()}
	for entry := file; err == nil && entry.Parent != filesystem.RootNode && len(names) < maxRetryPathDepth; {
		entry, err = a.fileSystem.GetAttributes(entry.Parent)
		names = append(names, entry.Inode.GetName())
	}
	if err != nil {
		return func(time.Duration) {}
	}
	slices.Reverse(names)
	return a.requests.samba.PrepareRetry(strings.Join(names, "/"), filesystem.ComputeInodeNumber(file.Inode.GetFileId(), file.Generation))
}
