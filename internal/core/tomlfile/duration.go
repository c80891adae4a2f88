package tomlfile

import (
	"fmt"
	"time"
)

// Duration is written like "30m". It is also a command-line flag value.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

// Set implements pflag.Value.
func (d *Duration) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if err != nil {
		return fmt.Errorf("%q is not a duration such as \"45s\", \"30m\" or \"720h\"; the largest unit is the hour", text)
	}
	*d = Duration(duration)
	return nil
}

// Type implements pflag.Value.
func (*Duration) Type() string { return "duration" }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) error { return d.Set(string(text)) }
