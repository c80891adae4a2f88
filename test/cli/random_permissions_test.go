package cli

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"leasefs/internal/admin"
	"leasefs/test/harness"
)

const (
	staffGID           = 61100
	permissionSteps    = 24
	changesPerStep     = 3
	maxConcurrentProbe = 8
)

// modelUIDs are the users of the test. The last is not in the group staffGID.
var modelUIDs = []uint32{61001, 61002, 61003}

var contentsPattern = regexp.MustCompile(`contents-\d+-\d+;`)

// modelNode is a directory or a document, as its users think of it.
type modelNode struct {
	parent    *modelNode // nil for the top directory
	name      string
	uid, mode uint32
	isDeleted bool
	contents  []string // of each save
	// wasLimited is set once its own permissions, a directory or another file of its name may have excluded a user.
	wasLimited bool
}

func (n *modelNode) formatPath() string {
	if n.parent == nil {
		return n.name
	}
	return n.parent.formatPath() + "/" + n.name
}

// allows applies the latest modes of the node and its ancestors. Every node has the group staffGID.
func (n *modelNode) allows(uid, bits uint32) bool {
	mode := n.mode
	if uid == n.uid {
		mode >>= 6
	} else if uid != modelUIDs[2] {
		mode >>= 3
	}
	return mode&bits == bits && (n.parent == nil || n.parent.allows(uid, 1))
}

func (n *modelNode) isWithin(ancestor *modelNode) bool {
	return n == ancestor || n.parent != nil && n.parent.isWithin(ancestor)
}

// historicalContents is a way to read one version.
type historicalContents struct {
	contents  string
	mountPath string   // in a snapshot, or of a listed copy
	download  []string // or the arguments of the command
}

type contentsReader struct {
	contents string
	uid      uint32
}

type permissionModel struct {
	*harness.Cluster
	root                   shell
	random                 *rand.Rand
	directories, documents []*modelNode
	nameCount              int
	routes                 []historicalContents
	isKnownRoute           map[string]bool
	wasReadable            map[contentsReader]bool // while the contents were current
}

func (m *permissionModel) getShell(uid uint32) shell {
	if uid == modelUIDs[2] {
		return m.root.asUser(uid)
	}
	return m.root.asUser(uid, staffGID)
}

// runScript runs script in the mount of office. For uid 0 it keeps the test's user.
func (m *permissionModel) runScript(office int, uid uint32, script string) (string, error) {
	command := exec.CommandContext(m.root.t.Context(), "sh", "-c", script)
	if command.Dir = m.Path(office); uid != 0 {
		command.SysProcAttr = &syscall.SysProcAttr{Credential: m.getShell(uid).credential}
	}
	output, err := command.CombinedOutput()
	return string(output), err
}

// runChange runs a change as uid, or as root if the directories of nodes are closed to uid.
func (m *permissionModel) runChange(uid uint32, script string, nodes ...*modelNode) {
	if slices.ContainsFunc(nodes, func(directory *modelNode) bool { return !directory.allows(uid, 3) }) {
		uid = 0
	}
	m.root.t.Logf("uid %d: %s", uid, script)
	output, err := m.runScript(0, uid, "set -e; umask 0; "+script)
	require.NoError(m.root.t, err, output)
}

func (m *permissionModel) generateName(format string) string {
	m.nameCount++
	return fmt.Sprintf(format, m.nameCount)
}

func (m *permissionModel) selectNode(nodes []*modelNode) *modelNode {
	existing := slices.DeleteFunc(slices.Clone(nodes), func(node *modelNode) bool { return node.isDeleted })
	if len(existing) == 0 {
		return nil
	}
	return existing[m.random.IntN(len(existing))]
}

func (m *permissionModel) addContents(document *modelNode) string {
	document.contents = append(document.contents, fmt.Sprintf("contents-%d-%d;", slices.Index(m.documents, document), len(document.contents)))
	return fmt.Sprintf("printf '%s'", document.contents[len(document.contents)-1])
}

func (m *permissionModel) createDocument(directory *modelNode, name string) *modelNode {
	document := &modelNode{parent: directory, name: name, uid: modelUIDs[m.random.IntN(len(modelUIDs))], mode: 0o666}
	m.documents = append(m.documents, document)
	m.runChange(0, fmt.Sprintf("%s > %s; chown %d:%d %[2]s", m.addContents(document), document.formatPath(), document.uid, staffGID))
	return document
}

