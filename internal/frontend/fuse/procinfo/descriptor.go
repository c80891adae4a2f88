package procinfo

import (
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

func formatDescriptorPath(processID uint32, descriptor int) string {
	return fmt.Sprintf("/proc/%d/fd/%d", processID, descriptor)
}

// ReadDescriptorTarget returns the path of an open file, or a text such as "socket:[1234]".
func ReadDescriptorTarget(processID uint32, descriptor int) (string, error) {
	return os.Readlink(formatDescriptorPath(processID, descriptor))
}

// ListDescriptors returns nothing for a process whose files the kernel is closing because it has ended.
func ListDescriptors(processID uint32) (descriptors []int, err error) {
	process, err := procfs.NewProc(int(processID))
	if err != nil {
		return nil, err
	}
	numbers, err := process.FileDescriptors()
	for _, number := range numbers {
		descriptors = append(descriptors, int(number))
	}
	return descriptors, err
}

type openFile struct {
	inodeNumber uint64
	isWritable  bool
}

// readOpenFile returns false if descriptor is closed. Linux shows the inode number since 5.14.
func readOpenFile(processID uint32, descriptor int) (file openFile, isKnown bool) {
	text, _ := ReadThreadFile(processID, "fdinfo/"+strconv.Itoa(descriptor))
	inodeText, _ := FindField(text, "ino")
	flagsText, _ := FindField(text, "flags")
	inodeNumber, err := strconv.ParseUint(inodeText, 10, 64)
	flags, _ := strconv.ParseUint(flagsText, 8, 64)
	return openFile{inodeNumber, flags&unix.O_ACCMODE != unix.O_RDONLY}, err == nil
}

// readOpenFiles yields each descriptor with its file, highest descriptor first.
func readOpenFiles(processID uint32) iter.Seq2[int, openFile] {
	return func(yield func(int, openFile) bool) {
		descriptors, _ := ListDescriptors(processID) // a process that has ended has none
		slices.Sort(descriptors)
		for _, descriptor := range slices.Backward(descriptors) {
			if file, isKnown := readOpenFile(processID, descriptor); isKnown && !yield(descriptor, file) {
				return
			}
		}
	}
}

// FindInodeDescriptor returns a descriptor of the process that has inodeNumber, and tries likelyDescriptor first.
// mayBeOpen is false if the kernel shows that there is none.
func FindInodeDescriptor(processID uint32, inodeNumber uint64, likelyDescriptor int) (descriptor int, mayBeOpen bool) {
	if found, isKnown := readOpenFile(processID, likelyDescriptor); isKnown && found.inodeNumber == inodeNumber {
		return likelyDescriptor, true
	}
	hasNumbers := false
	for descriptor, found := range readOpenFiles(processID) {
		if found.inodeNumber == inodeNumber {
			return descriptor, true
		}
		hasNumbers = true
	}
	return likelyDescriptor, !hasNumbers
}

// CountInodeDescriptors returns the number of the process's descriptors for which the kernel shows inodeNumber.
func CountInodeDescriptors(processID uint32, inodeNumber uint64) (descriptorCount int) {
	for _, found := range readOpenFiles(processID) {
		if found.inodeNumber == inodeNumber {
			descriptorCount++
		}
	}
	return descriptorCount
}

// CountWriteDescriptors returns how many writable descriptors with inodeNumber the thread has, with those of its descendants if includesDescendants is set.
func CountWriteDescriptors(threadID uint32, inodeNumber uint64, includesDescendants bool) (count int) {
	for _, found := range readOpenFiles(threadID) {
		if found.inodeNumber == inodeNumber && found.isWritable {
			count++
		}
	}
	if !includesDescendants {
		return count
	}
	children, _ := ReadThreadFile(threadID, "children")
	for field := range strings.FieldsSeq(children) {
		childID, _ := strconv.ParseUint(field, 10, 32)
		count += CountWriteDescriptors(uint32(childID), inodeNumber, true)
	}
	return count
}

// IsTCPSocket reports whether descriptor is a TCP socket of either IP version.
func IsTCPSocket(processID uint32, descriptor int) (bool, error) {
	if target, err := ReadDescriptorTarget(processID, descriptor); !strings.HasPrefix(target, "socket:") {
		return false, err
	}
	var protocol [32]byte
	_, err := unix.Getxattr(formatDescriptorPath(processID, descriptor), "system.sockprotoname", protocol[:])
	return strings.HasPrefix(string(protocol[:]), "TCP"), err
}

// DuplicateDescriptor returns a descriptor of this process, which the caller closes. It must not be a file of the mount.
func DuplicateDescriptor(processID uint32, descriptor int) (int, error) {
	process, err := unix.PidfdOpen(int(processID), 0)
	if err != nil {
		return -1, err
	}
	defer unix.Close(process)
	return unix.PidfdGetfd(process, descriptor, 0)
}
