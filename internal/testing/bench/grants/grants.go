// Package grants loads the hub through the control protocol, without filers.
package grants

import (
	"context"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"leasefs/internal/core/identifier"
	"leasefs/internal/core/namespace"
	"leasefs/internal/net/pki"
	"leasefs/internal/node/config"
	"leasefs/internal/testing/bench"
	"leasefs/internal/testing/bench/group"
	"leasefs/internal/testing/bench/workload"
)

const (
	grantProjectCount          = 40
	grantDirectoriesPerProject = 25
	grantSeedConcurrency       = 64

	freeGrantSeries  = "grant of a free name"
	movedGrantSeries = "grant after a recall"
)

// Load measures the hub alone. It speaks the control protocol as many offices, each with its own
// certificate, connection, heartbeats and long polls. Every grant answers a request for one existing file.
type Load struct {
	HubConfigPath      string // of a running hub node; empty starts a local cluster
	OfficeCount        int
	FileCount          int
	Concurrency        int  // requests in progress
	Rate               uint // grants a second; 0 is as many as Concurrency yields
	MovePercent        uint // of the grants recall the name from another office
	CommitPercent      uint // of the grants are followed by a commit
	BusyProjectPercent uint // of the grants are in one project
	BacklogOfficeCount uint // further offices, which only commit
	BacklogConcurrency int  // commits in progress in each of them
	WarmUp, Duration   time.Duration
}

// grantRun is the state of one run of Grants.
type grantRun struct {
	*Load
	env        *bench.Environment
	id         string // separates the offices and files of runs on one hub
	sessionID  string
	shardCount uint32
	files      map[namespace.Key]*grantFile
	idleFiles  chan *grantFile // neither in use nor about to be released
	// Operations that end in [measureStart, measureEnd) are counted.
	measureStart, measureEnd            time.Time
	grantCount, commitCount, retryCount atomic.Int64
	tasks                               sync.WaitGroup
}

// Run implements bench.Scenario.
func (g *Load) Run(ctx context.Context, e *bench.Environment) error {
	if percent := max(g.MovePercent, g.CommitPercent, g.BusyProjectPercent); percent > 100 {
		return fmt.Errorf("--move-percent, --commit-percent and --busy-project-percent must be at most 100, not %d", percent)
	}
	if g.Duration <= 0 || g.WarmUp < 0 {
		return fmt.Errorf("--duration %s must be positive and --warm-up %s must not be negative", g.Duration, g.WarmUp)
	}
	r := &grantRun{Load: g, env: e, id: fmt.Sprintf("%06x", rand.N(1<<24)), files: map[namespace.Key]*grantFile{}}
	r.sessionID = identifier.Derive(r.id)
	ctx, cancel := context.WithCancel(ctx)
	offices, err := r.connectOffices(ctx)
	defer func() {
		cancel()
		for _, o := range offices {
			o.conn.Close()
		}
		r.tasks.Wait()
	}()
	if err != nil {
		return err
	}
	e.AddParameter("traffic", "%d offices, %d files, %d%% in one project, %d%% moves, %d%% with a commit, %d requests in progress",
		g.OfficeCount, g.FileCount, g.BusyProjectPercent, g.MovePercent, g.CommitPercent, g.Concurrency)
	e.AddParameter("backlog", "%d offices with %d commits in progress each", g.BacklogOfficeCount, g.BacklogConcurrency)
	e.LogProgress("creating the files")
	if err := bench.RunForEach(ctx, offices, len(offices), func(o *grantOffice) error { return o.openSessions(ctx) }); err != nil {
		return err
	}
	if err := bench.RunForEach(ctx, r.planDirectories(), grantSeedConcurrency, func(files []*grantFile) error { return offices[0].createFiles(ctx, files) }); err != nil {
		return err
	}
	e.LogProgress("measuring")
	r.measureStart = time.Now().Add(g.WarmUp)
	r.measureEnd = r.measureStart.Add(g.Duration)
	for _, o := range offices {
		o.startBackgroundTasks(ctx)
	}
	r.generateLoad(ctx, offices[:g.OfficeCount], offices[g.OfficeCount:])
	e.AddMetric("grants", math.Round(float64(r.grantCount.Load())/g.Duration.Seconds()), "a second")
	e.AddMetric("commits", math.Round(float64(r.commitCount.Load())/g.Duration.Seconds()), "a second")
	e.AddMetric("retried", float64(r.retryCount.Load()), "requests")
	return ctx.Err()
}

// connectOffices spreads the offices over the hub nodes. The caller closes their connections, also after an error.
func (r *grantRun) connectOffices(ctx context.Context) (offices []*grantOffice, err error) {
	configPath := r.HubConfigPath
	if configPath == "" {
		c, err := r.env.StartCluster(ctx, []time.Duration{bench.NearbyRTT})
		if err != nil {
			return nil, err
		}
		configPath = filepath.Join(c.Directory, "nodes", "hub0", "leasefs.toml")
	}
	hubConfig, err := config.LoadHub(configPath)
	if err != nil {
		return nil, err
	}
	authority, err := pki.LoadAuthority(hubConfig.CredentialsDirectory)
	if err != nil {
		return nil, fmt.Errorf("read the hub node's credentials: %w", err)
	}
	r.shardCount = hubConfig.ShardCount
	addresses := slices.Sorted(maps.Values(hubConfig.Hubs))
	r.env.AddParameter("hub", "%d nodes, %d shards", len(addresses), r.shardCount)
	for index := range r.OfficeCount + int(r.BacklogOfficeCount) {
		credentials, err := authority.Issue(pki.NewIdentity(fmt.Sprintf("bench-%s-%d", r.id, index), "filer"))
		if err != nil {
			return offices, err
		}
		first := index % len(addresses)
		offices = append(offices, r.newOffice(credentials, slices.Concat(addresses[first:], addresses[:first])))
	}
	return offices, nil
}

