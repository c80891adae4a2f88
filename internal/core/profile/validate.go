package profile

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"leasefs/internal/core/tomlfile"
)

// The limits of Timeouts. A filer ends an edit session or publishes a rename after these times, whatever a profile says.
const (
	MaxHandOffTimeout = time.Second
	MaxSaveTimeout    = 2 * time.Minute
	MaxBackupTimeout  = 30 * time.Second
)

// maxSetSuffixCount keeps the leases of a set's members within one request.
const maxSetSuffixCount = 32

// A suffix of a set is ASCII, so that its lower case is also its folded form.
var setSuffixPattern = regexp.MustCompile(`^[._ ~-][a-z0-9._ ~$#()-]{0,30}[a-z0-9_~$#)-]$`)

// normalize converts the names to lower case, and records the errors of the values.
func (p *Profile) normalize() {
	p.normalizeList("temporary", p.Temporary, checkNamePattern)
	p.normalizeList("backup_suffixes", p.BackupSuffixes, checkSuffix)
	p.normalizeList("lock_extensions", p.LockExtensions, checkNonEmptyExtension)
	p.normalizeList("mutex_extensions", p.MutexExtensions, checkNonEmptyExtension)
	p.file.Check("timeouts.hand_off", checkTimeout(p.Timeouts.HandOff, MaxHandOffTimeout))
	p.file.Check("timeouts.pending_save", checkTimeout(p.Timeouts.PendingSave, MaxSaveTimeout))
	p.file.Check("timeouts.closed_save", checkTimeout(p.Timeouts.ClosedSave, MaxSaveTimeout))
	p.file.Check("timeouts.backup", checkTimeout(p.Timeouts.Backup, MaxBackupTimeout))
	if p.Timeouts != (Timeouts{}) && len(p.Documents) == 0 {
		p.file.Check("timeouts", errors.New("applies to no document without a [[documents]] table"))
	}
	if p.Timeouts.ClosedSave != 0 && !p.ClosesBeforeSaving {
		p.file.Check("timeouts.closed_save", errors.New("has no effect without closes_before_saving = true"))
	}
	if p.ClosesBeforeSaving && !slices.ContainsFunc(p.Documents, func(document Document) bool { return len(document.Owners) > 0 }) {
		p.file.Check("closes_before_saving", errors.New("needs owners in a [[documents]] table, which identify the application"))
	}
	for index, document := range p.Documents {
		table := fmt.Sprintf("documents[%d].", index)
		p.normalizeList(table+"extensions", document.Extensions, CheckExtension)
		p.normalizeList(table+"owners", document.Owners, checkLiteralTemplate)
		p.normalizeList(table+"backups", document.Backups, checkLiteralTemplate)
		p.normalizeList(table+"possible_backups", document.PossibleBackups, checkPatternTemplate)
		p.normalizeList(table+"disposable_backups", document.DisposableBackups, checkLiteralTemplate)
		p.normalizeList(table+"database_locks", document.DatabaseLocks, checkLiteralTemplate)
	}
	for index := range p.Sets {
		p.normalizeSet(fmt.Sprintf("sets[%d]", index), &p.Sets[index])
	}
}

func (p *Profile) normalizeList(key string, values []string, check func(string) error) {
	for index := range values {
		p.normalizeValue(key, &values[index], check)
	}
}

func (p *Profile) normalizeValue(key string, value *string, check func(string) error) {
	*value = strings.ToLower(*value)
	p.file.Check(key, check(*value))
}

func (p *Profile) normalizeSet(table string, set *Set) {
	p.normalizeValue(table+".primary", &set.PrimarySuffix, checkSetSuffix)
	p.normalizeList(table+".members", set.SiblingSuffixes, checkSetSuffix)
	p.normalizeList(table+".children", set.ChildSuffixes, checkSetSuffix)
	p.normalizeList(table+".logs", set.LogSuffixes, checkSetSuffix)
	if set.DirectorySuffix != "" || len(set.ChildSuffixes) > 0 {
		p.normalizeValue(table+".directory", &set.DirectorySuffix, checkSetSuffix)
	} else if len(set.SiblingSuffixes)+len(set.LogSuffixes) == 0 {
		p.file.Check(table, errors.New("needs members, or a directory with children"))
	}
}

