package hubnotation

import (
	"cmp"
	"crypto/sha256"
	"hash/crc32"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/testing/scenario"
)

// Sender is the office that sends a commit group.
type Sender struct {
	Office        string
	Time          time.Time
	FeedPositions []uint64 // of its catalog, by shard
	// FindFence, if set, returns the fence of a mutation that names none.
	FindFence func(namespace.Key) uint64
}

// ParseCommit reads the arguments [operation=ID] [salvaged] [user=NAME] of command, and a mutation or a file set from each of its lines:
//
//	put PATH version=ID     a save; with nosave, the contents of its base or file; with from=VERSION, the second half of a rename, which may be a "save" too
//	mkdir PATH version=ID [generation=N] [as=LABEL]      with base=, a change of attributes
//	delete PATH
//	set PATH branch=ID [members=(NAME@VERSION,...)] [if-stale] [kept] [tree=ID]
//
// The PATH of a set ends in its stem, or in "." for a document directory. An absent member is NAME@. A mutation also takes
//
//	[fence=N] [base=VERSION] [mode=BRANCH|RECOVERY] [edit=ID] [sequence=N] [user=NAME] [companion]
//	[replaced=VERSION [visible] [displaced]] [preserve=VERSION] [path-limits=(MODE,...)]
//	[permissions=MODE] [restriction] [file=ID] [bytes=TEXT] [target=TEXT] [displaces-directory]
//
// A put keeps the file ID of its base, and the bytes of a save are its version ID. The user is alice by default.
func (n *Notation) ParseCommit(command *scenario.Command, sender Sender) *api.CommitRequest {
	request := &api.CommitRequest{OperationId: n.ReadOperationID(command), Salvaged: command.Flag("salvaged")}
	userName := cmp.Or(command.Text("user"), "alice")
	for index, line := range command.Lines() {
		user := NewUser(sender.Office, cmp.Or(line.Text("user"), userName))
		if line.Name == "set" {
			request.FileSets = append(request.FileSets, n.parseFileSet(line, sender, request.Mutations))
		} else {
			request.Mutations = append(request.Mutations, n.ParseMutation(line, sender, user, sender.Time.Add(time.Duration(index))))
		}
	}
	return request
}

// ReadOperationID returns the argument "operation" of command, or else a new ID.
func (n *Notation) ReadOperationID(command *scenario.Command) string {
	n.operationCount++
	return cmp.Or(command.Text("operation"), strconv.Itoa(n.operationCount))
}

// NewUser derives the UID from name.
func NewUser(office, name string) *api.User {
	return &api.User{Office: office, Name: name, Uid: 1000 + crc32.ChecksumIEEE([]byte(name))%50000}
}

// ParseMutation reads one line of ParseCommit.
func (n *Notation) ParseMutation(line *scenario.Command, sender Sender, user *api.User, saveTime time.Time) *api.Mutation {
	text := line.NextWord()
	key, spelling := n.ParsePath(line, text)
	mode, isKnown := api.Mutation_Mode_value[cmp.Or(line.Text("mode"), "NORMAL")]
	if !isKnown {
		line.Fatalf("unknown mode %q", line.Text("mode"))
	}
	m := &api.Mutation{
		Key: key.Encode(), Fence: line.Number("fence"), BaseVersionId: line.Text("base"), VersionId: line.Text("version"),
		EditSessionId: line.Text("edit"), Sequence: line.Number("sequence"), PreserveVersionId: line.Text("preserve"),
		Mode: api.Mutation_Mode(mode), Companion: line.Flag("companion"), User: user, SaveTime: saveTime.UnixNano(),
		DirectoryGeneration: line.Number("generation"), IsRestriction: line.Flag("restriction"), DocumentRoot: n.findDocumentRoot(key.DirectoryID),
		Revision: n.Revision, HasExactPermissions: n.Revision > 0, ComparesWithHead: n.Revision > 0, DisplacesDirectory: line.Flag("displaces-directory"),
	}
	if !line.Flag("fence") && sender.FindFence != nil {
		m.Fence = sender.FindFence(key)
	}
	if line.Flag("replaced") {
		m.Replaced = &api.ReplacedVersion{VersionId: line.Text("replaced"), Visible: line.Flag("visible")}
		if line.Flag("displaced") {
			m.Replaced.Displaced = n.getVersion(line, m.Replaced.VersionId)
		}
	}
	for _, text := range line.List("path-limits") {
		mode, err := strconv.ParseUint(text, 0, 12)
		if err != nil {
			line.Fatalf("path-limits: %v", err)
		}
		m.PathLimits = &api.PathLimits{Directories: append(m.PathLimits.GetDirectories(), &api.Inode{Mode: uint32(mode), Uid: user.Uid})}
	}
	switch line.Name {
	case "put":
		n.parseFile(line, m)
	case "mkdir":
		m.Inode = &api.Inode{Kind: api.Kind_KIND_DIRECTORY, Uid: user.Uid, FileId: namespace.DeriveDirectoryID(key, m.DirectoryGeneration)}
		if base := n.versions[m.BaseVersionId].GetInode(); namespace.IsDirectory(base) {
			m.Inode = proto.CloneOf(base)
		}
	case "delete":
	default:
		line.Fatalf("unknown mutation")
	}
	if m.Inode != nil {
		m.Inode.Name, m.Inode.Mode = spelling, uint32(line.Number("permissions"))
		base := n.versions[m.BaseVersionId]
		m.ChangesPermissions = n.Revision > 0 && base != nil && base.Inode.Mode != m.Inode.Mode
		if n.versions[m.VersionId] == nil {
			n.versions[m.VersionId] = &api.Entry{Key: m.Key, Inode: m.Inode, VersionId: m.VersionId, User: user, SaveTime: m.SaveTime}
		}
		if namespace.IsDirectory(m.Inode) {
			n.addDirectory(cmp.Or(line.Text("as"), text), &api.Entry{Key: m.Key, Inode: m.Inode})
		}
	}
	if err := namespace.ValidateMutation(m); err != nil {
		line.Fatalf("%v", err)
	}
	return m
}