func (m *permissionModel) saveDocument(document *modelNode) {
	name, write := document.formatPath(), m.addContents(document)
	temporary, backup := path.Join(path.Dir(name), m.generateName("save%d.tmp")), path.Join(path.Dir(name), []string{"~WRL0001.tmp", "previous"}[m.random.IntN(2)])
	keep := fmt.Sprintf("chown %d:%d", document.uid, staffGID)
	if document.uid == modelUIDs[2] { // only root can give its file the group
		keep = "test -e"
	}
	create := func(name string) string {
		return fmt.Sprintf("(umask %o; %s > %s); %s %[3]s", 0o777&^document.mode, write, name, keep)
	}
	scripts := []string{
		fmt.Sprintf("%s > %s", write, name), // without reading, so it leaves a listed copy
		fmt.Sprintf("%s; mv %s %s", create(temporary), temporary, name),
		fmt.Sprintf("%s; mv %s %s; mv %s %[2]s; rm %[3]s", create(temporary), name, backup, temporary),
		fmt.Sprintf("mv %s %[1]s~; %s; rm %[1]s~", name, create(name)),
	}
	if keep == "test -e" || !document.parent.allows(document.uid, 3) {
		scripts = scripts[:1]
	}
	m.runChange(document.uid, scripts[m.random.IntN(len(scripts))], document.parent)
}

func (m *permissionModel) moveNode(node, directory *modelNode, name string) {
	source, formerParent := node.formatPath(), node.parent
	node.parent, node.name = directory, name
	m.runChange(node.uid, fmt.Sprintf("mv %s %s", source, node.formatPath()), formerParent, directory)
}

func (m *permissionModel) changeMode(node *modelNode, modes ...uint32) {
	node.mode = modes[m.random.IntN(len(modes))]
	m.runChange(node.uid, fmt.Sprintf("chmod %o %s", node.mode, node.formatPath()), node.parent)
}

func (m *permissionModel) makeRandomChange() {
	document, directory, destination := m.selectNode(m.documents), m.selectNode(m.directories[1:]), m.selectNode(m.directories)
	switch choice := m.random.IntN(24); {
	case document == nil || choice < 2:
		m.createDocument(destination, m.generateName("file%d.txt"))
	case choice < 7:
		m.saveDocument(document)
	case choice < 10:
		m.moveNode(document, document.parent, m.generateName("file%d.txt"))
	case choice < 12:
		m.moveNode(document, destination, m.generateName("file%d.txt"))
	case choice < 13: // another file takes the name at once
		parent, name := document.parent, document.name
		m.moveNode(document, destination, m.generateName("file%d.txt"))
		document.wasLimited, m.createDocument(parent, name).wasLimited = true, true
	case choice < 18:
		m.changeMode(document, 0o600, 0o600, 0o660, 0o666)
	case choice < 19:
		document.isDeleted = true
		m.runChange(document.uid, "rm "+document.formatPath(), document.parent)
	case choice < 20 && document.parent.parent != nil: // a private file is replaced, and its directory is opened at once
		m.changeMode(document.parent, 0o700)
		m.saveDocument(document)
		m.recordAccess()
		m.WaitCommitted()
		m.findRoutes()
		m.saveDocument(document)
		m.changeMode(document.parent, 0o777)
	case choice < 22:
		m.changeMode(directory, 0o700, 0o770, 0o777, 0o777)
	case !destination.isWithin(directory):
		m.moveNode(directory, destination, m.generateName("directory%d"))
	}
	m.recordAccess()
}

// recordAccess follows each change.
func (m *permissionModel) recordAccess() {
	for _, document := range m.documents {
		for _, uid := range modelUIDs {
			if !document.isDeleted && document.allows(uid, 4) {
				m.wasReadable[contentsReader{document.contents[len(document.contents)-1], uid}] = true
			}
		}
		document.wasLimited = document.wasLimited || slices.ContainsFunc(modelUIDs, func(uid uint32) bool { return !document.allows(uid, 4) })
	}
}

// readRoute returns what uid gets through route in office1, and any error message.
func (m *permissionModel) readRoute(uid uint32, route historicalContents) (output string) {
	switch {
	case route.download == nil:
		output, _ = m.runScript(1, uid, "cat '"+route.mountPath+"'")
	case uid == 0:
		output, _, _ = m.root.tryRun(route.download...)
	default:
		output, _, _ = m.getShell(uid).tryRun(route.download...)
	}
	return output
}

// findRoutes adds the ways to the versions that root can read and that are not known yet.
func (m *permissionModel) findRoutes() {
	var candidates []historicalContents
	addCandidate := func(identity string, route historicalContents) {
		if !m.isKnownRoute[identity] {
			candidates, m.isKnownRoute[identity] = append(candidates, route), true
		}
	}
	addDownload := func(version admin.Version) {
		if version.Kind == "file" {
			addCandidate(version.Path+version.VersionID, historicalContents{download: []string{"download", m.Path(1, version.Path), "--version-id", version.VersionID}})
		}
	}
	snapshot := time.Now().UTC().Format(".snapshots/@GMT-2006.01.02-15.04.05/")
	harness.WaitForNextSecond()
	for _, document := range m.documents {
		if name := document.formatPath(); !document.isDeleted {
			addCandidate(name+document.contents[len(document.contents)-1], historicalContents{mountPath: snapshot + name})
		}
	}
	for _, directory := range m.directories { // this finds the names of backups too
		for _, name := range runJSON[admin.BrowseResponse](m.root, "browse", m.Path(1, directory.formatPath())).Names {
			addDownload(name.Version)
		}
	}
	for _, conflict := range runJSON[admin.ConflictsResponse](m.root, "conflicts", "list", "--all", m.Path(1)).Conflicts {
		addCandidate(conflict.CopyPath, historicalContents{mountPath: conflict.CopyPath})
	}
	var probes errgroup.Group
	probes.SetLimit(maxConcurrentProbe)
	for index := range candidates {
		probes.Go(func() error {
			candidates[index].contents = contentsPattern.FindString(m.readRoute(0, candidates[index]))
			return nil
		})
	}
	require.NoError(m.root.t, probes.Wait())
	m.routes = append(m.routes, slices.DeleteFunc(candidates, func(route historicalContents) bool { return route.contents == "" })...)
}

