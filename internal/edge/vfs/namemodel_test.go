package vfs_test

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
)

// This file has a model of a local disk, and a client that makes each call on both an office and that model.

const modelStreamName = "user.DosStream.note:$DATA"

// modelEntry is a file, a symlink or a directory.
type modelEntry struct {
	Kind         api.Kind
	Text, Stream string
	Mode         uint32
}

// modelTree has the entries by path.
type modelTree map[string]modelEntry

func (m modelTree) hasDirectory(name string) bool {
	return name == "." || m[name].Kind == api.Kind_KIND_DIRECTORY
}

func (m modelTree) listBeneath(name string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(other string) bool { return !strings.HasPrefix(other, name+"/") })
}

func (m modelTree) hasText(text string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(m)), func(entry modelEntry) bool { return entry.Text == text })
}

// nameCall is one call of a sequence. A call whose preconditions fail in the model is skipped.
type nameCall struct {
	phase              int
	kind, path, target string
	serial             int  // makes its contents unique
	isStep             bool // it comes from listFurtherSteps
}

func (c nameCall) String() string {
	return strings.TrimSpace(fmt.Sprintf("%d:%s %s %s", c.phase, c.kind, c.path, c.target))
}

var nameCallKinds = []string{
	"write", "write", "write", "write", "rename", "rename", "rename", "rename", "rename", "rotate", "rotate", "save", "save", "unlink", "unlink", "mkdir", "mkdir", "rmdir", "rmdir",
	"move-directory", "move-directory", "truncate", "chmod", "stream", "symlink", "open", "open", "sync", "sync", "close", "sleep",
}

// modelClient is one process.
type modelClient struct {
	user
	model   modelTree
	handles map[string]filesystem.HandleID
	// isProcessPerCall makes the first files, and each rename or deletion of a closed file, come from a new process.
	isProcessPerCall bool
	log              []string
	lastPath         string   // of the file of the last call
	hasEditorRemoved bool     // a process that keeps running has renamed or deleted a file
	backupTexts      []string // of the documents that were renamed to their backups
}

// drawCall returns a call that is likely to meet its preconditions.
func (c *modelClient) drawCall(random *rand.Rand, fileNames, directoryNames []string) nameCall {
	directories, files := []string{"."}, []string{}
	for _, name := range slices.Sorted(maps.Keys(c.model)) {
		if c.model.hasDirectory(name) {
			directories = append(directories, name)
		} else {
			files = append(files, name)
		}
	}
	draw := func(choices []string) string {
		if len(choices) == 0 {
			return "."
		}
		return choices[random.IntN(len(choices))]
	}
	call := nameCall{kind: draw(nameCallKinds), path: draw(files)}
	if _, exists := c.model[c.lastPath]; exists && random.IntN(2) == 0 { // chains of calls on one file are the hard cases
		call.path = c.lastPath
	}
	switch call.kind {
	case "write", "symlink":
		call.path = path.Join(draw(directories), draw(fileNames))
	case "rename", "rotate":
		call.target = path.Join(draw([]string{path.Dir(call.path), draw(directories)}), draw(fileNames))
	case "mkdir":
		call.path = path.Join(draw(directories), draw(directoryNames))
	case "rmdir":
		call.path = draw(directories[1:])
	case "move-directory":
		call.path, call.target = draw(directories[1:]), path.Join(draw(directories), draw(directoryNames))
	case "sync", "close", "save":
		call.path = draw(slices.Sorted(maps.Keys(c.handles)))
	case "sleep":
		call.path = "."
	}
	return call
}

// meetsPreconditions excludes the calls that fail on a local disk, and those that remove an open file.
func (c *modelClient) meetsPreconditions(call nameCall) bool {
	entry, exists := c.model[call.path]
	_, isOpen := c.handles[call.path]
	isFile := entry.Kind == api.Kind_KIND_FILE
	switch call.kind {
	case "write":
		return c.model.hasDirectory(path.Dir(call.path)) && (isFile || !exists) && !isOpen
	case "mkdir", "symlink":
		return c.model.hasDirectory(path.Dir(call.path)) && !exists && call.path != "."
	case "rename", "rotate":
		_, isTargetOpen := c.handles[call.target]
		return exists && !c.model.hasDirectory(call.path) && c.model.hasDirectory(path.Dir(call.target)) && !c.model.hasDirectory(call.target) &&
			!isTargetOpen && call.path != call.target
	case "move-directory":
		_, hasTarget := c.model[call.target]
		return exists && c.model.hasDirectory(call.path) && c.model.hasDirectory(path.Dir(call.target)) && !hasTarget && !strings.HasPrefix(call.target, call.path+"/")
	case "rmdir":
		return exists && c.model.hasDirectory(call.path) && len(c.model.listBeneath(call.path)) == 0
	case "unlink":
		return exists && !c.model.hasDirectory(call.path) && !isOpen
	case "open", "truncate":
		return isFile && !isOpen
	case "chmod", "toggle-readers", "stream":
		return isFile
	case "sync", "close", "save":
		return isOpen
	}
	return true
}

