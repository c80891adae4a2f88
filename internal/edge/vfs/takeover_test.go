package vfs_test

import (
	"fmt"
	"testing"
	"time"
)

func TestTakeoverKeepsChangesBesideAnotherOfficesFile(t *testing.T) {
	t.Parallel()
	for _, hasExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("expired: ", hasExpired), func(t *testing.T) {
			runCluster(t, func(f *testCluster) {
				alice, bob := f.leeds.as(1), f.perth.as(2)
				for _, name := range []string{"deleted.dwg", "deleted.pdf", "saved.dwg", "saved.pdf"} {
					bob.write(name, "old")
				}
				f.waitUntilConverged()
				alice.revise("deleted.dwg", "one")
				alice.revise("saved.dwg", "one")
				f.waitUntilConverged()
				f.leeds.IsCut = true
				alice.unlink("deleted.dwg")
				alice.revise("saved.dwg", "two")
				expectedSibling := "old"
				if hasExpired {
					f.cutUntilRegrant()
				} else { // that is no contest while the leases are valid
					expectedSibling = "new"
					bob.revise("deleted.pdf", expectedSibling)
					bob.revise("saved.pdf", expectedSibling)
					f.world.Sleep(5 * time.Second)
				}
				f.leeds.IsCut = false // the records come from the hub
				f.leeds.takeOverOutOfSync(f.leeds.listUserRecords())
				f.healAndCommit()
				f.requireSets(map[string]string{"deleted.pdf": expectedSibling, "saved.dwg": "two", "saved.pdf": expectedSibling})
			})
		})
	}
}
