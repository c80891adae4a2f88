package edgetest

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"leasefs/api"
	"leasefs/internal/core/access"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs"
	"leasefs/internal/testing/scenario/hubnotation"
)

// fileCommands are the calls of applications. "open PATH as=LABEL" takes the flags write, truncate, append, exclusive and write-only.
var fileCommands = Commands{
	"write": Blocking{func(client Client, path string, text Text) error { return client.WriteFile(path, string(text)) }},
	"read":  Blocking{func(client Client, path string) (Text, error) { return convertText(client.ReadFile(path)) }},
	// "load PATH" opens a file for writing, prints it and closes it. "edit PATH SUFFIX" does a save instead of printing.
	"load": Blocking{func(client Client, path string) (Text, error) { return editFile(client, path, "") }},
	"edit": Blocking{func(client Client, path string, suffix Text) error {
		_, err := editFile(client, path, suffix)
		return err
	}},
	"lookup": Blocking{func(client Client, path string) error {
		_, err := client.Lookup(path)
		return err
	}},
	"rename": Blocking{Client.Rename},
	"unlink": Blocking{Client.Unlink},
	"mkdir":  Blocking{Client.MakeDirectory},
	"rmdir":  Blocking{Client.RemoveDirectory},
	"chmod": Blocking{func(client Client, path string, mode uint32) error {
		return client.callOnNode(path, func(node filesystem.NodeID) error {
			_, err := client.Office.FileSystem.SetAttributes(client.Caller, node, 0, filesystem.Change{Mode: &mode})
			return err
		})
	}},
	"setxattr": Blocking{func(client Client, path, name string, value Text) error {
		return client.callOnNode(path, func(node filesystem.NodeID) error {
			return client.Office.FileSystem.SetXattr(client.Caller, node, name, []byte(value), filesystem.XattrSet)
		})
	}},
	// "set-hidden PATH BOOL" sets the DOS attribute as Samba does.
	"set-hidden": Blocking{func(client Client, path string, isHidden bool) error {
		value := []byte{0, 0, 5, 0, 5, 0, 0, 0, 1, 0, 0, 0, 0x20, 0, 0, 0}
		if isHidden {
			value[12] |= 0x2
		}
		return client.callOnNode(path, func(node filesystem.NodeID) error {
			return client.Office.FileSystem.SetXattr(client.Caller, node, access.DOSXattrName, value, filesystem.XattrSet)
		})
	}},

	"open": Blocking{func(client Client, flags filesystem.OpenFlags, path string) (filesystem.HandleID, error) {
		return client.Open(path, flags)
	}},
	"pread": Blocking{func(o *Office, handle filesystem.HandleID) (Text, error) { return convertText(o.ReadHandle(handle)) }},
	"pwrite": Blocking{func(c *Command, fs *vfs.FileSystem, handle filesystem.HandleID, text Text) error {
		_, err := fs.Write(handle, []byte(text), int64(c.Number("offset")))
		return err
	}},
	"ftruncate": Blocking{func(fs *vfs.FileSystem, caller filesystem.Caller, handle *opens.Handle, size uint64) error {
		_, err := fs.SetAttributes(caller, handle.Node().ID(), handle.ID(), filesystem.Change{Size: &size})
		return err
	}},
	// "save HANDLE SUFFIX" reads the file, writes it again with a suffix, and syncs it.
	"save": Blocking{func(o *Office, handle filesystem.HandleID, suffix Text) error {
		_, err := saveWithSuffix(o, handle, suffix)
		return err
	}},
	"flush":        Blocking{(*vfs.FileSystem).Flush},
	"fsync":        Blocking{(*vfs.FileSystem).Fsync},
	"abandon":      Blocking{(*vfs.FileSystem).Abandon},
	"lose-handles": Blocking{func(fs *vfs.FileSystem, caller filesystem.Caller) { fs.MarkHandlesLost(caller.Client) }},
	"release":      Blocking{(*vfs.FileSystem).Release},
	"close":        Blocking{(*Office).CloseHandle},

	// "flock HANDLE as=LABEL" is exclusive unless it has the flag shared. "unlock LABEL" also ends the locks of lock-range.
	"flock": Blocking{func(c *Command, fs *vfs.FileSystem, caller filesystem.Caller, node filesystem.NodeID) (func(), error) {
		lock, err := fs.LockFile(caller, node, !c.Flag("shared"))
		return lock.Unlock, err
	}},
	"lock-range": Blocking{func(fs *vfs.FileSystem, caller filesystem.Caller, handle filesystem.HandleID) (func(), error) {
		lock, err := fs.LockRange(caller, handle)
		return lock.Release, err
	}},
	"unlock":      Blocking{func(unlock func()) { unlock() }},
	"end-session": Blocking{(*vfs.FileSystem).EndSession},
	"exit": func(client Client) {
		client.Office.EndedClients = append(client.Office.EndedClients, client.Caller.Client)
	},
}

