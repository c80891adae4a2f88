package smbd

import (
	"debug/elf"
	"fmt"
	"log/slog"
	"regexp"
	"slices"
	"strconv"

	"golang.org/x/sys/unix"

	"leasefs/internal/frontend/fuse/procinfo"
)

const (
	// searchedStackBytes covers the frames between a logoff and its close(2).
	searchedStackBytes = 8 << 10
	// eventLoopStackBytes covers the frames between eventLoopFunction and a close(2).
	eventLoopStackBytes = 32 << 10
	eventLoopFunction   = "smbd_process"
)

// logoffFunctions close the files of an SMB session that ends, innermost first. No request but a logoff calls them.
var logoffFunctions = []string{"files_forall", "file_close_user", "smbXsrv_session_logoff"}

// cleanupFunctions close files that their client has not closed: at a logoff, at a tree disconnect, and for an administrator.
var cleanupFunctions = []string{"file_close_user", "smbXsrv_session_logoff", "file_close_conn", "close_cnum", "msg_close_file"}

// libraryPattern matches the first mapping of the library that exports these functions.
var libraryPattern = regexp.MustCompile(`(?m)^([0-9a-f]+)-([0-9a-f]+) \S+ 0+ .*/libsmbd-base`)

type addressRange struct{ start, end uint64 }

func (r addressRange) containsReturnAddress(word uint64) bool { return word > r.start && word < r.end }

// logoffCode locates the functions in the processes of one smbd, which are forks of its session leader.
type logoffCode struct {
	leaderID  int
	functions map[string]addressRange // lacks those that were not found
}

// isInLogoff reports whether the stack of the blocked thread has a return address into each of logoffFunctions, in order.
func (o *Observer) isInLogoff(threadID uint32) bool {
	functions, remaining := o.getFunctions(threadID), logoffFunctions
	for _, word := range procinfo.ReadStack(threadID, searchedStackBytes) {
		if functions[remaining[0]].containsReturnAddress(word) {
			if remaining = remaining[1:]; len(remaining) == 0 {
				return true
			}
		}
	}
	return false
}

// mayBeInCleanup is false only if the stack of the blocked thread reaches the event loop without a return address into one of cleanupFunctions.
func (o *Observer) mayBeInCleanup(threadID uint32) bool {
	functions, words := o.getFunctions(threadID), procinfo.ReadStack(threadID, eventLoopStackBytes)
	return !slices.ContainsFunc(words, functions[eventLoopFunction].containsReturnAddress) || slices.ContainsFunc(cleanupFunctions, func(name string) bool {
		function, isFound := functions[name]
		return !isFound || slices.ContainsFunc(words, function.containsReturnAddress)
	})
}

func (o *Observer) getFunctions(threadID uint32) map[string]addressRange {
	leaderID, _ := unix.Getsid(int(threadID)) // the thread is blocked in a request, so it exists
	if code := o.logoffCode.Load(); code != nil && code.leaderID == leaderID {
		return code.functions
	}
	functions, err := findFunctions(threadID)
	if err != nil {
		slog.Error("a save that an SMB reconnect interrupts cannot be recognized with this build of Samba", "error", err)
	}
	o.logoffCode.Store(&logoffCode{leaderID, functions})
	return functions
}

func findFunctions(threadID uint32) (map[string]addressRange, error) {
	mappings, err := procinfo.ReadThreadFile(threadID, "maps")
	if err != nil {
		return nil, err
	}
	match := libraryPattern.FindStringSubmatch(mappings)
	if match == nil {
		return nil, fmt.Errorf("thread %d has no mapping that matches %q", threadID, libraryPattern)
	}
	base, _ := strconv.ParseUint(match[1], 16, 64)
	// A package upgrade can have replaced the file at the library's path.
	library, err := elf.Open(fmt.Sprintf("/proc/%d/map_files/%s-%s", threadID, match[1], match[2]))
	if err != nil {
		return nil, err
	}
	defer library.Close()
	symbols, err := library.DynamicSymbols()
	if err != nil {
		return nil, err
	}
	functions, names := map[string]addressRange{}, slices.Concat(logoffFunctions, cleanupFunctions, []string{eventLoopFunction})
	for _, symbol := range symbols {
		if symbol.Size > 0 && slices.Contains(names, symbol.Name) {
			functions[symbol.Name] = addressRange{base + symbol.Value, base + symbol.Value + symbol.Size}
		}
	}
	for _, name := range logoffFunctions {
		if _, isFound := functions[name]; !isFound {
			return nil, fmt.Errorf("libsmbd-base does not export %s", name)
		}
	}
	return functions, nil
}
