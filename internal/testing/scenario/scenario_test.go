package scenario

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/testing/sim/simsched"
)

func TestScenarios(t *testing.T) {
	Run(t, "testdata", func(_ *testing.T, world *simsched.World) Handlers {
		return Handlers{
			"sleep": func(c *Command) { world.Sleep(c.Duration("for")) },
			"echo": func(c *Command) {
				c.Printf("%q count=%d names=%q%s", c.NextWord(), c.Number("count"), c.List("names"), FormatIf(c.Flag("last"), " last"))
				for _, line := range c.Lines() {
					line.Printf("%s %s", line.Name, line.Text("value"))
				}
			},
		}
	})
}

// panickingTest turns a failure into a panic with its message.
type panickingTest struct{ testing.TB }

func (panickingTest) Fatalf(format string, values ...any) { panic(fmt.Sprintf(format, values...)) }

func TestMalformedArgumentsFail(t *testing.T) {
	command := Parse(panickingTest{t}, "put fence=x")
	require.PanicsWithValue(t, `"put fence=x": put: unknown argument "fence"`, command.checkArgumentsWereRead)
	require.PanicsWithValue(t, `"put fence=x": put: too few arguments`, func() { command.NextWord() })
	require.Panics(t, func() { command.Number("fence") })
	require.Panics(t, func() { command.Duration("fence") })
}
