package hubsession_test

import (
	"testing"
	"time"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/monitor"
	"leasefs/internal/edge/replica"
	"leasefs/internal/testing/edgetest"
	"leasefs/internal/testing/scenario"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*hubsession.Shard).EndTerm,
		(*hubsession.Shard).NeedsOpenFileList,
		edgetest.Commands{
			"shard": func(c *edgetest.Command, shard *hubsession.Shard) string {
				return edgetest.JoinWords(c.Alias("generation", shard.Generation()), "term="+max(shard.GetRemainingTerm(), 0).Round(5*time.Second).String(),
					scenario.FormatIf(shard.IsOpen(), "open"), scenario.FormatIf(shard.IsConnected(), "connected"),
					scenario.FormatIf(shard.HasTermLapsed(), "lapsed"), scenario.FormatIf(shard.MayHaveExpired(), "may-have-expired"))
			},
			// ExtendTerm takes the time since the renewal was sent.
			"ExtendTerm": func(sessions *hubsession.Sessions, waitLoop *monitor.Monitor, shard *hubsession.Shard, age time.Duration) {
				sessions.ExtendTerm(shard, waitLoop.Now()-age, replica.ClockReading{}, edgetest.LeaseTerm)
			},
			"AcceptRenewal": func(sessions *hubsession.Sessions, shard *hubsession.Shard, code string) bool {
				return sessions.AcceptRenewal(shard, &api.ShardRenewal{Error: &api.HubError{Code: api.HubError_Code(api.HubError_Code_value[code])}})
			},
			"ReportOpenFiles": func(user *api.User, shard *hubsession.Shard, opened, closed []namespace.Key) {
				var states []hubsession.OpenFileState
				for _, key := range opened {
					states = append(states, hubsession.OpenFileState{Key: key, File: &api.OpenFile{Key: key.Encode(), User: user}, IsStable: true})
				}
				for _, key := range closed {
					states = append(states, hubsession.OpenFileState{Key: key, IsStable: true})
				}
				shard.ReportOpenFiles(states)
			},
			// AcknowledgeOpenFiles takes the difference between the shard's serial and the sent one.
			"AcknowledgeOpenFiles": func(sessions *hubsession.Sessions, shard *hubsession.Shard, difference uint64) {
				serial := sessions.NewShardHeartbeat(shard).GetOpenFilesSerial()
				shard.AcknowledgeOpenFiles(serial, serial+difference)
			},
			"NewShardHeartbeat": func(c *edgetest.Command, sessions *hubsession.Sessions, shard *hubsession.Shard) {
				part := sessions.NewShardHeartbeat(shard)
				c.Printf("whole=%t opened=%s closed=%s", part.GetHasOpenFiles(), c.Format(part.GetOpenFiles()), c.Format(part.GetClosedFiles()))
			},
		})
}
