package observed_test

import (
	"testing"

	"leasefs/api"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/call"
	"leasefs/internal/edge/conflicts/observed"
	"leasefs/internal/edge/hubsession"
	"leasefs/internal/edge/provenance"
	"leasefs/internal/edge/replica"
	"leasefs/internal/testing/edgetest"
)

func TestScenarios(t *testing.T) {
	edgetest.RunScenarios(t, (*observed.Store).MayLackObservedVersions, (*observed.Store).GetServiceHours, (*observed.Store).AdvanceServiceClock,
		(*observed.Store).DescribeHead,
		edgetest.Commands{
			// judge prints what the stored record makes of the head if the caller replaces it now.
			"judge": func(store *observed.Store, caller filesystem.Caller, name *call.Name) string {
				_, record := store.FindObservedVersions(observed.ListObservationKeys(caller.UID, name.Directory, name.Key.Name))
				return record.Judge(provenance.Save{
					Client: uint64(caller.Client), Head: store.DescribeHead(caller.UID, name.Key), Start: store.NewStamp(), Term: store.StampTerm(),
					MayLackRecords: store.MayLackRecordOf(name.Key),
				}).Verdict.String()
			},
			"count-deleted-paths": func(office *edgetest.Office) int { return office.CountRecords(observed.PrefixDeletedPath) },
			// lose-records leaves what a standby that was out of sync has.
			"lose-records": func(office *edgetest.Office) {
				office.Apply(replica.NewPrefixDeletion(replica.PrefixLease), replica.NewPrefixDeletion(replica.PrefixObservedVersions))
			},
			// replace-primary leaves the records of a term that the partner has served.
			"replace-primary": func(office *edgetest.Office) {
				office.Apply(replica.NewRecord(replica.PrefixUser+"service-clock", &api.ServiceClock{PrimaryMachine: "partner"}))
			},
			"set-paired": func(office *edgetest.Office, isPaired bool) {
				if office.PairState.Mode = replica.ModeWriteThrough; isPaired {
					office.PairState.Mode = replica.ModePaired
				}
			},
			"IsFromOutage": func(sessions *hubsession.Sessions, entry *api.Entry) bool {
				return observed.IsFromOutage(sessions.GetShard(entry.GetKey().GetDirectoryId()), entry.GetPosition())
			},
		})
}