// checkReservedKeys records an error for each key that only a built-in profile may have.
func (p *Profile) checkReservedKeys() {
	if p.Journals != nil {
		p.file.Check("journals", errors.New("only a built-in profile has this table; list the journals as members of [[sets]]"))
	}
	if len(p.MutexExtensions) > 0 {
		p.file.Check("mutex_extensions", errors.New("only a built-in profile has this key; use lock_extensions"))
	}
	for index, set := range p.Sets {
		if set.DirectorySuffix != "" && len(set.ChildSuffixes) == 0 {
			p.file.Check(fmt.Sprintf("sets[%d].directory", index), errors.New(`needs the suffixes of its members, like children = [".dat"]`))
		}
	}
}

// CheckIsAdvice returns an error if the profile changes lease keys, which must be the same in all offices.
func (p *Profile) CheckIsAdvice() error {
	if len(p.Sets) == 0 {
		return nil
	}
	return p.file.DescribeError("sets[0]", errors.New("a file set must be the same in every office; move this file away, and add it with: leasefs profiles add FILE"))
}

// claim is the use of a suffix by a set or by journals.
type claim struct {
	suffix, primarySuffix, profileName, key string
	isDirectory                             bool
}

func (p *Profile) listClaims() (claims []claim) {
	for _, suffix := range p.Journals.ListSuffixes() {
		claims = append(claims, claim{suffix: suffix, profileName: p.Name(), key: "journals"})
	}
	for index, set := range p.Sets {
		add := func(key string, suffixes ...string) {
			for _, suffix := range suffixes {
				claims = append(claims, claim{suffix, set.PrimarySuffix, p.Name(), fmt.Sprintf("sets[%d].%s", index, key), key == "directory"})
			}
		}
		add("primary", set.PrimarySuffix)
		add("members", set.SiblingSuffixes...)
		if set.DirectorySuffix != "" {
			add("directory", set.DirectorySuffix)
		}
	}
	return claims
}

func (c claim) isPrimary() bool { return c.suffix == c.primarySuffix && !c.isDirectory }

// checkAgainst returns an error if the two claims give a name two lease keys, or a set two directories.
func (c claim) checkAgainst(earlier claim) error {
	switch {
	case c.isDirectory != earlier.isDirectory, c.isPrimary() && earlier.isPrimary() && c.suffix == earlier.suffix:
	case strings.HasSuffix(c.suffix, earlier.suffix) || strings.HasSuffix(earlier.suffix, c.suffix):
		return fmt.Errorf("%q overlaps %q in %s of the profile %q, and a file can be in only one set", c.suffix, earlier.suffix, earlier.key, earlier.profileName)
	case c.isDirectory && c.primarySuffix == earlier.primarySuffix:
		return fmt.Errorf("the set of %q already has the directory %q in the profile %q", c.primarySuffix, earlier.suffix, earlier.profileName)
	}
	return nil
}

// CheckAgainst returns an error unless the profile can be used together with others. Sets with one primary suffix are one set.
func (p *Profile) CheckAgainst(others []*Profile) error {
	var earlierClaims []claim
	for _, other := range others {
		if other.Name() == p.Name() {
			return fmt.Errorf("%s: another profile has the name %q; rename the file", p.file.Path, p.Name())
		}
		earlierClaims = append(earlierClaims, other.listClaims()...)
	}
	for _, added := range p.listClaims() {
		suffixCount := 0
		for _, earlier := range earlierClaims {
			if err := added.checkAgainst(earlier); err != nil {
				return p.file.DescribeError(added.key, err)
			}
			if earlier.primarySuffix == added.primarySuffix {
				suffixCount++
			}
		}
		if suffixCount >= maxSetSuffixCount {
			return p.file.DescribeError(added.key, fmt.Errorf("the set of %q exceeds the limit of %d suffixes", added.primarySuffix, maxSetSuffixCount))
		}
		earlierClaims = append(earlierClaims, added)
	}
	return nil
}

