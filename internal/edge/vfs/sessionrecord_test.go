package vfs_test

import (
	"testing"
	"time"
)

func TestFailoverDoesNotUndoARenameThatNoSaveMakes(t *testing.T) {
	t.Parallel()
	for name, rename := range map[string]func(alice user) (expected map[string]string){
		"new file to a temporary name": func(alice user) map[string]string {
			alice.edit("log")
			alice.write("new.part", "new")
			alice.rename("new.part", "20270108")
			return map[string]string{"log": "old", "20270108": "new"}
		},
		"written afterwards": func(alice user) map[string]string {
			handle, _ := alice.edit("log")
			alice.rename("log", "log.1")
			alice.writeHandle(handle, "new")
			alice.close(handle)
			return map[string]string{"log.1": "new"}
		},
		"renamed again": func(alice user) map[string]string {
			alice.edit("log")
			alice.write("x.tmp", "new")
			alice.rename("log", "log.1")
			alice.rename("log.1", "archive")
			return map[string]string{"archive": "old", "x.tmp": "new"}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFiles(t, []string{"log"}, func(f *testCluster, alice, _ user) {
				f.leeds.IsCut = true
				expected := rename(alice)
				f.leeds.restart()
				f.leeds.IsCut = false
				f.world.Sleep(3 * time.Minute)
				f.requireTree(expected)
			})
		})
	}
}
