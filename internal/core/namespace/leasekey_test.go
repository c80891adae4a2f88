package namespace

import (
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGetLeaseKey(t *testing.T) {
	t.Parallel()
	newKey := func(name string) Key { return Key{DirectoryID: path.Dir(name), Name: path.Base(name)} }
	longName := strings.Repeat("a", MaxNameBytes-len(".id")) + ".id"
	for name, expected := range map[string]string{
		"a/plan.dwg": "a/plan.dwg", "a/roads.dbf": "a/roads.shp", "a/roads.shp": "a/roads.shp", "a/.dbf": "a/.dbf", "a/plots.id": "a/plots.tab",
		"a/x.gdb/table": "a/x.gdb", "a/x.gdb/b/c/roads.dbf": "a/x.gdb", "a/x.gdb/y.gdb/table": "a/x.gdb/y.gdb", "a/x.gdb/b.sr.lock": "a/x.gdb/b.sr.lock",
		"a/m_backup/m.slog": "a/m.rvt", "a/m_backup/plan.dwg": "a/m_backup/plan.dwg", "a/m_backup/b/c.dat": "a/m_backup/b/c.dat", longName: longName,
	} {
		var ancestors []Key
		for directory := path.Dir(name); directory != "."; directory = path.Dir(directory) {
			ancestors = append(ancestors, newKey(directory))
		}
		require.Equal(t, newKey(expected), builtInSets.GetLeaseKey(newKey(name), ancestors), name)
	}
}
