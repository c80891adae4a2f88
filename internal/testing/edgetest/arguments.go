package edgetest

import (
	"path"
	"reflect"
	"strconv"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/catalog"
	"leasefs/internal/edge/conflicts/filesets"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/edge/tree"
	"leasefs/internal/edge/workingcopy"
)

// Text is a parameter or a result that has the contents of a file. It is printed in quotes.
type Text string

// implicitArguments return the parameters that take no word of the command. So does a pointer to any component.
var implicitArguments = indexByResultType(
	func(c *Command) *Command { return c },
	func(c *Command) Client { return c.Client },
	func(c *Command) *Office { return c.Client.Office },
	func(c *Command) *Cluster { return c.state.cluster },
	func(c *Command) filesystem.Caller { return c.Client.Caller },
	(*Command).newUser,
	(*Command).getOperation,
	(*Command).readOpenFlags,
)

// wordArguments convert one word. A PATH is relative to the root. "DIRECTORY/" and "/" are the keys of directory leases, and as
// a string they are directory IDs. Any type also accepts "nil", and a label that has a value of that type.
var wordArguments = indexByResultType(
	(*Command).parseKey,
	(*Command).parseNode,
	(*Command).parseName,
	func(c *Command, word string) string {
		if strings.HasSuffix(word, "/") {
			return c.parseKey(word).DirectoryID
		}
		return word
	},
	func(_ *Command, word string) Text { return Text(word) },
	func(c *Command, word string) bool { return requireParsed(c, word, strconv.ParseBool) },
	func(c *Command, word string) time.Duration { return requireParsed(c, word, time.ParseDuration) },
	func(c *Command, path string) *api.Key { return c.parseKey(path).Encode() },
	func(c *Command, path string) filesystem.NodeID { return c.parseNode(path).ID() },
	func(c *Command, path string) *workingcopy.Copy { return workingcopy.Get(c.parseNode(path)) },
	func(c *Command, label string) *opens.Handle { return requireFound(c, label, c.findHandle(label)) },
	func(c *Command, path string) *api.Inode {
		return findComponent[tree.Tree](c).GetLiveInode(c.parseKey(path))
	},
	func(c *Command, path string) *api.Entry {
		return findComponent[catalog.Catalog](c).Get(c.parseKey(path))
	},
	func(c *Command, path string) *edits.Session {
		return requireFound(c, path, findComponent[edits.Table](c).GetSession(c.parseKey(path)))
	},
	(*Command).parseLease,
	func(c *Command, path string) leaseclient.Ref { return c.parseLease(path).Ref },
	(*Command).parseRecord,
	func(c *Command, path string) *oplog.Group { return c.parseRecord(path).Group() },
	func(c *Command, path string) *hubsession.Shard {
		return findComponent[hubsession.Sessions](c).GetShard(c.parseKey(path).DirectoryID)
	},
	func(c *Command, path string) namespace.SetID {
		key := c.parseKey(path)
		return namespace.NewSetID(key, findComponent[filesets.Index](c).FindDocumentDirectory(key.DirectoryID) != nil)
	},
)

func indexByResultType(functions ...any) map[reflect.Type]reflect.Value {
	index := map[reflect.Type]reflect.Value{}
	for _, function := range functions {
		index[reflect.TypeOf(function).Out(0)] = reflect.ValueOf(function)
	}
	return index
}

func findComponent[T any](c *Command) *T { return Find[T](c.Client.Office) }

func requireParsed[T any](c *Command, word string, parse func(string) (T, error)) T {
	value, err := parse(word)
	if err != nil {
		c.Fatalf("%v", err)
	}
	return value
}

func requireFound[T any](c *Command, word string, found *T) *T {
	if found == nil {
		c.Fatalf("%q has no %s", word, reflect.TypeFor[T]())
	}
	return found
}

func (c *Command) readArguments(signature reflect.Type) (arguments []reflect.Value) {
	for index := range signature.NumIn() {
		if parameter := signature.In(index); !signature.IsVariadic() || index < signature.NumIn()-1 {
			arguments = append(arguments, c.readArgument(parameter))
			continue
		}
		for c.HasWord() {
			arguments = append(arguments, c.readArgument(signature.In(index).Elem()))
		}
	}
	return arguments
}

func (c *Command) readArgument(parameter reflect.Type) reflect.Value {
	if read, isImplicit := implicitArguments[parameter]; isImplicit {
		return read.Call([]reflect.Value{reflect.ValueOf(c)})[0]
	}
	if _, isWord := wordArguments[parameter]; !isWord && parameter.Kind() == reflect.Pointer {
		if component := findByType(c.Client.Office, parameter.Elem()); component.IsValid() {
			return component
		}
	}
	return c.parseWord(c.NextWord(), parameter)
}