// runCall changes the model only if the office acknowledges call.
func (c *modelClient) runCall(call nameCall) {
	if !c.meetsPreconditions(call) {
		return
	}
	c.caller.Client = filesystem.ClientID(c.caller.UID)
	isSetupWrite, isNameChange := call.phase == phaseSetup && call.kind == "write", slices.Contains([]string{"rename", "rotate", "unlink"}, call.kind)
	if c.isProcessPerCall && (isSetupWrite || isNameChange && !call.isStep && c.handles[call.path] == 0) {
		c.caller.Client = filesystem.ClientID(1000 + call.serial)
		defer func(client filesystem.ClientID) { c.EndedClients = append(c.EndedClients, client) }(c.caller.Client)
	}
	isRemoval := call.kind == "rename" || call.kind == "rotate" || call.kind == "unlink"
	c.hasEditorRemoved = c.hasEditorRemoved || isRemoval && c.caller.Client == filesystem.ClientID(c.caller.UID)
	err := c.tryCall(call)
	if errors.Is(err, filesystem.ErrStale) { // the kernel walks the path again
		err = c.tryCall(call)
	}
	c.log = append(c.log, fmt.Sprintf("%s %s %s (t%d): %v", c.testCluster.world.Now(), c.Name, call, call.serial, err))
	if err != nil {
		return
	}
	for _, step := range listFurtherSteps(call) {
		c.runCall(step)
	}
	c.lastPath = cmp.Or(call.target, call.path)
}

// listFurtherSteps returns the calls that follow the first step of a rotation, or of a save with a backup.
func listFurtherSteps(call nameCall) []nameCall {
	stem := strings.TrimSuffix(call.path, path.Ext(call.path))
	steps := map[string][]nameCall{
		"rotate": {{kind: "write", path: call.path}},
		"save": {
			{kind: "write", path: stem + "-sav.tmp"}, {kind: "close", path: call.path}, {kind: "unlink", path: stem + ".bak"},
			{kind: "rename", path: call.path, target: stem + ".bak"}, {kind: "rename", path: stem + "-sav.tmp", target: call.path}, {kind: "open", path: call.path},
		},
	}[call.kind]
	for index := range steps {
		steps[index].phase, steps[index].serial, steps[index].isStep = call.phase, call.serial, true
	}
	return steps
}

func (c *modelClient) tryResolve(name string) (filesystem.Attributes, error) {
	if name == "." {
		return filesystem.Attributes{Node: filesystem.RootNode}, nil
	}
	parent, err := c.tryResolve(path.Dir(name))
	if err != nil {
		return parent, err
	}
	return c.fs.Lookup(c.caller, parent.Node, path.Base(name))
}

func (c *modelClient) tryCall(call nameCall) error {
	entry, text, base := c.model[call.path], fmt.Sprintf("t%04d", call.serial), path.Base(call.path)
	parent, err := c.tryResolve(path.Dir(call.path))
	if err != nil {
		return err
	}
	switch call.kind {
	case "sleep":
		c.testCluster.world.Sleep(time.Duration(1+call.serial%4) * 1100 * time.Millisecond)
		return nil
	case "save":
		return nil
	case "write":
		return c.tryWrite(call.path, text)
	case "rename", "rotate", "move-directory":
		return c.tryMove(parent.Node, call.path, call.target)
	case "unlink", "rmdir":
		remove := map[string]func(filesystem.Caller, filesystem.NodeID, string) error{"unlink": c.fs.Unlink, "rmdir": c.fs.RemoveDirectory}[call.kind]
		if err = remove(c.caller, parent.Node, base); err == nil {
			delete(c.model, call.path)
		}
		return err
	case "open":
		handle, err := c.tryOpen(call.path, forWriting)
		if err == nil {
			c.readHandle(handle)
			c.handles[call.path] = handle
		}
		return err
	case "close":
		defer delete(c.handles, call.path)
		return c.tryClose(c.handles[call.path])
	case "mkdir":
		entry = modelEntry{Kind: api.Kind_KIND_DIRECTORY}
		_, err = c.fs.MakeDirectory(c.caller, parent.Node, base, 0o755)
	case "symlink":
		entry = modelEntry{Kind: api.Kind_KIND_SYMLINK, Text: text}
		_, err = c.fs.MakeSymlink(c.caller, parent.Node, base, text)
	case "sync":
		if entry.Text, err = text, c.tryWriteAt(c.handles[call.path], text, 0); err == nil {
			err = c.fs.Fsync(c.handles[call.path])
		}
	default:
		entry, err = c.tryChangeAttributes(call, text)
	}
	if err == nil {
		c.model[call.path] = entry
	}
	return err
}

