package shard

import (
	"google.golang.org/protobuf/proto"

	"leasefs/api"
	"leasefs/internal/core/namespace"
	"leasefs/internal/hub/lineage"
	"leasefs/internal/hub/state"
)

func (c *call) newWalker() *lineage.Walker {
	return lineage.NewWalker(c.Router, c.Scheduler, c.Machine.ShardCount, c.getRemainingTime())
}

// traceNames waits for the transactions on its names, so that it sees the second half of each rename whose first half
// another shard has shown.
func (s *queryService) traceNames(c *call, request *api.LineageRequest) (response *api.LineageResponse, err *api.HubError) {
	var keys []*api.Key
	for _, visit := range request.Visits {
		if visit.Start != api.NameVisit_DIRECTORY {
			keys = append(keys, visit.Key)
		}
	}
	err = s.transactions.readUnlocked(c, keys, func(view state.View) {
		response = &api.LineageResponse{}
		tracer, byteCount := &state.Tracer{View: view}, 0
		for index := 0; index < len(request.Visits) && byteCount < MaxResponseBytes; index++ {
			trace := tracer.TraceName(request.Visits[index])
			response.Traces, byteCount = append(response.Traces, trace), byteCount+proto.Size(trace)
		}
		if request.ListedName != "" {
			view.Copies().ScanListedCopies(func(conflict *api.Conflict) bool {
				if namespace.FoldName(namespace.FormatRelocatedName(conflict.Id, conflict.CopyPath)) == request.ListedName {
					response.ListedCopies = append(response.ListedCopies, conflict.Copy)
				}
				return response.ListedCopies == nil
			})
		}
	})
	return response, err
}
