package verdict

import (
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/provenance"
)

// NoteFailedRead withdraws the presumption that the open of reader has loaded its version, if this was its first read.
func (j *Judge) NoteFailedRead(reader *opens.Handle) {
	if read := reader.Node(); GetTrackedHandle(reader).isCached {
		j.observed.UpdateObservedVersions(reader.UID(), read.Parent(), read.Key().Name, func(record provenance.Record) {
			record.WithdrawOpen(uint64(reader.Client()), nodes.GetContentID(read.Inode()))
		})
	}
}
