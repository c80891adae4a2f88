// Package procinfo describes the thread that sent a FUSE request, because the request does not say why it was sent.
// It uses the files of proc(5), and assumes nothing about the thread's program.
//
// Invariant: no function accesses a file that the thread has open or mapped, which may be on this process's own mount.
package procinfo

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// ReadThreadFile returns the file name of the thread's directory in /proc.
func ReadThreadFile(threadID uint32, name string) (string, error) {
	path := fmt.Sprintf("/proc/%d/task/%d/%s", threadID, threadID, name)
	descriptor, err := unix.Open(path, unix.O_RDONLY|unix.O_CLOEXEC, 0) // os.ReadFile would make six more system calls
	if err != nil {
		return "", &os.PathError{Op: "open", Path: path, Err: err}
	}
	defer unix.Close(descriptor)
	var text strings.Builder
	for buffer := [2048]byte{}; ; {
		byteCount, err := unix.Read(descriptor, buffer[:])
		if err != nil {
			return "", &os.PathError{Op: "read", Path: path, Err: err}
		} else if byteCount == 0 {
			return text.String(), nil
		}
		text.Write(buffer[:byteCount])
	}
}

// IsThreadOf reports whether threadID belongs to processID.
func IsThreadOf(threadID, processID uint32) bool {
	return threadID == processID || unix.Access(fmt.Sprintf("/proc/%d/task/%d", processID, threadID), unix.F_OK) == nil
}

// IsExiting reports whether the thread has begun to exit, or does not exist.
func IsExiting(threadID uint32) bool {
	const flagsIndex, exitingFlag = 6, 0x4 // after the program's name; PF_EXITING
	status, _ := ReadThreadFile(threadID, "stat")
	fields := strings.SplitN(status[strings.LastIndexByte(status, ')')+1:], " ", flagsIndex+3)[1:]
	if len(fields) <= flagsIndex {
		return true
	}
	flags, err := strconv.ParseUint(fields[flagsIndex], 10, 32)
	return err != nil || flags&exitingFlag != 0
}

// FindField returns the value of the line "name: value" in text. Package procfs lacks the groups and the signals
// of the file "status", and tries several regular expressions on each line of "fdinfo".
func FindField(text, name string) (value string, isFound bool) {
	for line := range strings.Lines(text) {
		if field, value, _ := strings.Cut(line, ":"); field == name {
			return strings.TrimSpace(value), true
		}
	}
	return "", false
}

func readSystemCallFields(threadID uint32) []string {
	call, _ := ReadThreadFile(threadID, "syscall")
	// The thread may not have gone to sleep yet, which takes it microseconds unless it has been preempted.
	const immediateAttemptCount, maxAttemptCount = 10, 1000
	for attempt := 0; strings.HasPrefix(call, "running") && attempt < maxAttemptCount; attempt++ {
		if attempt >= immediateAttemptCount {
			time.Sleep(time.Millisecond)
		}
		call, _ = ReadThreadFile(threadID, "syscall")
	}
	return strings.Fields(call)
}

// ReadSystemCall returns the number of the system call in which the thread is blocked, or -1, and its arguments.
func ReadSystemCall(threadID uint32) (number int, arguments [6]uint64) {
	fields := readSystemCallFields(threadID)
	if len(fields) <= len(arguments) {
		return -1, arguments
	}
	number, _ = strconv.Atoi(fields[0])
	for index := range arguments {
		arguments[index], _ = strconv.ParseUint(fields[index+1], 0, 64)
	}
	return number, arguments
}

// ReadMemory returns byteCount bytes at address, or nil if they cannot be read. They must not be a mapping of the mount.
func ReadMemory(threadID uint32, address, byteCount uint64) []byte {
	memory, err := os.Open(fmt.Sprintf("/proc/%d/mem", threadID))
	if err != nil {
		return nil
	}
	defer memory.Close()
	data := make([]byte, byteCount)
	if _, err := memory.ReadAt(data, int64(address)); err != nil {
		return nil
	}
	return data
}

// ReadPathArgument returns the path that the thread's system call has at address, or "" if it cannot be read.
func ReadPathArgument(threadID uint32, address uint64) string {
	// The kernel has just read the path, so its pages are resident. A page beyond it is never touched.
	pageBytes := uint64(os.Getpagesize())
	for text := []byte(nil); len(text) < unix.PathMax; {
		page := ReadMemory(threadID, address, pageBytes-address%pageBytes)
		if page == nil {
			break
		}
		if end := bytes.IndexByte(page, 0); end >= 0 {
			return string(append(text, page[:end]...))
		}
		text, address = append(text, page...), address+uint64(len(page))
	}
	return ""
}