var faultCommands = Commands{
	"cut":  func(o *Office) { o.IsCut = true },
	"heal": func(o *Office) { o.IsCut = false },
	// restart kills the process. After failover the records are on the other machine, whose clock is unrelated.
	"restart": Blocking{func(o *Office) { o.Restart(o) }},
	"failover": Blocking{func(cluster *Cluster, o *Office) {
		o.PairState.Epoch++
		o.Machine = cluster.World.NewMachine(fmt.Sprint(o.Name, o.PairState.Epoch))
		o.Restart(o)
	}},
	"lose-holds": func(o *Office) { o.Holds = nil },
	"delay-sync": func(o *Office, delay time.Duration) { o.DurableDelay = delay },
	"fail-sync": func(o *Office, isFailing bool) {
		if o.DurableErr = nil; isFailing {
			o.DurableErr = errors.New("disk failure")
		}
	},
	// "delay-requests DURATION KIND..." replaces the earlier delays. KIND is a field of api.HubRequest.
	"delay-requests": func(c *Command, o *Office, delay time.Duration, kinds ...string) {
		o.DelayRequest = c.newDelay(delay, kinds)
	},
	"delay-responses": func(c *Command, o *Office, delay time.Duration, kinds ...string) {
		o.DelayResponse = c.newDelay(delay, kinds)
	},
	"converge": Blocking{func(cluster *Cluster) error { return cluster.WaitUntilConverged(cluster.Offices...) }},
}

var stateCommands = Commands{
	"tree":      Blocking{printTree},
	"conflicts": Blocking{printConflicts},
	"history":   Blocking{func(cluster *Cluster, key *api.Key) []*api.Entry { return cluster.ListVersions(key, 100) }},
	"node":      func(node *nodes.Node) *nodes.Node { return node },
	"inode":     func(inode *api.Inode) *api.Inode { return inode },
	"sessions":  func(table *edits.Table) []*edits.Session { return table.ListSessions(editsession.All()) },
	"leases": func(c *Command, table *leaseclient.Table) []*leaseclient.Lease {
		leases := table.Select(func(*leaseclient.Lease) bool { return true })
		slices.SortFunc(leases, func(a, b *leaseclient.Lease) int { return cmp.Compare(c.Format(a.Key), c.Format(b.Key)) })
		return leases
	},
	// log prints the uncommitted records, with a line for each commit group.
	"log": func(log *oplog.Log) (groups []*oplog.Group) {
		for record := range log.Records {
			if !slices.Contains(groups, record.Group()) {
				groups = append(groups, record.Group())
			}
		}
		return groups
	},
}

// CountRecords returns the number of stored records whose keys begin with prefix.
func (o *Office) CountRecords(prefix string) (count int) {
	replica.ScanPrefix(o, prefix, func(replica.Record) { count++ })
	return count
}

func editFile(client Client, path string, suffix Text) (loaded Text, err error) {
	handle, err := client.Open(path, filesystem.OpenFlags{Write: true})
	if err != nil {
		return "", err
	}
	loaded, err = saveWithSuffix(client.Office, handle, suffix)
	return loaded, cmp.Or(err, client.Office.CloseHandle(handle))
}

// saveWithSuffix only reads if suffix is empty.
func saveWithSuffix(o *Office, handle filesystem.HandleID, suffix Text) (loaded Text, err error) {
	if loaded, err = convertText(o.ReadHandle(handle)); err != nil || suffix == "" {
		return loaded, err
	}
	if _, err := o.FileSystem.Write(handle, []byte(loaded+suffix), 0); err != nil {
		return loaded, err
	}
	return loaded, o.FileSystem.Fsync(handle)
}

func convertText(text string, err error) (Text, error) { return Text(text), err }

func (c *Command) newDelay(delay time.Duration, kinds []string) func(*api.HubRequest) time.Duration {
	var fields []protoreflect.FieldDescriptor
	for _, kind := range kinds {
		field := new(api.HubRequest).ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name(kind))
		if fields = append(fields, field); field == nil {
			c.Fatalf("api.HubRequest has no field %q", kind)
		}
	}
	return func(request *api.HubRequest) time.Duration {
		if slices.ContainsFunc(fields, request.ProtoReflect().Has) {
			return delay
		}
		return 0
	}
}

// printTree reads each file as a user who edits nothing.
func printTree(c *Command) error {
	reader := Client{Office: c.Client.Office, Caller: filesystem.Caller{UID: 99, Client: 99}}
	return reader.WalkTree("", func(path string, isDirectory bool) {
		name := copyTimePattern.ReplaceAllString(path, ")")
		if isDirectory {
			c.Printf("%s/", name)
		} else if text, err := reader.ReadFile(path); err != nil {
			c.Printf("%s: %v", name, err)
		} else {
			c.Printf("%s %q", name, text)
		}
	})
}

// printConflicts prints the conflicts at the hub. A listed copy is not in the tree, so its line has its contents.
func printConflicts(c *Command, cluster *Cluster) {
	var lines []string
	for _, conflict := range cluster.ListConflicts() {
		line := copyTimePattern.ReplaceAllString(hubnotation.FormatConflict(conflict), ")")
		if conflict.GetListedVersionNumber() != 0 {
			line += fmt.Sprintf(" listed %q", cluster.Blobs.ReadText(cluster.ListVersions(conflict.GetCopy(), 1)[0].GetInode().GetContent()))
		}
		lines = append(lines, line)
	}
	slices.Sort(lines)
	c.Printf("%s", cmp.Or(strings.Join(lines, "\n"), "[]"))
}