func (c *modelClient) tryChangeAttributes(call nameCall, text string) (modelEntry, error) {
	entry := c.model[call.path]
	file, err := c.tryResolve(call.path)
	if err != nil {
		return entry, err
	}
	switch call.kind {
	case "truncate":
		entry.Text = ""
		_, err = c.fs.SetAttributes(c.caller, file.Node, 0, filesystem.Change{Size: new(uint64(0))})
	case "chmod", "toggle-readers":
		entry.Mode ^= map[string]uint32{"chmod": 0o020, "toggle-readers": 0o044}[call.kind]
		_, err = c.fs.SetAttributes(c.caller, file.Node, 0, filesystem.Change{Mode: &entry.Mode})
	case "stream":
		entry.Stream = text
		err = c.fs.SetXattr(c.caller, file.Node, modelStreamName, []byte(text), filesystem.XattrSet)
	}
	return entry, err
}

func (c *modelClient) tryWrite(name, text string) error {
	handle, err := c.tryOpen(name, forWriting)
	if err != nil {
		return err
	}
	c.readHandle(handle)
	if err := errors.Join(c.tryWriteAt(handle, text, 0), c.tryClose(handle)); err != nil {
		return err
	}
	entry, exists := c.model[name]
	if !exists {
		entry = modelEntry{Kind: api.Kind_KIND_FILE, Mode: 0o644}
	}
	entry.Text = text
	c.model[name] = entry
	return nil
}

func (c *modelClient) tryMove(parent filesystem.NodeID, source, target string) error {
	newParent, err := c.tryResolve(path.Dir(target))
	if err == nil {
		err = c.fs.Rename(c.caller, parent, path.Base(source), newParent.Node, path.Base(target), false)
	}
	if err != nil {
		return err
	}
	if target == strings.TrimSuffix(source, path.Ext(source))+".bak" {
		c.backupTexts = append(c.backupTexts, c.model[source].Text)
	}
	for _, name := range append(c.model.listBeneath(source), source) {
		moved := target + strings.TrimPrefix(name, source)
		c.model[moved] = c.model[name]
		delete(c.model, name)
		if handle, isOpen := c.handles[name]; isOpen {
			c.handles[moved] = handle
			delete(c.handles, name)
		}
	}
	// A temporary file takes the mode of the document that it replaces.
	if moved, err := c.tryResolve(target); err == nil && c.model[target].Kind == api.Kind_KIND_FILE {
		entry := c.model[target]
		entry.Mode = moved.Inode.GetMode()
		c.model[target] = entry
	}
	return nil
}

func (c *modelClient) closeHandles() {
	for _, name := range slices.Sorted(maps.Keys(c.handles)) {
		c.runCall(nameCall{kind: "close", path: name})
	}
}

// scanTree adds what the user finds beneath directory to tree, and the paths of each file ID to pathsByID.
func (u user) scanTree(directory string, node filesystem.NodeID, tree modelTree, pathsByID map[string][]string) error {
	entries, err := u.fs.ReadDirectory(u.caller, node)
	for _, listed := range entries {
		name := path.Join(directory, listed.Name)
		attributes, lookupErr := u.fs.Lookup(u.caller, node, listed.Name)
		inode := attributes.Inode
		entry := modelEntry{Kind: inode.GetKind(), Text: string(inode.GetSymlinkTarget())}
		pathsByID[inode.GetFileId()], err = append(pathsByID[inode.GetFileId()], name), errors.Join(err, lookupErr)
		if entry.Kind == api.Kind_KIND_FILE {
			entry.Text, entry.Mode = u.read(name), inode.GetMode()
		}
		if entry.Kind == api.Kind_KIND_DIRECTORY {
			err = errors.Join(err, u.scanTree(name, attributes.Node, tree, pathsByID))
		}
		for _, xattr := range inode.GetXattrs() {
			if xattr.GetName() == modelStreamName {
				entry.Stream = string(xattr.GetValue())
			}
		}
		tree[name] = entry
	}
	return err
}
