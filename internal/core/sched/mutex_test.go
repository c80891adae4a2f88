package sched

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCombiningMutexExcludesAllKindsOfHolders(t *testing.T) {
	const taskCount, roundCount = 32, 300
	var mutex CombiningMutex
	var tasks sync.WaitGroup
	count := 0
	increment := func() {
		former := count
		runtime.Gosched()
		count = former + 1
	}
	section := func() {
		increment()
		RunUnlocked(&mutex, func() { mutex.Run(increment) })
		increment()
	}
	for index := range taskCount {
		tasks.Go(func() {
			for range roundCount {
				if index%4 != 0 {
					mutex.runSection(section, index%4 == 1)
					continue
				}
				mutex.Lock()
				section()
				mutex.Unlock()
			}
		})
	}
	tasks.Wait()
	require.Equal(t, 3*taskCount*roundCount, count)
}

func TestCombinedSectionsWaitOnAConditionInOrder(t *testing.T) {
	const taskCount = 2 * maxIdleCoroutines
	var mutex CombiningMutex
	var tasks sync.WaitGroup
	turnChanged := (&System{}).NewCond(&mutex)
	var order []int
	isOpen, waitingCount := false, 0
	mutex.Lock()
	for index := range taskCount {
		tasks.Go(func() {
			mutex.Run(func() {
				order = append(order, index)
				if waitingCount++; waitingCount == taskCount {
					isOpen = true
					turnChanged.Broadcast()
				}
				for !isOpen {
					turnChanged.Wait()
				}
			})
		})
		for countWaiters(&mutex) <= index {
			runtime.Gosched()
		}
	}
	mutex.Unlock()
	tasks.Wait()
	require.Len(t, order, taskCount)
	require.IsIncreasing(t, order)
	mutex.Lock()
	require.Len(t, mutex.idle, maxIdleCoroutines)
}

func countWaiters(mutex *CombiningMutex) int {
	mutex.queueMutex.Lock()
	defer mutex.queueMutex.Unlock()
	return len(mutex.queue) + len(mutex.urgentQueue)
}

// newContendedMutex returns an unlocked mutex whose combiner has run.
func newContendedMutex() *CombiningMutex {
	var mutex CombiningMutex
	var task sync.WaitGroup
	mutex.Lock()
	task.Go(func() { mutex.Run(func() {}) })
	for countWaiters(&mutex) == 0 {
		runtime.Gosched()
	}
	mutex.Unlock()
	task.Wait()
	mutex.Lock()
	mutex.Unlock() //nolint:staticcheck // it waits for the combiner
	return &mutex
}

func TestCombinerContinuesASectionThatBeganWithoutContention(t *testing.T) {
	mutex := newContendedMutex()
	var task sync.WaitGroup
	var isSectionQueued bool
	mutex.Run(func() {
		mutex.RunUnlocked(func() {
			mutex.Lock()
			task.Go(func() {
				for countWaiters(mutex) == 0 {
					runtime.Gosched()
				}
				isSectionQueued = mutex.queue[0].section != nil
				mutex.Unlock()
			})
		})
	})
	task.Wait()
	require.True(t, isSectionQueued)
}

func TestPanicOfASectionHasItsStack(t *testing.T) {
	mutex := newContendedMutex()
	defer func() { require.Regexp(t, `(?s)^violated.*TestPanicOfASectionHasItsStack\.func`, recover()) }()
	mutex.Run(func() { panic("violated") })
}

func TestUrgentSectionsAlternateWithOrdinaryOnes(t *testing.T) {
	var mutex CombiningMutex
	var tasks sync.WaitGroup
	order := ""
	mutex.Lock()
	for index, name := range "abcdXY" {
		tasks.Go(func() { mutex.runSection(func() { order += string(name) }, name < 'a') })
		for countWaiters(&mutex) <= index {
			runtime.Gosched()
		}
	}
	mutex.Unlock()
	tasks.Wait()
	require.Equal(t, "XaYbcd", order)
}

func TestSectionIsStillUrgentAfterABlockingCall(t *testing.T) {
	for _, mutex := range []*CombiningMutex{{}, newContendedMutex()} { // without and with a coroutine
		var tasks sync.WaitGroup
		order := ""
		waitForWaiters := func(count int) {
			for countWaiters(mutex) < count {
				runtime.Gosched()
			}
		}
		mutex.RunUrgent(func() {
			mutex.RunUnlocked(func() {
				mutex.Lock()
				tasks.Go(func() { mutex.Run(func() { order += "a" }) })
				waitForWaiters(1)
				tasks.Go(func() {
					waitForWaiters(2)
					mutex.Unlock()
				})
			})
			order += "X"
		})
		tasks.Wait()
		require.Equal(t, "Xa", order)
	}
}
