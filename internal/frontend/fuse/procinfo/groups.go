package procinfo

import (
	"strconv"
	"strings"
)

// ReadGroups returns the supplementary groups of a thread, or nil if they are unknown.
func ReadGroups(threadID uint32) []uint32 {
	status, _ := ReadThreadFile(threadID, "status") // on failure the groups stay unknown
	fields, isFound := FindField(status, "Groups")
	if !isFound {
		return nil
	}
	groups := []uint32{}
	for field := range strings.FieldsSeq(fields) {
		if gid, err := strconv.ParseUint(field, 10, 32); err == nil {
			groups = append(groups, uint32(gid))
		}
	}
	return groups
}
