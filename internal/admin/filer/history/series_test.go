package history

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSeriesOfAVersionEndsBeforeTheNextEdit(t *testing.T) {
	newAddition := func(offset time.Duration) memberChange { return memberChange{int64(offset), true} }
	newOverwrite := func(offset time.Duration) memberChange { return memberChange{int64(offset), false} }
	for name, testCase := range map[string]struct {
		changes            []memberChange
		lifetime, expected time.Duration
	}{
		"slow copy":                   {[]memberChange{newAddition(time.Hour), newAddition(time.Second)}, time.Hour + 1, time.Hour},
		"copy over an existing set":   {[]memberChange{newOverwrite(time.Second), newOverwrite(2 * time.Second)}, time.Hour, 2 * time.Second},
		"later edit":                  {[]memberChange{newAddition(time.Second), newOverwrite(time.Hour), newAddition(2 * time.Hour)}, 100 * time.Hour, time.Second},
		"first step of the next save": {[]memberChange{newOverwrite(5 * time.Second)}, 6 * time.Second, 0},
		"addition within an edit":     {[]memberChange{newAddition(time.Hour), newOverwrite(time.Hour)}, 100 * time.Hour, 0},
	} {
		require.Equal(t, testCase.expected, time.Duration(selectSeriesEnd(testCase.changes, 0, int64(testCase.lifetime))), name)
	}
}