// planDirectories fills idleFiles and returns the files by directory. The clients take files in turn, so
// the size of a directory is its share of the traffic. Projects and their directories are Zipf-distributed.
func (r *grantRun) planDirectories() [][]*grantFile {
	random := rand.New(rand.NewPCG(r.env.Seed, 0))
	otherProjects, ranks := workload.NewZipf(grantProjectCount-1, 1), workload.NewZipf(grantDirectoriesPerProject, 1)
	directories := make([][]*grantFile, grantProjectCount*grantDirectoriesPerProject)
	r.idleFiles = make(chan *grantFile, r.FileCount+int(r.BacklogOfficeCount)*r.BacklogConcurrency)
	shardFileCounts := make([]int, r.shardCount)
	for fileIndex := range cap(r.idleFiles) {
		index := ranks.Draw(random)
		if random.UintN(100) >= r.BusyProjectPercent {
			index += grantDirectoriesPerProject * (1 + otherProjects.Draw(random))
		}
		key := namespace.NewKey(identifier.Derive("leasefs-bench", fmt.Sprint(index)), fmt.Sprintf("drawing-%s-%d.dwg", r.id, fileIndex))
		file := &grantFile{key: key.Encode(), shard: namespace.SelectShard(key.DirectoryID, r.shardCount)}
		r.files[key], directories[index] = file, append(directories[index], file)
		shardFileCounts[file.shard]++
		r.idleFiles <- file
	}
	r.env.AddParameter("busiest shard", "%d%% of the files", 100*slices.Max(shardFileCounts)/len(r.files))
	return directories
}

// generateLoad returns after measureEnd. With a Rate, a latency starts when its request was due.
func (r *grantRun) generateLoad(ctx context.Context, offices, backlogOffices []*grantOffice) {
	loadCtx, cancel := context.WithDeadline(ctx, r.measureEnd)
	defer cancel()
	var clients sync.WaitGroup
	defer clients.Wait()
	for _, o := range backlogOffices {
		for range r.BacklogConcurrency {
			file := <-r.idleFiles
			clients.Go(func() {
				err := o.acquireFile(ctx, file)
				for err == nil && loadCtx.Err() == nil {
					err = r.measureCommit(ctx, o, file, true)
				}
				r.env.RecordError(o.user.Office, err)
			})
		}
	}
	var requestCount atomic.Int64
	shares, loadStart := workload.NewZipf(len(offices), workload.OfficeZipfExponent), time.Now()
	for clientIndex := range r.Concurrency {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(r.env.Seed, uint64(1+clientIndex)))
			for loadCtx.Err() == nil {
				dueTime := time.Now()
				if r.Rate > 0 {
					if dueTime = loadStart.Add(time.Duration(requestCount.Add(1)) * time.Second / time.Duration(r.Rate)); group.SleepUntil(loadCtx, dueTime) != nil {
						return
					}
				}
				select {
				case file := <-r.idleFiles:
					r.env.RecordError(file.key.Name, r.editFile(ctx, offices, shares.Draw(random), file, dueTime, random))
				case <-loadCtx.Done():
				}
			}
		})
	}
}

// editFile acquires file in the office at officeIndex, or in the next one if that office holds it.
func (r *grantRun) editFile(ctx context.Context, offices []*grantOffice, officeIndex int, file *grantFile, dueTime time.Time, random *rand.Rand) error {
	o, seriesName := offices[officeIndex], freeGrantSeries
	if holder := file.getHolder(); holder != nil {
		if seriesName = movedGrantSeries; holder == o {
			o = offices[(officeIndex+1)%len(offices)]
		}
	}
	if err := o.acquireFile(ctx, file); err != nil {
		return err
	}
	r.countOperation(&r.grantCount, seriesName, dueTime)
	if random.UintN(100) < r.CommitPercent {
		if err := r.measureCommit(ctx, o, file, false); err != nil {
			return err
		}
	}
	file.setUser(nil)
	if len(offices) > 1 && random.UintN(100) < r.MovePercent {
		r.idleFiles <- file
	} else {
		o.queueRelease(file)
	}
	return nil
}

func (r *grantRun) measureCommit(ctx context.Context, o *grantOffice, file *grantFile, isBacklog bool) error {
	startTime, seriesName := time.Now(), "commit after a grant"
	if isBacklog {
		seriesName = "commit of a backlog"
	}
	err := o.commitFiles(ctx, file)
	if err == nil {
		r.countOperation(&r.commitCount, seriesName, startTime)
	}
	return err
}

func (r *grantRun) countOperation(count *atomic.Int64, seriesName string, startTime time.Time) {
	if now := time.Now(); !now.Before(r.measureStart) && now.Before(r.measureEnd) {
		count.Add(1)
		r.env.AddSamples(seriesName, now.Sub(startTime))
	}
}
