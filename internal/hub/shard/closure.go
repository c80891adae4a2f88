package shard

import (
	"leasefs/api"
	"leasefs/internal/hub/state"
)

func checkOfficeIsDrained(c *call) *api.HubError {
	var leaseCount int
	if err := c.readConfirmed(func(view state.View) { leaseCount = view.Leases().CountLeases(c.holder.Office) }); err != nil || leaseCount == 0 {
		return err
	}
	return state.NewError(api.HubError_INVALID, "office %q holds %d leases in shard %d; drain it first", c.holder.Office, leaseCount, c.Machine.Shard)
}

func (s *sessionService) closeOffice(c *call) *api.HubError {
	if _, err := s.proposer.executeCommand(c, &api.ShardCommand{Body: &api.ShardCommand_CloseOffice{CloseOffice: true}}); err != nil {
		return err
	}
	return c.awaitArchive()
}
