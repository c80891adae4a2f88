package namepattern

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtensionThatCanMatchNoNameIsRefused(t *testing.T) {
	for extension, isValid := range map[string]bool{".dwg": true, ".DWG": true, "": true, "dwg": false, "*.dwg": false, ".tar.gz": false} {
		err := (&Override{Rules: []OverrideRule{{Extensions: []string{extension}}}}).Validate()
		require.Equal(t, isValid, err == nil, "%q: %v", extension, err)
	}
}
