package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/cloudsoda/sddl"
	"github.com/pkg/xattr"
	"golang.org/x/sys/unix"
)

// userNames are the SMB accounts of `leasefs dev up --smb`.
var userNames = [...]string{"alice", "bob", "user2", "user3", "user4"}

// The first editorCount users edit. Each other user has one job.
const editorCount = 2

const (
	burstUserIndex = editorCount + iota
	blockedUserIndex
	suspectUserIndex
)

type file interface {
	io.ReadWriteCloser
	io.WriterAt
	io.Seeker
	Sync() error
	Truncate(size int64) error
}

// share is one user's view of the tree, through a mount or an SMB connection.
type share interface {
	Mkdir(path string, mode fs.FileMode) error
	Remove(path string) error
	Rename(source, target string) error
	Stat(path string) (fs.FileInfo, error)
	isUnmounted() bool
	openFile(path string, flags int) (file, error)
	// openFileWithMode ignores mode over SMB.
	openFileWithMode(path string, flags int, mode fs.FileMode) (file, error)
	generatePermissions() string
	setPermissions(path, permissions string) error
	// getPermissions uses handle instead of path if it is not nil.
	getPermissions(handle file, path string) (string, error)
	listDirectory(path string) ([]fs.DirEntry, error)
	readLabel(path string, handle file) label
	// release ends the use of the share, whose last operation returned err.
	release(err error)
}

// connector returns a share that only the calling goroutine may use.
type connector func(userIndex int) (share, error)

type mountShare string

var errNotMounted = errors.New("this filer does not serve the mount")

// newMountConnector gives the calling goroutine's thread the user's ID. The thread exits with the goroutine.
func newMountConnector(root string, firstUID int) connector {
	return func(userIndex int) (share, error) {
		if mountShare(root).isUnmounted() {
			return nil, errNotMounted
		}
		runtime.LockOSThread()
		return mountShare(root), unix.Setfsuid(firstUID + userIndex)
	}
}

func (m mountShare) resolvePath(path string) string { return filepath.Join(string(m), path) }
func (m mountShare) release(error)                  {}

func (m mountShare) isUnmounted() bool {
	var status unix.Statfs_t
	err := unix.Statfs(string(m), &status)
	return errors.Is(err, unix.ENOENT) || err == nil && status.Type != unix.FUSE_SUPER_MAGIC
}

// Remove avoids os.Remove, which reports the error of a second call if the outcome of the first is unknown.
func (m mountShare) Remove(path string) error {
	err := unix.Unlink(m.resolvePath(path))
	if errors.Is(err, unix.EISDIR) {
		return unix.Rmdir(m.resolvePath(path))
	}
	return err
}

func (m mountShare) Mkdir(path string, mode fs.FileMode) error {
	return os.Mkdir(m.resolvePath(path), mode)
}

func (m mountShare) Rename(source, target string) error {
	return os.Rename(m.resolvePath(source), m.resolvePath(target))
}

func (m mountShare) Stat(path string) (fs.FileInfo, error) { return os.Stat(m.resolvePath(path)) }

func (m mountShare) generatePermissions() string { return formatMode(rand.N[fs.FileMode](0o1000)) }

func (m mountShare) setPermissions(path, permissions string) error {
	mode, err := strconv.ParseUint(permissions, 0, 32)
	if err != nil {
		mode = initialMode
	}
	return os.Chmod(m.resolvePath(path), fs.FileMode(mode))
}

func (m mountShare) getPermissions(handle file, path string) (string, error) {
	getStatus := func() (fs.FileInfo, error) { return m.Stat(path) }
	if handle != nil {
		getStatus = handle.(*os.File).Stat
	}
	status, err := getStatus()
	if err != nil {
		return "", err
	}
	return formatMode(status.Mode()), nil
}

func (m mountShare) openFile(path string, flags int) (file, error) {
	return m.openFileWithMode(path, flags, initialMode)
}

func (m mountShare) openFileWithMode(path string, flags int, mode fs.FileMode) (file, error) {
	handle, err := os.OpenFile(m.resolvePath(path), flags, mode)
	if err != nil {
		return nil, err
	}
	return handle, nil
}

func (m mountShare) listDirectory(path string) ([]fs.DirEntry, error) {
	return os.ReadDir(m.resolvePath(path))
}

func (m mountShare) readLabel(_ string, handle file) label {
	values := map[string]string{}
	for _, name := range []string{"uncommitted", "branch", "stale", "version"} {
		value, err := xattr.FGet(handle.(*os.File), "user.leasefs."+name)
		if err != nil {
			return label{}
		}
		values[name] = string(value)
	}
	version, err := strconv.Atoi(values["version"])
	return label{
		Known: err == nil, Version: version, Stale: values["stale"] == "true",
		Uncommitted: values["uncommitted"] == "true", Branch: values["branch"] == "true",
	}
}

type smbShare struct {
	*smb2.Share
	connection net.Conn
	session    *smb2.Session
	idle       chan *smbShare
}

const (
	smbConnectTimeout = 3 * time.Second
	smbSessionTimeout = 3 * time.Minute
)

