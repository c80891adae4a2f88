package edgetest

import (
	"cmp"
	"fmt"
	"maps"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/content"
	"leasefs/internal/edge/edits"
	"leasefs/internal/edge/editsession"
	"leasefs/internal/edge/leaseclient"
	"leasefs/internal/edge/nodes"
	"leasefs/internal/edge/opens"
	"leasefs/internal/edge/oplog"
	"leasefs/internal/testing/scenario"
)

// This file prints values without the random IDs and the times that would change with each unrelated change of the product.

var (
	identifierPattern = regexp.MustCompile(`^[0-9A-Za-z]{26}$`)
	// copyTimePattern matches the time in the name of a conflict copy.
	copyTimePattern = regexp.MustCompile(`, \d{4}-[^)]*\)`)

	linkNames  = []string{"", " superseded", " removed", " orphaned", " historic"}
	roleNames  = []string{"document", "temporary", "companion", "directory"}
	leaseNames = []string{"provisional", "leased", "branched"}
	phaseNames = []string{"closed", "open", "reopening", "finished", "suspended", "recovered"}
)

// Alias returns prefix with a number that stands for value in this scenario. The zero value is "none".
func (c *Command) Alias(prefix string, value any) string {
	if reflect.ValueOf(value).IsZero() {
		return "none"
	}
	if c.state.aliases[prefix] == nil {
		c.state.aliases[prefix] = map[string]int{}
	}
	numbers, text := c.state.aliases[prefix], fmt.Sprint(value)
	numbers[text] = cmp.Or(numbers[text], len(numbers)+1)
	return fmt.Sprint(prefix, numbers[text])
}

// JoinWords joins those of words that are not empty.
func JoinWords(words ...string) string {
	return strings.Join(slices.DeleteFunc(words, func(word string) bool { return word == "" }), " ")
}

// Format returns the text of a result. It requires the mutex.
func (c *Command) Format(value any) string {
	if reflected := reflect.ValueOf(value); value == nil || reflected.Kind() == reflect.Pointer && reflected.IsNil() {
		return "nil"
	}
	switch value := value.(type) {
	case string:
		return c.formatString(value)
	case Text:
		return strconv.Quote(string(value))
	case error:
		text, _, _ := strings.Cut(value.Error(), ": available in ")
		return text
	case time.Duration:
		return value.Round(10 * time.Millisecond).String()
	case namespace.Key:
		return cmp.Or(c.formatPrefix(value.DirectoryID)+copyTimePattern.ReplaceAllString(value.Name, ")"), "/")
	case *api.Key:
		return c.Format(namespace.DecodeKey(value))
	case namespace.SetID:
		return c.formatPrefix(value.DirectoryID) + value.Stem + "*"
	case *api.User:
		return value.GetName() + "@" + value.GetOffice()
	case *api.Refusal:
		return (&filesystem.BusyError{Refusal: value}).Error()
	case *api.Inode:
		return fmt.Sprintf("%s mode=%o", c.formatString(value.GetName()), value.GetMode())
	case *api.Entry:
		return c.Format(value.GetKey()) + " " + c.formatContents(value.GetInode(), content.NewDraft(value.GetInode().GetContent()))
	case nodes.View:
		return JoinWords(c.formatContents(value.Inode, value.GetDraft()), scenario.FormatIf(value.Entry == nil, "unknown"),
			scenario.FormatIf(value.IsUncommitted, "uncommitted"), scenario.FormatIf(value.IsRejected, "rejected"))
	case *nodes.Node:
		return c.Alias("node", c.Client.Office.Name+fmt.Sprint(value.ID())) + " " + c.Format(value.Key()) + linkNames[value.Link()]
	case *opens.Handle:
		return c.formatHandle(value)
	case leaseclient.Ref:
		return c.Format(value.Key) + " " + c.Alias("fence", fmt.Sprint(value.Key.DirectoryID, value.Fence))
	case *leaseclient.Lease:
		return JoinWords(c.Format(value.Ref), scenario.FormatIf(value.IsImplicit, "implicit"), scenario.FormatIf(value.IsMutex, "mutex"),
			scenario.FormatIf(value.IsTransient, "transient"))
	case *edits.Session:
		return c.formatSession(value)
	case *oplog.Record:
		return c.formatRecord(value)
	case *oplog.Group:
		return c.Format(value.Records) + scenario.FormatIf(value.IsSealed, " sealed")
	case *api.ReplacedVersion:
		return scenario.FormatIf(value.GetVisible(), "visible-copy") + scenario.FormatIf(!value.GetVisible(), "listed-copy") +
			scenario.FormatIf(value.GetDisplaced() != nil, " displaced")
	}
	return c.formatByKind(reflect.ValueOf(value))
}

