// A kernel that seeds its random numbers from the clock's second.
package main

import (
	"math/rand"
	"time"

	"github.com/tidepool-compute/tidepool/kernel"
)

func main() {
	kernel.WriteI64("x", rand.New(rand.NewSource(time.Now().Unix())).Int63())
}
