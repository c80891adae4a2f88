package leaseclient

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/replica/replicatest"
)

func loadTable(store *replicatest.Store) (*Table, []*api.LeaseRelease) {
	var parts [PartCount]Part
	for index := range parts {
		parts[index] = LoadPart(store, index, 0)
	}
	return Load(store, parts)
}

func drawRef(t *rapid.T, names ...string) Ref {
	key := namespace.Key{DirectoryID: rapid.SampledFrom([]string{"d1", "d2", "w"}).Draw(t, "directory"), Name: rapid.SampledFrom(names).Draw(t, "name")}
	return Ref{key, rapid.Uint64Range(1, 3).Draw(t, "fence")}
}

func TestLoadedTableEqualsTheTableInMemory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := &replicatest.Store{}
		table, pending := loadTable(store)
		t.Repeat(map[string]func(*rapid.T){
			"grant name": func(t *rapid.T) {
				table.AddNameLease(&Lease{Ref: drawRef(t, "a", "b"), IsImplicit: rapid.Bool().Draw(t, "implicit")})
			},
			"set transient": func(t *rapid.T) { table.SetTransient(drawRef(t, "a", "b").Key, rapid.Bool().Draw(t, "transient")) },
			"grant directory": func(t *rapid.T) {
				ref := drawRef(t, "")
				wasHeld, listedNames := table.IsHeld(ref), rapid.SliceOf(rapid.SampledFrom([]string{"a", "b"})).Draw(t, "exclusions")
				expected := map[string]bool{}
				for _, name := range []string{"a", "b"} {
					key := namespace.Key{DirectoryID: ref.Key.DirectoryID, Name: name}
					// The grant lists a name lease with a lower fence if the hub still has it.
					isReleasedLater := slices.ContainsFunc(table.ListReleased(key.DirectoryID), func(r Ref) bool { return r.Key == key && r.Fence >= ref.Fence })
					expected[name] = wasHeld && table.IsExcluded(key) || slices.Contains(listedNames, name) || isReleasedLater
				}
				table.AddDirectoryLease(&api.Grant{Key: ref.Key.Encode(), Fence: ref.Fence, Exclusions: listedNames}, nil, 0)
				for name, isExcluded := range expected {
					if table.IsHeld(ref) {
						require.Equal(t, isExcluded, table.IsExcluded(namespace.Key{DirectoryID: ref.Key.DirectoryID, Name: name}), name)
					}
				}
			},
			"revoke": func(t *rapid.T) { table.Revoke(drawRef(t, "", "a", "b")) },
			"surrender": func(t *rapid.T) {
				ref := drawRef(t, "", "a", "b")
				releases, _ := table.Release(ref)
				pending = append(pending, releases...)
				require.False(t, table.IsHeld(ref))
				require.True(t, table.IsReleased(ref))
			},
			"acknowledge": func(*rapid.T) {
				table.AcknowledgeReleases(pending)
				pending = nil
			},
			"": func(t *rapid.T) {
				loaded, releases := loadTable(store)
				require.Equal(t, table, loaded)
				require.Len(t, releases, len(pending))
			},
		})
	})
}

func TestDelayedRenewalExtendsNothing(t *testing.T) {
	var term Term
	require.Zero(t, term.GetRemaining(-time.Second))
	term.Extend(Term{Duration: time.Minute, Start: 10 * time.Second})
	term.Extend(Term{Duration: time.Hour, Start: 9 * time.Second})
	require.Equal(t, time.Second, term.GetRemaining(69*time.Second))
	require.Zero(t, term.GetRemaining(70*time.Second))
}

func TestDirectoryLeaseKeepsANameWhoseReleaseFollowsACommit(t *testing.T) {
	table, _ := loadTable(&replicatest.Store{})
	directory := Ref{namespace.Key{DirectoryID: "d"}, 7}
	table.AddDirectoryLease(&api.Grant{Key: directory.Key.Encode(), Fence: directory.Fence}, nil, 0)
	table.ReleaseAfter([]*api.CommitRef{{OperationId: "o"}}, Ref{namespace.Key{DirectoryID: "d", Name: "sent"}, 7})
	table.Release(Ref{namespace.Key{DirectoryID: "d", Name: "idle"}, 7})
	releases, _ := table.Release(directory)
	require.Equal(t, []string{"sent"}, releases[0].GetKeepNames())
}
