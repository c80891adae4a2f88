package vfs

import (
	"errors"
	"fmt"

	"leasefs/api"
	"leasefs/internal/core/control"
	"leasefs/internal/core/filesystem"
	"leasefs/internal/edge/replica"
	"leasefs/internal/edge/vfs/hubcall"
)

const (
	formatKey     = replica.PrefixUser + "format"
	formatVersion = 7 // version 6 would ignore fields of the records, and send them under an earlier api.MutationRevision
)

// loadShardCount also checks and raises the stored format version. It asks the hub if the store is new.
func loadShardCount(config Config) (uint32, error) {
	if format := replica.Load[api.EdgeFormat](config.PrimaryTerm, formatKey); format != nil {
		if format.GetFormatVersion() > formatVersion {
			return 0, fmt.Errorf("edge data has format version %d; this program reads up to %d", format.GetFormatVersion(), formatVersion)
		}
		if format.GetFormatVersion() < formatVersion { // the previous release must not serve the records that follow
			format.FormatVersion = formatVersion
			config.PrimaryTerm.Apply(replica.NewRecord(formatKey, format))
		}
		return format.GetShardCount(), nil
	}
	request := &api.HubRequest{Body: &api.HubRequest_Describe{Describe: &api.DescribeRequest{}}}
	response, err := control.Call(config.Hub, request, hubcall.CallTimeout)
	if err != nil {
		return 0, fmt.Errorf("first contact with the hub: %w: %w", filesystem.ErrUnavailable, err)
	}
	shardCount := response.GetDescribe().GetShardCount()
	if shardCount == 0 {
		return 0, errors.New("first contact with the hub: shard_count is 0")
	}
	config.PrimaryTerm.Apply(replica.NewRecord(formatKey, &api.EdgeFormat{FormatVersion: formatVersion, ShardCount: shardCount}))
	return shardCount, nil
}
