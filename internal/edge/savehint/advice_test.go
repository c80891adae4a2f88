package savehint

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/profile"
	"leasefs/internal/edge/idletime"
)

func TestProfilesCannotExceedTheFixedIdleTimes(t *testing.T) {
	require.Equal(t, []time.Duration{idletime.Linger, idletime.StalledSaveTimeout, idletime.MaxPublicationDelay},
		[]time.Duration{profile.MaxHandOffTimeout, profile.MaxSaveTimeout, profile.MaxBackupTimeout})
}
