package editsession_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/editsession"
)

var maxStepCount = flag.Int("steps", 2, "number of calls and faults in the exploration of three names")

func TestInvariantsHoldInEveryReachableState(t *testing.T) {
	for _, explored := range []model{
		{clientOffices: [2]int{0, 1}, nameCount: 1},
		{clientOffices: [2]int{0, 0}, nameCount: 1, keepsAdvice: true},
		{clientOffices: [2]int{0, 1}, nameCount: 3, maxStepCount: *maxStepCount},
		{clientOffices: [2]int{0, 0}, nameCount: 3, maxStepCount: *maxStepCount},
	} {
		t.Run(fmt.Sprintf("%+v", explored), func(t *testing.T) {
			t.Parallel()
			stateCount, err := explored.explore(editsession.Step)
			require.NoError(t, err)
			t.Log(stateCount, "states")
		})
	}
}

func TestModelFindsEachBrokenRule(t *testing.T) {
	changeEvent := func(change func(*editsession.Event)) stepFunction {
		return func(state editsession.State, event editsession.Event) (editsession.State, []editsession.Effect) {
			change(&event)
			return editsession.Step(state, event)
		}
	}
	dropEffect := func(kind editsession.EffectKind, after ...editsession.EventKind) stepFunction {
		return func(state editsession.State, event editsession.Event) (editsession.State, []editsession.Effect) {
			state, effects := editsession.Step(state, event)
			return state, slices.DeleteFunc(effects, func(effect editsession.Effect) bool { return effect.Kind == kind && slices.Contains(after, event.Kind) })
		}
	}
	for expected, step := range map[string]stepFunction{
		"missed a commit":              changeEvent(func(event *editsession.Event) { event.IsConnected = false }),
		"is no branch":                 changeEvent(func(event *editsession.Event) { event.IsLeaseValid = true }),
		"dropped a lock":               dropEffect(editsession.Persist, editsession.OpenToEdit),
		"neither a handle nor a timer": dropEffect(editsession.RepeatTimer, editsession.Timeout),
		"ended with a handle open": changeEvent(func(event *editsession.Event) {
			if event.Kind == editsession.Recall {
				event.Kind = editsession.Terminate
			}
		}),
	} {
		_, err := model{clientOffices: [2]int{0, 1}, nameCount: 1}.explore(step)
		require.ErrorContains(t, err, expected)
	}
}

func TestCallInProgressKeepsTheEditSession(t *testing.T) {
	state, _ := editsession.Step(editsession.NewState(editsession.Document, 1), editsession.Event{Kind: editsession.Join})
	_, effects := editsession.Step(state, editsession.Event{Kind: editsession.Recall, Facts: editsession.Facts{IsNameLocked: true}})
	require.Equal(t, []editsession.Effect{{Kind: editsession.Refuse}}, effects)
	for _, test := range []struct {
		kind     editsession.EventKind
		expected []editsession.Effect
	}{
		{editsession.BeginCall, nil},
		{editsession.Timeout, []editsession.Effect{{Kind: editsession.RepeatTimer}}},
		{editsession.Recall, []editsession.Effect{{Kind: editsession.Refuse}}},
		{editsession.EndCall, []editsession.Effect{{Kind: editsession.RestartTimer}}},
		{editsession.Recall, []editsession.Effect{{Kind: editsession.StopTimer}, {Kind: editsession.End}}},
	} {
		state, effects = editsession.Step(state, editsession.Event{Kind: test.kind})
		require.Equal(t, test.expected, effects, "event kind %d", test.kind)
	}
}

func TestTableFollowsTheStateAndTheNames(t *testing.T) {
	table := editsession.NewTable[string]()
	key := namespace.Key{DirectoryID: "site", Name: "plan.dwg"}
	session := &editsession.Session{Key: key, Path: "Site/Plan.dwg", AncestorIDs: []string{"site"}, Companions: []string{"plan.bak"}}
	table.Put(session, "plan")
	require.Empty(t, table.List(editsession.EditedBy("site", 1)))
	table.Step(session, editsession.Event{Kind: editsession.OpenToWrite, UID: 1})
	selectors := []editsession.Selector{
		editsession.EditedBy("site", 1), editsession.EditedInShard(0), editsession.AtPath("site/plan.dwg"), editsession.Beneath("site"),
		editsession.WithCompanion(namespace.Key{DirectoryID: "site", Name: "plan.bak"}), editsession.InDirectory("site"), editsession.All(),
	}
	requireSelectedFrom := func(firstIndex int) {
		for index, selector := range selectors {
			require.Equal(t, index >= firstIndex, table.Find(selector, nil) == "plan", "selector %d", index)
		}
	}
	requireSelectedFrom(0)
	table.Step(session, editsession.Event{Kind: editsession.Close, UID: 1})
	requireSelectedFrom(2)
	session.Path, session.AncestorIDs = "plan.dwg", nil
	table.Put(session, "plan")
	requireSelectedFrom(4)
	table.Remove(session)
	require.Empty(t, table.Step(session, editsession.Event{Kind: editsession.OpenToWrite, UID: 1}))
	requireSelectedFrom(len(selectors))
}
