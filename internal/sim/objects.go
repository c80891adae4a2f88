package sim

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"leasefs/api"
	"leasefs/internal/namespace"
	"leasefs/internal/objectstore"
)

var errStoreDown = errors.New("the object store is down")

// objectStore holds the hub's archive.
type objectStore struct {
	objectstore.Store // Create is not used
	simulation        *simulation
	objects           map[string][]byte
	outageCount       int
}

// serveCall runs effect between two delays, so that a caller can die on either side of it.
func (o *objectStore) serveCall(effect func()) error {
	s := o.simulation
	s.world.Sleep(s.drawDuration(100 * time.Millisecond))
	if o.outageCount == 0 {
		effect()
		s.world.Sleep(s.drawDuration(100 * time.Millisecond))
	}
	if o.outageCount > 0 {
		return errStoreDown
	}
	return nil
}

func (o *objectStore) Put(_ context.Context, key string, data []byte) error {
	return o.serveCall(func() { o.objects[key] = data })
}

func (o *objectStore) Delete(_ context.Context, key string) error {
	return o.serveCall(func() { delete(o.objects, key) })
}

func (o *objectStore) Get(_ context.Context, key string, _, _ int64) (data []byte, err error) {
	if err = o.serveCall(func() { data = o.objects[key] }); err == nil && data == nil {
		err = objectstore.ErrNotFound
	}
	return data, err
}

func (o *objectStore) List(_ context.Context, prefix, startAfter string, pageSize int) (listed []objectstore.Object, err error) {
	err = o.serveCall(func() {
		for _, key := range listNames(o.objects) {
			if strings.HasPrefix(key, prefix) && key > startAfter && len(listed) < pageSize {
				listed = append(listed, objectstore.Object{Key: key, Size: int64(len(o.objects[key]))})
			}
		}
	})
	return listed, err
}

func (s *simulation) stopObjectStore() {
	s.objects.outageCount++
	s.world.Sleep(s.drawFaultDuration())
	s.objects.outageCount--
}

// destroyHub empties the disks of all hub nodes at once. They restore the archive when they start.
// It never overlaps the loss of a filer's disk: together they can erase both copies of a write-through save.
func (s *simulation) destroyHub() {
	machines := s.listMachines()[:len(s.hubs)]
	if slices.ContainsFunc(machines, func(m *machine) bool { return m.isFaulty }) || slices.ContainsFunc(s.offices, func(o *office) bool { return o.hasLostDisk }) {
		return
	}
	s.faults.destroyTime, s.faults.hasHubLostDisk = s.world.Now(), true
	s.counts["restores"]++
	s.faults.unsynchronized = map[officeShard]bool{}
	for _, o := range s.offices {
		for shard := range s.ShardCount {
			s.faults.unsynchronized[officeShard{o, shard}] = true
		}
	}
	for _, m := range machines {
		m.isFaulty = true
		m.stop(true)
		m.wipeDisk()
	}
	s.world.Sleep(s.drawFaultDuration())
	s.faults.restartTime = s.world.Now()
	for _, m := range machines {
		m.start()
		m.isFaulty = false
	}
}

// releaseLostGrants counts as released the grants that a restored shard tells their holder it does not have.
func (s *simulation) releaseLostGrants(requester holder, shard uint32, listed []*api.Grant) {
	for key, grants := range s.history.grants {
		for _, granted := range grants {
			if granted.holder == requester && namespace.SelectShard(key.DirectoryID, s.ShardCount) == shard && !slices.ContainsFunc(listed, func(kept *api.Grant) bool {
				return namespace.DecodeKey(kept.GetKey()) == key && kept.GetFence() == granted.fence
			}) {
				s.history.releases[fencedKey{key, granted.fence}] = true
			}
		}
	}
}

// mayLackCommits reports whether, at some time after since, a shard waited for an office to resend its commits.
func (s *simulation) mayLackCommits(since time.Duration) bool {
	return len(s.faults.unsynchronized) > 0 || s.faults.resynchronizeTime > since
}

// observeResynchronization also notes a shard that stops waiting for an office: until that
// office's commits arrive, write-opens miss them, and they then become conflict copies.
func (s *simulation) observeResynchronization(exchange *hubExchange) {
	f, confirm := &s.faults, exchange.request.GetConfirmArchive()
	if exchange.sendTime < f.destroyTime {
		return
	}
	if confirm.GetResynchronizedGeneration() != 0 && exchange.response.GetError() == nil {
		delete(f.unsynchronized, officeShard{exchange.office, confirm.GetShard()})
		f.resynchronizeTime = s.world.Now()
	}
	if len(f.unsynchronized) > 0 && s.world.Now()-f.restartTime > s.LeaseTerm && f.restartTime > f.destroyTime {
		f.hasLateOffice = true
	}
}
