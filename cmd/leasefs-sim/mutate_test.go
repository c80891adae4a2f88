package main

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryMutationStillApplies(t *testing.T) {
	t.Chdir("../..")
	mutations, err := loadMutations(nil)
	require.NoError(t, err)
	require.NotEmpty(t, mutations)
	for _, m := range mutations {
		_, err := m.writeOverlay(t.TempDir())
		assert.NoError(t, err, m.Name)
	}
}
