package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/datadriven"
)

// Command is one line: NAME WORD... FLAG KEY=VALUE KEY=(VALUE,...). In words and values, "+" stands for a space.
// A method that reads an absent argument returns the zero value, and one that reads a malformed argument fails the test.
type Command struct {
	Name string

	t         testing.TB
	position  string
	arguments []argument
	input     string
	hasLines  bool // Lines has been called
	lines     []*Command
	output    *[]string // shared with lines
	isDone    bool
}

type argument struct {
	datadriven.CmdArg
	isRead bool
}

func newCommand(t testing.TB, position, name string, arguments []datadriven.CmdArg, input string) *Command {
	c := &Command{Name: name, t: t, position: position, input: input, output: new([]string)}
	for _, parsed := range arguments {
		c.arguments = append(c.arguments, argument{CmdArg: parsed})
	}
	return c
}

// Parse returns the command of line, for a test that is written in Go.
func Parse(t testing.TB, line string) *Command {
	name, arguments, err := datadriven.ParseLine(line)
	if err != nil {
		t.Fatal(err)
	}
	return newCommand(t, strconv.Quote(strings.TrimSpace(line)), name, arguments, "")
}

// Fatalf fails the test with the position of the command.
func (c *Command) Fatalf(format string, values ...any) {
	c.t.Helper()
	c.t.Fatalf("%s: %s: %s", c.position, c.Name, fmt.Sprintf(format, values...))
}

// Printf adds a line to the output.
func (c *Command) Printf(format string, values ...any) {
	*c.output = append(*c.output, fmt.Sprintf(format, values...))
}

func (c *Command) formatOutput() string { return cmp.Or(strings.Join(*c.output, "\n"), "ok") }

func decodeSpaces(text string) string { return strings.ReplaceAll(text, "+", " ") }

// NextWord returns the first argument without a value that has not been read. It fails the test if there is none.
func (c *Command) NextWord() string {
	index := c.findNextWord()
	if index < 0 {
		c.Fatalf("too few arguments")
	}
	c.arguments[index].isRead = true
	return decodeSpaces(c.arguments[index].Key)
}

// HasWord reports whether NextWord would succeed.
func (c *Command) HasWord() bool { return c.findNextWord() >= 0 }

func (c *Command) findNextWord() int {
	return slices.IndexFunc(c.arguments, func(a argument) bool { return !a.isRead && a.Vals == nil })
}

// Flag reports whether the command has the argument key, with or without a value.
func (c *Command) Flag(key string) bool { return c.List(key) != nil }

// List returns the values of key. It returns nil only if the argument is absent.
func (c *Command) List(key string) []string {
	index := slices.IndexFunc(c.arguments, func(a argument) bool { return a.Key == key })
	if index < 0 {
		return nil
	}
	c.arguments[index].isRead = true
	values := []string{}
	for _, value := range c.arguments[index].Vals {
		if value != "" {
			values = append(values, decodeSpaces(value))
		}
	}
	return values
}

// Text returns the value of key.
func (c *Command) Text(key string) string { return strings.Join(c.List(key), ",") }

// Number returns the value of key, which is an unsigned integer in Go's syntax.
func (c *Command) Number(key string) uint64 {
	number, err := strconv.ParseUint(cmp.Or(c.Text(key), "0"), 0, 64)
	if err != nil {
		c.Fatalf("argument %s: %v", key, err)
	}
	return number
}

// Duration returns the value of key, such as 1.5s.
func (c *Command) Duration(key string) time.Duration {
	return c.parseDuration(cmp.Or(c.Text(key), "0"))
}

func (c *Command) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(text)
	if err != nil {
		c.Fatalf("%v", err)
	}
	return duration
}

// Lines returns the lines between the command and "----", parsed as commands. They print to the output of c.
func (c *Command) Lines() []*Command {
	if !c.hasLines {
		c.hasLines = true
		for text := range strings.Lines(c.input) {
			line := Parse(c.t, text)
			line.position, line.output = c.position, c.output
			c.lines = append(c.lines, line)
		}
	}
	return c.lines
}

func (c *Command) checkArgumentsWereRead() {
	for _, a := range c.arguments {
		if !a.isRead {
			c.Fatalf("unknown argument %q", a.Key)
		}
	}
	if c.input != "" && !c.hasLines {
		c.Fatalf("unexpected input lines")
	}
	for _, line := range c.lines {
		line.checkArgumentsWereRead()
	}
}

// FormatIf returns text if isIncluded, and otherwise "". Output that omits default values stays short.
func FormatIf(isIncluded bool, text string) string {
	if isIncluded {
		return text
	}
	return ""
}
