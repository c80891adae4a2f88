// Package e2e tests the promises, recovery and commands on whole processes, through real mounts.
//
// No test asserts speed. A time is asserted only as a lower bound that a promise sets.
package e2e
