//go:build race

package bufferpool

// overwritesBuffers makes a use after Put a data race, or a mismatch of a hash.
const overwritesBuffers = true
