package vfs

import "leasefs/api"

// ListSessionContents returns the heads of the edit sessions. An open reads one of these in place of the
// catalog's head, even after the hub has replaced it, so garbage collection must keep them.
func (fs *FileSystem) ListSessionContents() (contents []*api.Content) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	for _, open := range fs.listSessions(func(open *session) bool { return open.head.GetInode().GetContent().GetSize() > 0 }) {
		contents = append(contents, open.head.GetInode().GetContent())
	}
	return contents
}
