package sharerules

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/api"
)

func TestValidateRefusesSyntaxOfSamba(t *testing.T) {
	for _, name := range []string{"HR", "Büro 2", "archive$"} {
		require.NoError(t, Validate(&api.Share{Name: name, Path: "R&D; #1/[old] = büro"}))
	}
	for _, name := range []string{"", "a]", "a\nb", "a  b", "a ", "%U", "$", "Glo bal", "IPC$", HelperName, strings.Repeat("n", 65)} {
		require.ErrorContains(t, Validate(&api.Share{Name: name}), fmt.Sprintf("%q", name))
	}
	for _, path := range []string{"100%U", "a\nguest ok = yes", `a\`, "a ", "a  b", "a\tb", `"a"`, "\xff", "../etc", strings.Repeat("p", 1025)} {
		require.ErrorContains(t, Validate(&api.Share{Name: "HR", Path: path}), fmt.Sprintf("%q", "/"+path))
	}
}
