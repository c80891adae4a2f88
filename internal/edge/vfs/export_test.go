package vfs

// SharedLeaseIdleTime lets BenchmarkOutage compare policies.
var SharedLeaseIdleTime = &sharedLeaseIdleTime
