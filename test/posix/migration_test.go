package posix

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/test/harness"
)

const sampleTreeScript = `
mkdir -p site/empty site/parts/deep
for index in $(seq 300); do echo "part $index" > site/parts/$index.dwg; done
head -c 30M /dev/urandom > site/parts/deep/large.rvt
truncate -s 50M site/sparse; echo end >> site/sparse
: > site/empty.txt
ln -s parts/1.dwg site/link
echo costs > 'site/Café €.xlsx'
setfattr -n 'user.DosStream.notes:$DATA' -v note 'site/Café €.xlsx'
chmod 640 site/parts/2.dwg; chmod 2750 site/parts
touch -d '2001-02-03 04:05:06.123456789' site/parts/3.dwg site/empty`

func TestImportAndExport(t *testing.T) {
	t.Parallel()
	cluster := harness.Start(t, harness.Options{})
	source, exported := t.TempDir(), filepath.Join(t.TempDir(), "exported")
	run := func(arguments ...string) (string, error) {
		defer cluster.WaitCommitted()
		return harness.Run(t, append(arguments, "--config", cluster.Node("hub1").Config)...)
	}
	requireCopy := func(copyPath string) {
		t.Helper()
		require.Equal(t, describeTree(t, filepath.Join(source, "site"), true), describeTree(t, filepath.Join(copyPath, "site"), true))
	}
	runShell(t, source, sampleTreeScript)

	output, err := run("import", source)
	require.NoError(t, err, output)
	requireCopy(cluster.Path(0))
	output, err = run("export", exported)
	require.NoError(t, err, output)
	requireCopy(exported)
	_, err = run("export", exported)
	require.ErrorContains(t, err, "not an empty directory")

	output, err = run("import", source)
	require.NoError(t, err)
	require.Contains(t, output, "0 copied (0 B), 309 unchanged")

	// A final pass.
	runShell(t, source, `cd site; echo changed > parts/1.dwg; rm -r parts/deep parts/5.dwg empty.txt; mkdir empty.txt; echo new > empty.txt/new`)
	output, err = run("import", source, "--delete")
	require.NoError(t, err, output)
	requireCopy(cluster.Path(1))

	writeText(t, cluster.Path(0, "site/parts/6.dwg"), "edited in the office")
	writeText(t, cluster.Path(0, "site/own.dwg"), "created in the office")
	cluster.WaitCommitted()
	runShell(t, source, `cd site; echo upper > Plan.dwg; echo lower > plan.dwg; echo latin > $'caf\xe9.txt'; mkfifo pipe; echo stale > parts/6.dwg
		rm -r empty.txt; echo file > empty.txt`)
	output, err = run("import", source)
	require.ErrorContains(t, err, "5 names were not copied as they are")
	for _, problem := range []string{`plan.dwg: imported as "plan (renamed 1).dwg"`, "pipe: not imported", `6.dwg: not imported: office "office0"`} {
		require.Contains(t, output, problem)
	}
	for name, expected := range map[string]string{
		"Plan.dwg": "upper\n", "plan (renamed 1).dwg": "lower\n", "caf_ (renamed 1).txt": "latin\n",
		"parts/6.dwg": "edited in the office", "own.dwg": "created in the office", "empty.txt/new": "new\n",
	} {
		require.Equal(t, expected, readText(t, cluster.Path(1, "site", name)))
	}
	require.NoError(t, os.WriteFile(cluster.Path(1, "site/parts/7.dwg"), []byte("no lease is left behind"), 0o644))
}