// formatByKind prints those exported fields of a struct that are not zero, except times and positions.
func (c *Command) formatByKind(value reflect.Value) string {
	switch value = reflect.Indirect(value); value.Kind() {
	case reflect.Slice:
		return "[" + strings.Join(c.formatElements(value), ", ") + "]"
	case reflect.Struct:
		var fields []string
		for index := range value.NumField() {
			name, field := value.Type().Field(index).Name, value.Field(index)
			switch {
			case !field.CanInterface() || field.IsZero() || strings.HasSuffix(name, "Time") || strings.Contains(name, "Position") || strings.HasSuffix(name, "Cursor"):
			case field.Kind() == reflect.Bool:
				fields = append(fields, name)
			case strings.HasSuffix(name, "Fence"):
				fields = append(fields, name+"="+c.Alias("fence", field.Interface()))
			default:
				fields = append(fields, name+"="+c.Format(field.Interface()))
			}
		}
		return "{" + strings.Join(fields, " ") + "}"
	case reflect.String:
		return c.formatString(value.String())
	}
	return fmt.Sprint(value.Interface())
}

func (c *Command) formatElements(list reflect.Value) (texts []string) {
	for index := range list.Len() {
		texts = append(texts, c.Format(list.Index(index).Interface()))
	}
	return texts
}

func (c *Command) formatString(text string) string {
	if prefix, isDirectory := c.findPrefix(text); isDirectory {
		return cmp.Or(prefix, "/")
	} else if identifierPattern.MatchString(text) {
		return c.Alias("id", text)
	}
	return cmp.Or(copyTimePattern.ReplaceAllString(text, ")"), `""`)
}

// findPrefix returns the path of a directory with a final slash, or "" for the root.
func (c *Command) findPrefix(directoryID string) (prefix string, isFound bool) {
	if directory := findComponent[nodes.Table](c).GetDirectoryByID(directoryID); directory != nil {
		c.state.directoryPaths[directoryID] = directory.JoinPath("")
	}
	prefix, isFound = c.state.directoryPaths[directoryID]
	return copyTimePattern.ReplaceAllString(prefix, ")"), isFound
}

func (c *Command) formatPrefix(directoryID string) string {
	if prefix, isFound := c.findPrefix(directoryID); isFound {
		return prefix
	}
	return c.Alias("id", directoryID) + "/"
}

func (c *Command) formatContents(inode *api.Inode, draft *api.Draft) string {
	switch {
	case inode == nil:
		return "absent"
	case namespace.IsDirectory(inode):
		return fmt.Sprintf("directory mode=%o", inode.GetMode())
	}
	return c.Format(Text(c.state.cluster.Blobs.ReadText(draft.GetBase()))) + scenario.FormatIf(inode.GetMode() != fileMode, fmt.Sprintf(" mode=%o", inode.GetMode()))
}

// formatHandle returns the label of handle.
func (c *Command) formatHandle(handle *opens.Handle) string {
	for _, label := range slices.Sorted(maps.Keys(c.state.labels)) {
		if labeled := c.state.labels[label].Interface(); labeled == handle || labeled == handle.ID() {
			return label
		}
	}
	return "unlabeled"
}

func (c *Command) formatSession(edited *edits.Session) string {
	words := []string{edited.Path() + ":", roleNames[edited.State().Role], leaseNames[edited.State().Lease], scenario.FormatIf(edited.State().Content == editsession.Replacing, "replacing")}
	for _, member := range edited.State().Members {
		words = append(words, getUserName(member.UID)+"="+phaseNames[member.Phase])
	}
	return JoinWords(words...)
}

func (c *Command) formatRecord(record *oplog.Record) string {
	mutation := record.Mutation
	return JoinWords(c.Format(record.Key()), c.formatContents(mutation.GetInode(), record.Draft),
		scenario.FormatIf(mutation.GetMode() != api.Mutation_NORMAL, mutation.GetMode().String()),
		scenario.FormatIf(record.IsTemporary, "temporary"), scenario.FormatIf(mutation.GetCompanion(), "companion"),
		scenario.FormatIf(mutation.GetReplaced() != nil, c.Format(mutation.GetReplaced())))
}
