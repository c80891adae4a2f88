package admin

import (
	"fmt"
	"strconv"
	"strings"
	"time"
)

// The wording that the commands and the console share.

// TimeLayout has a numeric zone, because offices are in different ones and abbreviations are ambiguous.
const TimeLayout = "2006-01-02 15:04:05 -07:00"

// FormatTime returns instant in the local zone, or "-" if it is unknown.
func FormatTime(instant time.Time) string {
	if instant.IsZero() {
		return "-"
	}
	return instant.Local().Format(TimeLayout)
}

// ParseTime reads a time, by default in the zone of now, or a duration before now. It takes a time in whole
// seconds to include that second, so that a commit time copied from a history selects that version.
func ParseTime(text string, now time.Time) (time.Time, error) {
	if duration, err := time.ParseDuration(text); err == nil && duration >= 0 {
		return now.Add(-duration), nil
	}
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		if dayCount, err := strconv.ParseUint(digits, 10, 15); err == nil {
			return now.AddDate(0, 0, -int(dayCount)), nil
		}
	}
	for _, layout := range []string{time.RFC3339, TimeLayout, time.DateTime, "2006-01-02T15:04:05", "2006-01-02 15:04", "2006-01-02T15:04", time.DateOnly} {
		if instant, err := time.ParseInLocation(layout, text, now.Location()); err == nil {
			if instant.Nanosecond() == 0 {
				instant = instant.Add(time.Second - time.Nanosecond)
			}
			return instant, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time such as \"2027-01-08 09:00\" or a duration such as \"2h\" or \"3d\"", text)
}

// ParseStartTime is ParseTime for the start of a period, which includes all of a time's second.
func ParseStartTime(text string, now time.Time) (time.Time, error) {
	instant, err := ParseTime(text, now)
	if instant.Nanosecond() == int(time.Second-time.Nanosecond) {
		instant = instant.Truncate(time.Second)
	}
	return instant, err
}

func (u User) String() string {
	switch {
	case u.Office == "":
		return "-"
	case u.Name == "":
		return u.Office
	}
	return u.Name + " in " + u.Office
}

// DescribeState says whom the lock refuses, and until when.
func (l Lock) DescribeState() string {
	switch remaining := time.Until(l.AvailableTime); {
	case l.IsBranch:
		return "lease lost, so saves go to a conflict copy"
	case l.IsExpired:
		return "open, but the lease has expired, so another office may have taken the file"
	case l.IsUnreachable && remaining > 0:
		return fmt.Sprintf("office unreachable, locked until %s (%s)", FormatTime(l.AvailableTime), remaining.Round(time.Second))
	case l.IsUnreachable:
		return "office unreachable, lease expired, available now"
	case l.IsInUse:
		return "locked until it is closed"
	case len(l.Waiters) == 0:
		return "not open, available on request"
	}
	return "not open, being handed over"
}

// DescribeState returns "unresolved" unless the conflict needs no action.
func (c Conflict) DescribeState() string {
	switch {
	case c.IsResolved:
		return "resolved"
	case c.IsListed:
		return "listed"
	case c.IsApplied:
		return "applied"
	}
	return "unresolved"
}

// DescribeOutcome returns a sentence for each file of a resolution that kept the given side.
func (r ResolveResponse) DescribeOutcome(keep string) (sentences []string) {
	for _, member := range append([]Conflict{r.Conflict}, r.OtherMembers...) {
		switch isAbsent := member.Original != nil && member.Original.Kind == KindDeleted; {
		case keep == KeepOriginal && isAbsent:
			sentences = append(sentences, fmt.Sprintf("The original has no /%s. The other side stays in the history of /%s.", member.OriginalPath, member.CopyPath))
		case keep == KeepBoth && isAbsent:
			sentences = append(sentences, fmt.Sprintf("Kept /%s.", member.CopyPath))
		case keep == KeepOriginal:
			sentences = append(sentences, fmt.Sprintf("Kept /%s. The other side stays in the history of /%s.", member.OriginalPath, member.CopyPath))
		case keep == KeepCopy:
			sentences = append(sentences, fmt.Sprintf("/%s now has the content of the copy. The other side stays in its history.", member.OriginalPath))
		default:
			sentences = append(sentences, fmt.Sprintf("Kept both /%s and /%s.", member.OriginalPath, member.CopyPath))
		}
	}
	if keep == KeepCopy && len(r.OnlyInOriginal) > 0 {
		sentences = append(sentences, fmt.Sprintf("Removed /%s, which the copy lacked.", strings.Join(r.OnlyInOriginal, ", /")))
	}
	return sentences
}

// DescribeDelay says how long before its commit a version was saved, or returns "" if that was less than a minute.
func (v Version) DescribeDelay() string {
	if delay := v.CommitTime.Sub(v.SaveTime); !v.SaveTime.IsZero() && delay >= time.Minute {
		return fmt.Sprintf("saved %s earlier", delay.Round(time.Second))
	}
	return ""
}

// DescribeCounts summarizes a restore.
func (r RestoreResponse) DescribeCounts() string {
	return fmt.Sprintf("%d restored, %d unchanged, %d failed.", r.RestoredCount, r.UnchangedCount, r.FailedCount)
}
