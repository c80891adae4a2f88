package cli

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

func TestHubNodesRefuseAnUnmountedObjectStore(t *testing.T) {
	d := newDeployment(t)
	d.start("hub0")
	d.join("hub1")
	harness.WaitUntil(t, "hub0 has written to the object store", func() bool {
		_, err := os.Stat(d.getPath("hub0", "credentials", "bucket.used"))
		return err == nil
	})
	d.stop("hub0")
	require.NoError(t, os.Rename(d.getPath("objects"), d.getPath("unmounted")))
	for _, name := range []string{"hub0", "hub1"} {
		d.start(name)
		harness.WaitUntil(t, name+" reports the store", func() bool {
			require.NoFileExists(t, d.getPath("objects", "key-check"))
			return strings.Contains(readFile(t, d.getPath(name+".log")), "the object store is empty")
		})
	}
}
