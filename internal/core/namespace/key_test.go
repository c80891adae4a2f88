package namespace

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFoldNameJoinsSpellings(t *testing.T) {
	for _, spellings := range [][2]string{{"Plan.dwg", "plan.DWG"}, {"Caf\u00e9.xlsx", "CAFE\u0301.xlsx"}, {"ΟΔΟΣ", "οδοσ"}, {"ПЛАН", "план"}, {"5\u2126", "5\u03c9"}} {
		require.Equal(t, FoldName(spellings[0]), FoldName(spellings[1]))
	}
	for _, spellings := range [][2]string{
		{"Maße", "Masse"}, {"sıra", "sira"}, {"cafe", "café"}, {"5\u00b5m", "5\u03bcm"}, {"ſ", "s"}, {"ẞ", "ß"}, {"ΟΔΟΣ", "οδος"}, {"ϕ", "φ"}, {"𐐀", "𐐨"},
	} {
		require.NotEqual(t, FoldName(spellings[0]), FoldName(spellings[1]))
	}
}

// The checksum is that of the $UpCase file of Windows 7 and later, as mkntfs writes it.
func TestFoldingHasTheTableOfNTFS(t *testing.T) {
	table := make([]uint16, 1<<16)
	for index := range table {
		table[index] = uint16(index)
	}
	for index := range table {
		if lower := foldNTFSRune(rune(index)); lower != rune(index) {
			table[lower] = uint16(index)
		}
	}
	digest := sha256.New()
	require.NoError(t, binary.Write(digest, binary.LittleEndian, table))
	require.Equal(t, "41c26bc7a12bdaeb26025c93118697c7e3ef81ee048b00fe5cce2a472e0e0742", hex.EncodeToString(digest.Sum(nil)))
}

func TestKeysOfFormat5StayValid(t *testing.T) {
	for character := range rune(0x20000) {
		spelling := "a" + string(character)
		stored := FoldFormat5Name(spelling)
		require.Equal(t, stored, FoldName(stored), "%U", character)
		require.Equal(t, stored, FoldName(RespellAsFormat5(spelling)), "%U", character)
		require.Equal(t, stored, FoldFormat5Name(FoldName(spelling)), "%U", character)
	}
}

func FuzzFoldNameIsIdempotent(f *testing.F) {
	for _, seed := range []string{"Plan.dwg", "İ\u0301", "ᾈ", "a\u0345\u0301", "ǅ"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, spelling string) {
		if ValidateName(spelling) == nil {
			require.Equal(t, FoldName(spelling), FoldName(FoldName(spelling)))
		}
	})
}

func TestValidateName(t *testing.T) {
	require.NoError(t, ValidateName(strings.Repeat("a", MaxNameBytes)))
	require.ErrorIs(t, ValidateName(strings.Repeat("a", MaxNameBytes+1)), ErrNameTooLong)
	for _, spelling := range []string{"", ".", "..", "a/b", "a\x00", "\xff"} {
		require.ErrorIs(t, ValidateName(spelling), ErrInvalidName)
	}
}
