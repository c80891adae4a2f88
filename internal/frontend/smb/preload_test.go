package smb

import (
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/cloudsoda/go-smb2"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func listMappedLibraries(t *testing.T, processID int) (paths []string) {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/maps", processID))
	require.NoError(t, err)
	for field := range strings.FieldsSeq(string(text)) {
		if strings.Contains(field, "/samba/") && strings.HasSuffix(field, ".so") {
			paths = append(paths, field)
		}
	}
	return paths
}

func TestConnectionLoadsNoModuleAfterItsFork(t *testing.T) {
	running := startServer(t, makeTestConfig(t)).current.Load()
	parentID := int(running.sessionID.Load())
	earlierIDs := listSession(parentID)
	_, connection, err := running.connectShare(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	addedIDs := slices.DeleteFunc(listSession(parentID), func(processID int) bool { return slices.Contains(earlierIDs, processID) })
	require.Len(t, addedIDs, 1)
	modulePaths := listMappedLibraries(t, addedIDs[0])
	require.NotEmpty(t, modulePaths)
	require.Subset(t, listMappedLibraries(t, parentID), modulePaths)
}

func readCPUTime(processID int) time.Duration {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/schedstat", processID))
	field, _, _ := strings.Cut(string(text), " ")
	nanoseconds, _ := strconv.ParseInt(field, 10, 64)
	return time.Duration(nanoseconds)
}

// BenchmarkSimultaneousLogons connects b.N of 2,000 users at once, as after a failover. Run it with -benchtime 2000x.
func BenchmarkSimultaneousLogons(b *testing.B) {
	const userCount = 2000
	config := makeTestConfig(b)
	for index := range userCount {
		config.Users = append(config.Users, User{Name: fmt.Sprint("user", index), UID: 20_000 + uint32(index), Password: testPassword})
	}
	server := startServer(b, config)
	parentID := int(server.current.Load().sessionID.Load())
	parentStartTime := readCPUTime(parentID)
	b.ResetTimer()
	var clients errgroup.Group
	for index := range b.N {
		clients.Go(func() error {
			connection, err := net.Dial("tcp", config.Address.String())
			if err != nil {
				return err
			}
			b.Cleanup(func() { connection.Close() })
			dialer := smb2.Dialer{Initiator: &smb2.NTLMInitiator{User: fmt.Sprint("user", index*997%userCount), Password: testPassword}}
			session, err := dialer.DialConn(b.Context(), connection, config.Address.String())
			if err != nil {
				return err
			}
			share, err := session.Mount(config.ShareName)
			if err == nil {
				_, err = share.Stat("")
			}
			return err
		})
	}
	time.Sleep(time.Second)
	checkStartTime := time.Now()
	b.Log("health check:", server.CheckHealth(b.Context()), "after", time.Since(checkStartTime))
	require.NoError(b, clients.Wait())
	b.StopTimer()
	var childTime time.Duration
	for _, processID := range listSession(parentID) {
		if processID != parentID {
			childTime += readCPUTime(processID)
		}
	}
	b.ReportMetric(float64(readCPUTime(parentID)-parentStartTime)/float64(b.N), "parent-cpu-ns/op")
	b.ReportMetric(float64(childTime)/float64(b.N), "child-cpu-ns/op")
}
