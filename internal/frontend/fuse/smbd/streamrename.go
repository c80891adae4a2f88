package smbd

import (
	"hash/crc32"

	"leasefs/internal/core/filesystem"
)

// To rename a named stream, Samba reads the source, the destination, the source, the ACL of the file's directory, and the
// source again. It then writes the destination. Samba 4.22 reports an error of that last read, but none of the write.
// If the destination exists, a client's reads can cause the same calls, so only a rename to an absent stream is detected.

// XattrRead is the read of one extended attribute.
type XattrRead struct {
	Node filesystem.NodeID
	Name string
}

func (r XattrRead) computeHash() uint32 {
	return crc32.Update(uint32(r.Node), crc32.IEEETable, []byte(r.Name))
}

// xattrHistory has the hashes of each thread's last reads, oldest first. The lowest bit is set for one that follows the miss of a stream.
type xattrHistory [4]threadValues

// DetectStreamRename is called for each read. It reports whether that is the last one of a rename, if findDirectoryACL returns the read before it.
func (o *Observer) DetectStreamRename(threadID uint32, read XattrRead, isStream bool, findDirectoryACL func() XattrRead) bool {
	hash := read.computeHash() << 1
	if o.streamMisses.get(threadID) == uint32(read.Node) {
		hash |= 1
	}
	var earlier [len(o.xattrReads)]uint32
	for index, next := len(earlier)-1, hash; index >= 0; index, next = index-1, earlier[index] {
		earlier[index] = o.xattrReads[index].get(threadID)
		o.xattrReads[index].set(threadID, next)
	}
	return isStream && earlier[0]&^1 == hash && earlier[2] == hash|1 && earlier[3] == findDirectoryACL().computeHash()<<1
}