func (n *Notation) getVersion(line *scenario.Command, versionID string) *api.Entry {
	if n.versions[versionID] == nil {
		line.Fatalf("no mutation has had version %q", versionID)
	}
	return n.versions[versionID]
}

func (n *Notation) parseFile(line *scenario.Command, m *api.Mutation) {
	base := n.versions[m.BaseVersionId].GetInode()
	m.IsSave = !line.Flag("nosave") && !line.Flag("from")
	m.Inode = &api.Inode{Kind: api.Kind_KIND_FILE, Uid: m.User.Uid, FileId: "file-" + m.VersionId, ContentId: m.VersionId, Author: m.User, Content: newContent(m.VersionId, m.VersionId)}
	switch {
	case line.Flag("from"):
		source := n.getVersion(line, line.Text("from"))
		m.Inode, m.IsSave = proto.CloneOf(source.Inode), line.Flag("save")
		m.Inode.Origin = &api.Origin{Key: source.Key, VersionId: source.VersionId, VersionNumber: source.VersionNumber}
	case !m.IsSave && n.files[line.Text("file")] != nil:
		m.Inode = proto.CloneOf(n.files[line.Text("file")])
	case namespace.HasContents(base) && m.IsSave:
		m.Inode.FileId = base.FileId
	case namespace.HasContents(base):
		m.Inode = proto.CloneOf(base)
	}
	m.Inode.FileId, m.MustBeKept = cmp.Or(line.Text("file"), m.Inode.FileId), n.Revision >= 2 && !m.Companion
	if n.files[m.Inode.FileId] = m.Inode; line.Flag("bytes") {
		m.Inode.Content = newContent(line.Text("bytes"), m.VersionId)
	}
	if line.Flag("target") {
		m.Inode.Kind, m.Inode.Content, m.Inode.SymlinkTarget = api.Kind_KIND_SYMLINK, nil, []byte(line.Text("target"))
	}
}

func newContent(text, versionID string) *api.Content {
	if text == "" {
		return nil
	}
	hash := sha256.Sum256([]byte(text))
	chunk := &api.ChunkRef{Hash: hash[:], Length: uint64(len(text)), PackId: identifier.Derive(versionID)}
	return &api.Content{Size: chunk.Length, Chunks: []*api.ChunkRef{chunk}}
}

// listDocumentDirectories returns the entries from directoryID up to the nearest document directory, or nil if there is none.
func (n *Notation) listDocumentDirectories(directoryID string) (directories []*api.Entry) {
	for directory := n.directories[directoryID]; directory != nil; directory = n.directories[directory.Key.DirectoryId] {
		directories = append(directories, &api.Entry{Key: directory.Key, Inode: directory.Inode})
		if namespace.IsDocumentDirectory(directory.Key.Name) {
			return directories
		}
	}
	return nil
}

func (n *Notation) findDocumentRoot(directoryID string) *api.Key {
	directories := n.listDocumentDirectories(directoryID)
	if directories == nil {
		return nil
	}
	return directories[len(directories)-1].Key
}

// parseFileSet takes the mutations that precede the set in its group.
func (n *Notation) parseFileSet(line *scenario.Command, sender Sender, mutations []*api.Mutation) *api.FileSet {
	key := n.ReadKey(line)
	set := &api.FileSet{
		DirectoryId: key.DirectoryID, Stem: key.Name, BranchId: line.Text("branch"), IfStale: line.Flag("if-stale"), Kept: line.Flag("kept"),
		FeedPosition: sender.FeedPositions[namespace.SelectShard(key.DirectoryID, n.shardCount)],
	}
	for _, text := range line.List("members") {
		name, versionID, _ := strings.Cut(text, "@")
		set.Members = append(set.Members, &api.FileSetMember{Name: name, VersionId: versionID, ContentId: n.versions[versionID].GetInode().GetContentId()})
	}
	if key.Name != "" {
		return set
	}
	directories := n.listDocumentDirectories(key.DirectoryID)
	if directories == nil {
		line.Fatalf("a set without a stem is outside a document directory")
	}
	if set.DocumentDirectory = directories[0]; line.Flag("tree") {
		set.Tree = &api.DocumentTree{Id: line.Text("tree"), Ancestors: directories[1:], FeedPositions: sender.FeedPositions, Root: n.findDocumentRoot(key.DirectoryID)}
		for _, m := range mutations {
			if namespace.HasContents(m.Inode) {
				set.Tree.User, set.Tree.SaveTime = m.User, m.SaveTime
			}
		}
	}
	return set
}
