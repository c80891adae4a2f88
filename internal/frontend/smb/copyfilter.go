package smb

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// disableCopyFileRange makes copy_file_range fail with ENOSYS on the calling thread, and in the processes that it starts.
//
// Samba makes that call for a server-side copy on the connection's only event loop, where it would wait for the download of
// the source. After ENOSYS it copies with asynchronous reads and writes. The mount cannot return that error, because the
// kernel would then copy by itself.
func disableCopyFileRange() error {
	instructions := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the number of the system call
		{Code: unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K, K: unix.SYS_COPY_FILE_RANGE, Jf: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ERRNO | uint32(unix.ENOSYS)},
		{Code: unix.BPF_RET | unix.BPF_K, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(instructions)), Filter: &instructions[0]}
	// The filter is no security boundary, so it must not turn on the processor's slow mitigations.
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, uintptr(unsafe.Pointer(&program))); errno != 0 {
		return errno
	}
	return nil
}
