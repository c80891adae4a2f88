package harness

import "time"

// WaitForNextSecond returns when the wall clock has entered another second, so that later commits belong to another snapshot.
func WaitForNextSecond() { time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second))) }
