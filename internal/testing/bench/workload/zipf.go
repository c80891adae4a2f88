package workload

import (
	"math"
	"math/rand/v2"
	"sort"
)

// Zipf draws indexes with probability proportional to 1/(index+1)^exponent. Unlike rand.Zipf, it accepts
// exponents of 1 and below.
type Zipf []float64 // cumulative weights

// NewZipf returns a distribution of count indexes, in which index i has the weight 1/(i+1)^exponent.
func NewZipf(count int, exponent float64) Zipf {
	z, sum := make(Zipf, count), 0.0
	for index := range z {
		sum += math.Pow(float64(index+1), -exponent)
		z[index] = sum
	}
	return z
}

// Draw returns a random index.
func (z Zipf) Draw(random *rand.Rand) int {
	return sort.SearchFloat64s(z, random.Float64()*z[len(z)-1])
}

// OfficeZipfExponent is the skew of the traffic over the offices.
const OfficeZipfExponent = 0.6
