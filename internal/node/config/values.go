package config

import (
	"cmp"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"leasefs/internal/core/tomlfile"
)

// Duration is written like "30m". Duration, Size and Rate are also command-line flag values.
type Duration = tomlfile.Duration

// Size is a number of bytes, written like "500GiB" or "2TB".
type Size uint64

// Rate is a number of bits per second, written like "50Mbit".
type Rate uint64

var (
	// A comma is refused, because "1,5GB" means 1.5 to some writers and humanize reads it as 15.
	sizePattern = regexp.MustCompile(`^\d+(\.\d+)? ?[A-Za-z]*$`)
	ratePattern = regexp.MustCompile(`^(?i)(\d+(?:\.\d+)? ?[kmg]?)bit(?:/s)?$`)
	hostPattern = regexp.MustCompile(`^[A-Za-z0-9._:%-]*$`)
)

func (s Size) String() string {
	return formatExactly(uint64(s), 1024, "B", "KiB", "MiB", "GiB", "TiB", "PiB", "EiB")
}

// Set implements pflag.Value.
func (s *Size) Set(text string) error {
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || !sizePattern.MatchString(text) {
		return fmt.Errorf("%q is not a size such as \"500GiB\" or \"1.5TB\"", text)
	}
	*s = Size(byteCount)
	return nil
}

// Type implements pflag.Value.
func (*Size) Type() string { return "size" }

// MarshalText implements encoding.TextMarshaler.
func (s Size) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *Size) UnmarshalText(text []byte) error { return s.Set(string(text)) }

func (r Rate) String() string { return formatExactly(uint64(r), 1000, "bit", "kbit", "Mbit", "Gbit") }

// Set implements pflag.Value.
func (r *Rate) Set(text string) error {
	if match := ratePattern.FindStringSubmatch(text); match != nil {
		if bitCount, err := humanize.ParseBytes(match[1]); err == nil {
			*r = Rate(bitCount)
			return nil
		}
	}
	return fmt.Errorf("%q is not a rate such as \"50Mbit\" or \"1Gbit\"", text)
}

// Type implements pflag.Value.
func (*Rate) Type() string { return "rate" }

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error { return r.Set(string(text)) }

// formatExactly writes value in the largest unit that divides it.
func formatExactly(value, base uint64, units ...string) string {
	for value != 0 && value%base == 0 && len(units) > 1 {
		value, units = value/base, units[1:]
	}
	return strconv.FormatUint(value, 10) + units[0]
}

func checkRange[T cmp.Ordered](value, minimum, maximum T) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%v is outside the range %v to %v", value, minimum, maximum)
	}
	return nil
}

func checkAddress(address string, isHostRequired bool) error {
	host, portText, err := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if err != nil || portErr != nil || port == 0 || !hostPattern.MatchString(host) || (isHostRequired && host == "") {
		return fmt.Errorf("%q is not HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

// IsURL distinguishes the two forms of an object store.
func IsURL(location string) bool { return strings.Contains(location, "://") }