func (m *permissionModel) findDocument(contents string) *modelNode {
	return m.documents[slices.IndexFunc(m.documents, func(document *modelNode) bool { return slices.Contains(document.contents, contents) })]
}

// checkRoutes tries each route once for each user who has just lost access to its document, or all if isFinal is set.
func (m *permissionModel) checkRoutes(isChecked map[string]bool, isFinal bool) (refusalCount, readCount int) {
	var probes errgroup.Group
	var mutex sync.Mutex
	probes.SetLimit(maxConcurrentProbe)
	for index, route := range m.routes {
		document := m.findDocument(route.contents)
		for _, uid := range modelUIDs {
			identity, isAllowed := fmt.Sprint(index, uid, document.formatPath(), document.mode, len(document.contents)), document.allows(uid, 4)
			isAllowed = isAllowed && m.wasReadable[contentsReader{route.contents, uid}]
			// The path of a route may no longer lead to its version once a directory has moved.
			mustRead := isFinal && !document.wasLimited && strings.HasPrefix(route.mountPath, ".snapshots/")
			if isAllowed && !mustRead || isChecked[identity] && !isFinal {
				continue
			}
			isChecked[identity] = true
			probes.Go(func() error {
				contents := m.readRoute(uid, route)
				mutex.Lock()
				defer mutex.Unlock()
				switch {
				case contents == route.contents && !isAllowed:
					return fmt.Errorf("uid %d reads %s through %v, but may not read %s", uid, contents, route, document.formatPath())
				case contents != route.contents && mustRead:
					return fmt.Errorf("uid %d cannot read %v, although nothing has ever restricted %s: %s", uid, route, document.formatPath(), contents)
				case mustRead:
					readCount++
				default:
					refusalCount++
				}
				return nil
			})
		}
	}
	require.NoError(m.root.t, probes.Wait())
	return refusalCount, readCount
}

func (m *permissionModel) checkPresentTree() {
	for _, uid := range modelUIDs {
		output, _ := m.runScript(1, uid, "grep -r contents top") // it fails for the closed names
		for _, contents := range contentsPattern.FindAllString(output, -1) {
			require.True(m.root.t, m.findDocument(contents).allows(uid, 4), "uid %d reads %s in the present tree:\n%s", uid, contents, output)
		}
	}
}

func TestRandomChangesLeaveNoWayToRestrictedContents(t *testing.T) {
	for seed := range uint64(2) {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			c, root := startCluster(t, 0)
			root.asUser(modelUIDs[0]) // skips the test without root
			m := &permissionModel{Cluster: c, root: root, random: rand.New(rand.NewPCG(seed, 23)), isKnownRoute: map[string]bool{}, wasReadable: map[contentsReader]bool{}}
			for index := range 5 {
				directory := &modelNode{parent: m.selectNode(m.directories), name: m.generateName("directory%d"), uid: modelUIDs[index%len(modelUIDs)], mode: 0o777}
				if directory.parent == nil {
					directory.name = "top"
				}
				m.directories = append(m.directories, directory)
				m.runChange(0, fmt.Sprintf("mkdir %s; chown %d:%d %[1]s", directory.formatPath(), directory.uid, staffGID))
				m.createDocument(directory, m.generateName("file%d.txt"))
			}
			m.recordAccess()
			var restoreTime string
			isChecked := map[string]bool{}
			for step := range permissionSteps {
				c.WaitCommitted()
				if m.findRoutes(); step == permissionSteps/4 {
					restoreTime = time.Now().Format(time.RFC3339Nano)
				}
				for range 1 + m.random.IntN(changesPerStep) {
					m.makeRandomChange()
				}
				c.WaitCommitted()
				m.checkRoutes(isChecked, false)
				m.checkPresentTree()
			}
			m.findRoutes()
			refusalCount, readCount := m.checkRoutes(isChecked, true)
			t.Logf("%d routes: %d refusals and %d reads", len(m.routes), refusalCount, readCount)
			require.Positive(t, refusalCount)
			require.Positive(t, readCount)

			for _, restorer := range []shell{m.getShell(modelUIDs[1]), m.getShell(modelUIDs[2])} {
				_, _, _ = restorer.tryRun("restore", c.Path(1, "top"), "--at", restoreTime) // it fails for the closed names
			}
			root.run("restore", c.Path(1, "top"), "--at", restoreTime)
			c.WaitCommitted()
			m.checkPresentTree()
		})
	}
}
