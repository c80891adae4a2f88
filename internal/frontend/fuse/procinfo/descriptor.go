package procinfo

import (
	"fmt"
	"iter"
	"os"
	"slices"
	"strconv"
	"strings"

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
	entries, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", processID))
	for _, entry := range entries {
		descriptor, _ := strconv.Atoi(entry.Name())
		descriptors = append(descriptors, descriptor)
	}
	return descriptors, err
}

// readInodeNumber returns false if descriptor is closed. Linux shows the number since 5.14.
func readInodeNumber(processID uint32, descriptor int) (inodeNumber uint64, isKnown bool) {
	text, _ := ReadThreadFile(processID, "fdinfo/"+strconv.Itoa(descriptor))
	_, text, _ = strings.Cut(text, "\nino:\t")
	text, _, _ = strings.Cut(text, "\n")
	inodeNumber, err := strconv.ParseUint(text, 10, 64)
	return inodeNumber, err == nil
}

// readInodeNumbers yields each descriptor with its inode number, highest descriptor first.
func readInodeNumbers(processID uint32) iter.Seq2[int, uint64] {
	return func(yield func(int, uint64) bool) {
		descriptors, _ := ListDescriptors(processID)
		slices.Sort(descriptors)
		for _, descriptor := range slices.Backward(descriptors) {
			if inodeNumber, isKnown := readInodeNumber(processID, descriptor); isKnown && !yield(descriptor, inodeNumber) {
				return
			}
		}
	}
}

// FindInodeDescriptor returns a descriptor of the process that has inodeNumber, and tries likelyDescriptor first.
// mayBeOpen is false if the kernel shows that there is none.
func FindInodeDescriptor(processID uint32, inodeNumber uint64, likelyDescriptor int) (descriptor int, mayBeOpen bool) {
	if found, isKnown := readInodeNumber(processID, likelyDescriptor); isKnown && found == inodeNumber {
		return likelyDescriptor, true
	}
	hasNumbers := false
	for descriptor, found := range readInodeNumbers(processID) {
		if found == inodeNumber {
			return descriptor, true
		}
		hasNumbers = true
	}
	return likelyDescriptor, !hasNumbers
}

// CountInodeDescriptors returns the number of the process's descriptors for which the kernel shows inodeNumber.
func CountInodeDescriptors(processID uint32, inodeNumber uint64) (descriptorCount int) {
	for _, found := range readInodeNumbers(processID) {
		if found == inodeNumber {
			descriptorCount++
		}
	}
	return descriptorCount
}

// CountWriteDescriptors returns how many writable descriptors with inodeNumber the thread has, with those of its descendants if includesDescendants is set.
func CountWriteDescriptors(threadID uint32, inodeNumber uint64, includesDescendants bool) (count int) {
	descriptors, _ := ListDescriptors(threadID) // a process that has ended has none
	for _, descriptor := range descriptors {
		text, _ := ReadThreadFile(threadID, fmt.Sprint("fdinfo/", descriptor))
		var position, flags, mountID, number uint64
		if _, err := fmt.Sscanf(text, "pos: %d\nflags: %o\nmnt_id: %d\nino: %d", &position, &flags, &mountID, &number); err == nil &&
			number == inodeNumber && flags&unix.O_ACCMODE != unix.O_RDONLY {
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