// parseWord reads a list as words between commas.
func (c *Command) parseWord(word string, parameter reflect.Type) reflect.Value {
	value := reflect.New(parameter).Elem()
	parse, hasParser := wordArguments[parameter]
	switch labeled, isLabel := c.state.labels[word]; {
	case word == "nil":
	case isLabel && labeled.Type().AssignableTo(parameter):
		value.Set(labeled)
	case hasParser:
		return parse.Call([]reflect.Value{reflect.ValueOf(c), reflect.ValueOf(word)})[0]
	case value.CanInt() || value.CanUint():
		number := requireParsed(c, word, func(word string) (int64, error) { return strconv.ParseInt(word, 0, 64) })
		value.Set(reflect.ValueOf(number).Convert(parameter))
	case value.Kind() == reflect.Slice:
		for element := range strings.SplitSeq(word, ",") {
			value = reflect.Append(value, c.parseWord(element, parameter.Elem()))
		}
	default:
		c.Fatalf("%q is no label of a %s", word, parameter)
	}
	return value
}

func (c *Command) newUser() *api.User {
	return &api.User{Office: c.Client.Office.Name, Uid: c.Client.Caller.UID, Name: getUserName(c.Client.Caller.UID)}
}

func (c *Command) getOperation() *call.Operation {
	label := c.Text("op")
	if labeled, isLabel := c.state.labels[label]; isLabel {
		return labeled.Interface().(*call.Operation)
	}
	op := &call.Operation{Caller: c.Client.Caller, User: c.newUser(), Start: findComponent[monitor.Monitor](c).Now()}
	if label != "" {
		c.state.labels[label] = reflect.ValueOf(op)
	}
	return op
}

func (c *Command) readOpenFlags() filesystem.OpenFlags {
	flags := filesystem.OpenFlags{Truncate: c.Flag("truncate"), Append: c.Flag("append"), Exclusive: c.Flag("exclusive"), WriteOnly: c.Flag("write-only")}
	flags.Write = c.Flag("write") || flags != filesystem.OpenFlags{}
	return flags
}

// parseKey uses only what the office knows of the path's directories, so it does not block.
func (c *Command) parseKey(word string) namespace.Key {
	prefix, name := path.Split(word)
	directoryID := namespace.RootID
	if prefix != "" && prefix != "/" {
		if directoryID = findComponent[tree.Tree](c).FindDirectoryID(prefix); directoryID == "" {
			c.Fatalf("the office knows no directory %q", prefix)
		}
		c.state.directoryPaths[directoryID] = prefix
	}
	return namespace.NewKey(directoryID, name)
}

func (c *Command) findHandle(label string) *opens.Handle {
	if labeled, isLabel := c.state.labels[label]; isLabel {
		switch handle := labeled.Interface().(type) {
		case filesystem.HandleID:
			return findComponent[opens.Table](c).Get(handle)
		case *opens.Handle:
			return handle
		}
	}
	return nil
}

// parseNode takes the label of a handle or a node, or a path that has been looked up.
func (c *Command) parseNode(word string) *nodes.Node {
	if handle := c.findHandle(word); handle != nil {
		return handle.Node()
	} else if labeled, isLabel := c.state.labels[word]; isLabel && labeled.Type() == reflect.TypeFor[*nodes.Node]() {
		return labeled.Interface().(*nodes.Node)
	}
	key, table := c.parseKey(word), findComponent[nodes.Table](c)
	if key.Name == "" {
		return requireFound(c, word, table.GetDirectoryByID(key.DirectoryID))
	}
	return requireFound(c, word, table.GetLinked(key))
}

// parseName returns a document's name as a write-open would have locked it, with the office's present fence.
func (c *Command) parseName(word string) *call.Name {
	prefix, spelling := path.Split(word)
	name := call.NewName(c.parseNode(prefix), spelling, call.IntentOpen)
	name.Fence = findComponent[leaseclient.Table](c).GetFence(name.Key)
	return name
}

func (c *Command) parseLease(word string) *leaseclient.Lease {
	key, table := c.parseKey(word), findComponent[leaseclient.Table](c)
	if key.Name == "" {
		return requireFound(c, word, table.GetDirectoryLease(key.DirectoryID))
	}
	return requireFound(c, word, table.Get(key))
}

// parseRecord returns the last uncommitted record of a path.
func (c *Command) parseRecord(word string) *oplog.Record {
	return requireFound(c, word, findComponent[oplog.Log](c).GetLast(c.parseKey(word)))
}