// newSMBConnector gives each concurrent operation a connection of its own, to the first of addresses that answers.
func newSMBConnector(addresses []string, password string) connector {
	var idle [len(userNames)]chan *smbShare
	for index := range idle {
		idle[index] = make(chan *smbShare, 12)
	}
	return func(userIndex int) (_ share, err error) {
		err = errors.New("--smb has no address")
		select {
		case s := <-idle[userIndex]:
			_ = s.connection.SetDeadline(time.Now().Add(smbConnectTimeout))
			if s.session.Echo() == nil {
				return s, s.connection.SetDeadline(time.Now().Add(smbSessionTimeout))
			}
			s.connection.Close()
		default:
		}
		for _, address := range addresses {
			s := &smbShare{idle: idle[userIndex]}
			if err = s.dial(address, userNames[userIndex], password); err == nil {
				return s, s.connection.SetDeadline(time.Now().Add(smbSessionTimeout))
			}
		}
		return nil, err
	}
}

func (s *smbShare) dial(address, user, password string) (err error) {
	if s.connection, err = net.DialTimeout("tcp", address, smbConnectTimeout); err != nil {
		return err
	}
	_ = s.connection.SetDeadline(time.Now().Add(smbConnectTimeout))
	dialer := smb2.Dialer{Initiator: &smb2.NTLMInitiator{User: user, Password: password}}
	if s.session, err = dialer.DialConn(context.Background(), s.connection, address); err == nil {
		s.Share, err = s.session.Mount("projects")
	}
	if err != nil {
		s.connection.Close()
	}
	return err
}

func (*smbShare) isUnmounted() bool { return false }

func (s *smbShare) release(err error) {
	if err == nil || isRefusal(getErrorCode(err)) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrExist) {
		select {
		case s.idle <- s:
			return
		default:
		}
	}
	s.connection.Close()
}

func (s *smbShare) openFile(path string, flags int) (file, error) {
	handle, err := s.OpenFile(path, flags, 0o666)
	if err != nil {
		return nil, err
	}
	return handle, nil
}

func (s *smbShare) openFileWithMode(path string, flags int, _ fs.FileMode) (file, error) {
	return s.openFile(path, flags)
}

// markerDomain is the domain of the SID that identifies an ACL. The ACL's other entry admits everybody.
const markerDomain = "S-1-5-21-1-2-3-"

var markerPattern = regexp.MustCompile(markerDomain + `\d+`)

func (*smbShare) generatePermissions() string { return fmt.Sprint(markerDomain, 10_000+rand.N(1<<30)) }

func (s *smbShare) setPermissions(path, permissions string) error {
	acl := "D:P(A;;FA;;;WD)"
	if permissions != initialPermissions {
		acl += "(A;;FR;;;" + permissions + ")"
	}
	descriptor, err := sddl.FromString(acl)
	if err != nil {
		return err
	}
	return s.SetSecurityInfo(path, smb2.DACLSecurityInformation, descriptor)
}

func (s *smbShare) getPermissions(handle file, path string) (_ string, err error) {
	var descriptor *sddl.SecurityDescriptor
	if handle != nil {
		descriptor, err = handle.(*smb2.File).SecurityInfo(smb2.DACLSecurityInformation)
	} else {
		descriptor, err = s.SecurityInfo(path, smb2.DACLSecurityInformation)
	}
	if err != nil {
		return "", err
	}
	return cmp.Or(markerPattern.FindString(descriptor.String()), initialPermissions), nil
}

func (s *smbShare) listDirectory(path string) ([]fs.DirEntry, error) {
	return fs.ReadDir(s.DirFS("."), path)
}

func (s *smbShare) readLabel(path string, _ file) label {
	data, err := s.ReadFile(path + ":version")
	if err != nil {
		return label{}
	}
	text := string(data)
	result := label{
		Stale: strings.Contains(text, "stale"), Uncommitted: strings.Contains(text, "cannot see yet"),
		Branch: strings.Contains(text, "conflict"),
	}
	_, err = fmt.Sscanf(text, "Version %d", &result.Version)
	result.Known = err == nil
	return result
}

// statusCodes names the NTSTATUS values that the rules use, by their equivalent on the mount if there is one.
var statusCodes = map[uint32]string{
	0xC0000043: "EACCES", 0xC000023D: "EHOSTUNREACH", 0xC00000A2: "EROFS", 0xC000007F: "ENOSPC", 0xC0000101: "ENOTEMPTY",
	0xC0000056: "DELETE_PENDING", 0xC0000185: "EIO", 0xC00000B5: "ETIMEDOUT",
}

// getErrorCode returns the errno name of err, or of the mount's equivalent of an SMB error.
func getErrorCode(err error) string {
	if message, ok := errors.AsType[sqliteError](err); ok {
		return message.getCode()
	}
	if response, ok := errors.AsType[*smb2.ResponseError](err); ok {
		if code, ok := statusCodes[response.Code]; ok {
			return code
		}
		return fmt.Sprintf("NTSTATUS %#x", response.Code)
	}
	if _, ok := errors.AsType[*smb2.TransportError](err); ok {
		return "ENOTCONN"
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return unix.ErrnoName(errno)
	}
	for class, code := range map[error]string{fs.ErrNotExist: "ENOENT", fs.ErrExist: "EEXIST", fs.ErrPermission: "EPERM"} {
		if errors.Is(err, class) {
			return code
		}
	}
	return "OTHER"
}
