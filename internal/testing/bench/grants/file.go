package grants

import (
	"fmt"
	"sync"

	"leasefs/api"
	"leasefs/internal/testing/bench/report"
)

// grantFile is what all offices of a Grants run together know of one name.
type grantFile struct {
	key   *api.Key
	shard uint32

	mutex     sync.Mutex   // guards the fields below
	user      *grantOffice // is acquiring or editing the file
	holder    *grantOffice // has received a grant and has not begun to release it
	fence     uint64       // of the last grant
	versionID string       // of the last commit
}

func (f *grantFile) getHolder() *grantOffice {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.holder
}

func (f *grantFile) setUser(o *grantOffice) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.user = o
}

// acceptGrant returns a violation unless the name was free, the fence has risen and the head is the last commit.
func (f *grantFile) acceptGrant(o *grantOffice, grant *api.Grant) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch {
	case grant.GetKey().GetName() != f.key.Name:
		return fmt.Errorf("the grant is for %q, expected %q", grant.GetKey().GetName(), f.key.Name)
	case f.holder != nil:
		return &report.Violation{Kind: report.ViolationDoubleGrant, Cause: fmt.Errorf("fence %d was granted before the release of fence %d", grant.Fence, f.fence)}
	case grant.Fence <= f.fence:
		return &report.Violation{Kind: report.ViolationDoubleGrant, Cause: fmt.Errorf("fence %d follows fence %d", grant.Fence, f.fence)}
	case grant.Entry.GetVersionId() != f.versionID:
		return &report.Violation{Kind: report.ViolationStaleOpen, Cause: fmt.Errorf("the grant has version %q, expected %q", grant.Entry.GetVersionId(), f.versionID)}
	}
	f.holder, f.fence = o, grant.Fence
	return nil
}

// startVersion returns the mutation that replaces the last commit with versionID.
func (f *grantFile) startVersion(versionID string) *api.Mutation {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	mutation := &api.Mutation{Key: f.key, Fence: f.fence, BaseVersionId: f.versionID, VersionId: versionID}
	f.versionID = versionID
	return mutation
}

func (f *grantFile) startRelease() *api.LeaseRelease {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.holder = nil
	return &api.LeaseRelease{Key: f.key, Fence: f.fence}
}

// acceptRecall reports whether o may release fence. The hub repeats a recall that is ignored.
func (f *grantFile) acceptRecall(o *grantOffice, fence uint64) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.user != o && f.holder == o && f.fence == fence {
		f.holder = nil
	}
	return f.user != o
}
