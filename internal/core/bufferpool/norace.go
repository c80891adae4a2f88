//go:build !race

package bufferpool

const overwritesBuffers = false
