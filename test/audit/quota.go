package main

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"time"
)

// An administrator gives one directory at a time a quota that its files exceed already, so all other rules also apply to refused saves.
var limitedDirectories = []string{"documents/project0", "documents/project1", "documents/project2", setDirectory, databaseDirectory}

// quotaDelay adds the hub's first sum to the 5 s in which a quota reaches the offices.
const quotaDelay = 5 * time.Second

func (c *localCluster) repeatQuotas(ctx context.Context, offices []officeStatus) {
	for ; ctx.Err() == nil; time.Sleep(rand.N(2 * quotaDelay)) {
		directory := pickElement(limitedDirectories)
		_ = c.runCommand(event{Kind: kindQuotaSet, Office: pickElement(offices).Name, Path: directory}, "quota", "set", "/"+directory, "100kB")
		time.Sleep(quotaDelay + rand.N(4*quotaDelay))
		for range 100 {
			err := c.runCommand(event{Kind: kindQuotaRemove, Office: pickElement(offices).Name, Path: directory}, "quota", "remove", "/"+directory)
			if err == nil || strings.Contains(err.Error(), "no quota") {
				break
			}
			time.Sleep(time.Second)
		}
	}
}

// findQuotaCommand returns the last command for a directory of e that began before e ended, and whether the office of e must have had it.
func (h *history) findQuotaCommand(e event) (last event, isInForce bool) {
	for _, command := range h.getEvents(kindQuotaSet, kindQuotaRemove) {
		if strings.HasPrefix(e.Path, command.Path+"/") && command.Start < e.End && command.Start > last.Start {
			last = command
		}
	}
	isApplied := last.Error == "" || strings.Contains(last.Detail, "no quota")
	return last, isApplied && e.Start > h.faults.getCommitDeadline(event{Office: e.Office, Start: last.Start, End: last.End + quotaDelay})
}

func (h *history) mayBeLimited(e event) bool {
	last, isInForce := h.findQuotaCommand(e)
	return last.Kind == kindQuotaSet || last.Kind == kindQuotaRemove && !isInForce
}

// checkQuotas requires that a quota refuses a connected office's temporary files, no save of an open document in a cut, and nothing elsewhere.
func (c commandChecker) checkQuotas(v *verdict) {
	for _, save := range c.getEvents(kindSave, kindSetSave) {
		if save.Error == "ENOSPC" {
			isCutOff := save.Parent != "" && slices.ContainsFunc(c.byKind[kindFault], func(cut event) bool {
				return cut.Detail == faultCut && cut.Office == save.Office && cut.Start+time.Second < save.Start && save.End < cut.End-time.Second
			})
			v.require(c.mayBeLimited(save) && !isCutOff, "a save was refused for space without a quota, or in an outage", save)
		} else if last, isInForce := c.findQuotaCommand(save); last.Kind == kindQuotaSet && isInForce && isDocument(save.Path) && !isSavedInPlace(save.Path) {
			// The save of an edit that has lost its lease is a conflict copy. An editor without a handle has no such edit.
			session := event{Office: save.Office, Start: save.Start - 3*c.term, End: save.End}
			mayBeCopy := path.Ext(save.Path) != styleNoHandle && c.faults.mayHaveLostLease(session)
			v.require(save.Error != "" || mayBeCopy || c.faults.hasFault(save.Office, save.Start, save.End+renewalAge, allFaults...),
				"a connected office has saved a new file beyond a quota", last, save)
		}
	}
}
