package faulttest

import (
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"leasefs/internal/admin"
	"leasefs/internal/dev/devcluster"
)

const (
	sampleInterval = time.Minute
	// sampleTimeout outlasts most pauses of a node.
	sampleTimeout = 45 * time.Second
)

var (
	heapPattern      = regexp.MustCompile(`# HeapAlloc = (\d+)`)
	goroutinePattern = regexp.MustCompile(`goroutine profile: total (\d+)`)
	privatePattern   = regexp.MustCompile(`RssAnon:\s+(\d+)`)
)

// sampleResources writes a CSV row for each running node every sampleInterval, until ctx ends.
func (r *run) sampleResources(ctx context.Context, nodes []devcluster.NodeStatus) {
	fmt.Fprintln(r.Samples, "minute,node,heap_bytes,private_bytes,goroutines,descriptors,log_bytes,leases,uncommitted")
	for startTime := time.Now(); sleep(ctx, sampleInterval-time.Since(startTime)%sampleInterval); {
		minute := int(time.Since(startTime).Minutes())
		rows := make([]string, len(nodes))
		var samplers sync.WaitGroup
		for index, node := range nodes {
			samplers.Go(func() {
				if row, err := sampleNode(ctx, node, minute); err == nil {
					rows[index] = fmt.Sprintf("%d,%s,%s\n", minute, node.Name, row)
				} else {
					fmt.Fprintf(r.Progress, "no sample of %s: %v\n", node.Name, err)
				}
			})
		}
		samplers.Wait()
		fmt.Fprint(r.Samples, strings.Join(rows, ""))
	}
}

// sampleNode also keeps the heap and goroutine profiles of minute beside the node's log.
func sampleNode(ctx context.Context, node devcluster.NodeStatus, minute int) (row string, err error) {
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	status, err := admin.NewClient(node.AdminSocket).GetStatus(ctx)
	if err != nil {
		return "", err
	}
	edge := cmp.Or(status.Edge, &admin.EdgeStatus{})
	heap, heapErr := readProfile(ctx, node, "heap?gc=1&debug=1")
	goroutines, goroutineErr := readProfile(ctx, node, "goroutine?debug=1")
	memory, memoryErr := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.ProcessID))
	descriptors, descriptorErr := os.ReadDir(fmt.Sprintf("/proc/%d/fd", node.ProcessID))
	log, logErr := os.Stat(node.Log)
	if err := errors.Join(heapErr, goroutineErr, memoryErr, descriptorErr, logErr); err != nil {
		return "", err
	}
	prefix := fmt.Sprintf("%s.%03d", strings.TrimSuffix(node.Log, ".log"), minute)
	if err := errors.Join(writeCompressed(prefix+".heap.gz", heap), writeCompressed(prefix+".goroutines.gz", goroutines)); err != nil {
		return "", err
	}
	return fmt.Sprintf("%d,%d,%d,%d,%d,%d,%d", findNumber(heapPattern, heap), findNumber(privatePattern, memory)<<10,
		findNumber(goroutinePattern, goroutines), len(descriptors), log.Size(), edge.LeaseCount, edge.UncommittedCount), nil
}

func writeCompressed(path string, data []byte) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	writer := gzip.NewWriter(file)
	_, err = writer.Write(data)
	return errors.Join(err, writer.Close(), file.Close())
}

// findNumber returns the number that pattern captures in text, or -1.
func findNumber(pattern *regexp.Regexp, text []byte) int64 {
	match := pattern.FindSubmatch(text)
	if match == nil {
		return -1
	}
	number, _ := strconv.ParseInt(string(match[1]), 10, 64) // the pattern admits only digits
	return number
}

func readProfile(ctx context.Context, node devcluster.NodeStatus, query string) ([]byte, error) {
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "unix", node.AdminSocket)
	}}}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://node/debug/pprof/"+query, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	return io.ReadAll(response.Body)
}