// checkLogs returns an error unless each log of the profile is a member of its set in it or in one of builtIn.
func (p *Profile) checkLogs(builtIn []*Profile) error {
	memberSuffixes := map[string][]string{} // by primary suffix
	for _, source := range append(slices.Clone(builtIn), p) {
		for _, set := range source.Sets {
			memberSuffixes[set.PrimarySuffix] = slices.Concat(memberSuffixes[set.PrimarySuffix], set.SiblingSuffixes, set.ChildSuffixes)
		}
	}
	for index, set := range p.Sets {
		for _, suffix := range set.LogSuffixes {
			if !slices.Contains(memberSuffixes[set.PrimarySuffix], suffix) {
				return p.file.DescribeError(fmt.Sprintf("sets[%d].logs", index),
					fmt.Errorf("%q is not among the members or children of the set of %q", suffix, set.PrimarySuffix))
			}
		}
	}
	return nil
}

// CheckPattern checks the pattern of a temporary name.
func CheckPattern(pattern string) error {
	if _, err := path.Match(pattern, ""); err != nil {
		return fmt.Errorf("temporary name pattern %q: %w", pattern, err)
	}
	return nil
}

var patternListPattern = regexp.MustCompile(`[,;] *\*\.`)

func checkNamePattern(pattern string) error {
	if pattern == "" || strings.Contains(pattern, "/") {
		return fmt.Errorf(`%q is not the pattern of a name without its directory, like "*.tmp"`, pattern)
	}
	if patternListPattern.MatchString(pattern) {
		return fmt.Errorf(`%q has several patterns; write them like ["*.tmp", "*.new"]`, pattern)
	}
	return CheckPattern(pattern)
}

// CheckExtension checks the extension of a document. The empty one is that of the names without a dot.
func CheckExtension(extension string) error {
	if path.Ext(extension) != extension {
		return fmt.Errorf(`extension %q must start with its only dot, like ".dwg"`, extension)
	}
	return nil
}

func checkNonEmptyExtension(extension string) error {
	return cmp.Or(checkSuffix(extension), CheckExtension(extension))
}

func checkSuffix(suffix string) error {
	if suffix == "" || strings.ContainsAny(suffix, "/*?") {
		return fmt.Errorf(`%q is not the end of a name, like ".bak"`, suffix)
	}
	return nil
}

func checkSetSuffix(suffix string) error {
	if !setSuffixPattern.MatchString(suffix) {
		return fmt.Errorf(`%q is not a suffix of up to 32 ASCII characters that starts with punctuation, like ".shp" or "_data"`, suffix)
	}
	return nil
}

func checkLiteralTemplate(text string) error {
	_, err := ParseTemplate(text)
	if err == nil && strings.ContainsAny(text, "*?") {
		return fmt.Errorf("template %q has a wildcard, which only possible_backups may have", text)
	}
	return err
}

func checkPatternTemplate(text string) error {
	template, err := ParseTemplate(text)
	for _, pattern := range []string{template.Prefix, template.Suffix} {
		if _, patternErr := path.Match(pattern, ""); patternErr != nil {
			return fmt.Errorf("template %q: %w", text, patternErr)
		}
	}
	return err
}

func checkTimeout(timeout tomlfile.Duration, limit time.Duration) error {
	if timeout != 0 && (time.Duration(timeout) < time.Millisecond || time.Duration(timeout) > limit) {
		return fmt.Errorf(`%v is outside the range 1ms to %v; write it like "500ms"`, timeout, limit)
	}
	return nil
}
