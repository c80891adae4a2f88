package sim

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"

	"leasefs/api"
	"leasefs/internal/core/namepattern"
	"leasefs/internal/core/profile"
	"leasefs/internal/core/tomlfile"
)

// Policy selects what the filers know about applications. It is a command-line flag value.
type Policy string

// The policies.
const (
	BuiltInPolicy Policy = "built-in"
	EmptyPolicy   Policy = "empty"  // no profile
	RandomPolicy  Policy = "random" // each filer has wrong profiles of its own, which change during the run
)

// Set implements pflag.Value.
func (p *Policy) Set(text string) error {
	if *p = Policy(text); !slices.Contains([]Policy{BuiltInPolicy, EmptyPolicy, RandomPolicy}, *p) {
		return fmt.Errorf("expected %q, %q or %q", BuiltInPolicy, EmptyPolicy, RandomPolicy)
	}
	return nil
}

func (p *Policy) String() string { return string(*p) }

// Type implements pflag.Value.
func (*Policy) Type() string { return "policy" }

// adviceChecks require of a filer that it recognizes the saves of the simulated programs, or their file sets.
var adviceChecks = []string{
	"missing", "refusal", "save-refused", "exclusive-create", "hidden-copy", "needless-copy", "causeless-conflict",
	"mixed-set", "separated-set", "incomplete-set-copy",
}

func (p Policy) isInForce(check string) bool {
	return p == BuiltInPolicy || !slices.Contains(adviceChecks, check)
}

// isMistakenForCompanion reports whether a random profile has made a filer commit a version of a document as a companion.
func (s *simulation) isMistakenForCompanion(version *api.Entry) bool {
	return s.scenario.Policy == RandomPolicy && s.history.isCompanionVersion[version.GetVersionId()]
}

// profileChangeInterval is the limit of the time between two changes of a filer's random profiles.
const profileChangeInterval = 40 * time.Second

// startPolicy returns the patterns of the process that the machine has just started.
func (e *edge) startPolicy() *namepattern.Patterns {
	s := e.simulation
	switch s.scenario.Policy {
	case BuiltInPolicy:
		return namepattern.NewDefaultPatterns()
	case EmptyPolicy:
		return namepattern.NewPatterns(nil, nil)
	}
	patterns, process := namepattern.NewPatterns(nil, nil), e.process
	replaceProfiles := func() {
		profiles := drawProfiles(s.random)
		for _, drawn := range profiles {
			s.tracef(e.name, "profile %s: %q", drawn.Name(), map[bool]string{false: drawn.Text()}[drawn.IsBuiltIn()])
		}
		patterns.SetProfiles(profiles)
	}
	replaceProfiles()
	process.Go(func() {
		for {
			if process.Sleep(time.Duration(s.random.Int64N(int64(profileChangeInterval)))); s.isLoadRunning {
				replaceProfiles()
			}
		}
	})
	return patterns
}

// These match the documents, backups and temporary files of the workload.
var (
	randomExtensions = []string{".dwg", ".xls", ".xlsx", ".doc", ".docx", ".ods", ".dgn", ".rvt", ".txt", ".md", ".c", ".pdf", ".bak", ".tmp", ".dwl", ".shp", ".dbf", ".new"}
	randomPatterns   = []string{"*", "doc*", "draft*", "part?.dgn", "roads.*", "*0*", "*1*", "~*", "*~", "*conflict*", "?"}
	randomTemplates  = []string{"d{name}", "p{name}", "r{word}", "~${name}", "~{word}", "{name}~", "{name}-wal", "{name}.bak", ".~lock.{name}#"}
)

// drawProfiles returns some of the built-in profiles, and one that an administrator could have added.
func drawProfiles(random *rand.Rand) []*profile.Profile {
	keptFraction := pick(random, 0, 0.5, 1)
	profiles := slices.DeleteFunc(profile.ListBuiltIn(), func(*profile.Profile) bool { return random.Float64() >= keptFraction })
	for {
		text, err := toml.Marshal(drawProfile(random))
		if err != nil {
			panic(err)
		}
		if added, err := profile.Read("random.toml", bytes.NewReader(text)); err == nil { // its sets may overlap
			return append(profiles, added)
		}
	}
}

func drawProfile(random *rand.Rand) *profile.Profile {
	drawExtensions := func(prefix string) (values []string) {
		for _, extension := range drawSubset(random, randomExtensions, pick(random, 0, 0.1, 0.4)) {
			values = append(values, prefix+extension)
		}
		return values
	}
	drawTemplates := func() []string {
		return append(drawExtensions(profile.StemPlaceholder), drawSubset(random, randomTemplates, pick(random, 0, 0.2))...)
	}
	drawTimeout := func(limit time.Duration) tomlfile.Duration {
		return tomlfile.Duration(pick(random, 0, time.Millisecond, limit/10, limit))
	}
	drawn := &profile.Profile{
		Temporary:      append(drawExtensions("*"), drawSubset(random, randomPatterns, pick(random, 0, 0.15))...),
		BackupSuffixes: drawExtensions(""), LockExtensions: drawExtensions(""),
		Timeouts: profile.Timeouts{
			HandOff: drawTimeout(profile.MaxHandOffTimeout), PendingSave: drawTimeout(profile.MaxSaveTimeout), Backup: drawTimeout(profile.MaxBackupTimeout),
		},
	}
	for range 1 + random.IntN(2) {
		drawn.Documents = append(drawn.Documents, profile.Document{
			Extensions: drawExtensions(""), Owners: drawTemplates(), Backups: drawTemplates(),
			PossibleBackups: drawTemplates(), DisposableBackups: drawTemplates(), DatabaseLocks: drawTemplates(),
		})
	}
	if drawn.ClosesBeforeSaving = random.IntN(3) == 0; drawn.ClosesBeforeSaving {
		drawn.Timeouts.ClosedSave = drawTimeout(profile.MaxSaveTimeout)
	}
	if random.IntN(3) == 0 {
		drawn.Sets = []profile.Set{{PrimarySuffix: pick(random, randomExtensions...), SiblingSuffixes: drawExtensions("")}}
	}
	return drawn
}
