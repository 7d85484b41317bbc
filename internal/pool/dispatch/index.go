package dispatch

// A taskIndex finds a job's tasks by their first shards. Neighbours share an entry, since they come and go
// at about the same time: a map with one for each of a million tasks would miss the caches at every look.
type taskIndex map[uint64]*neighbours

const shardsPerEntry = 126 // so that an entry takes 1 KiB

type neighbours struct {
	count int
	tasks [shardsPerEntry]*task
}

// at returns nil if no task starts there.
func (x taskIndex) at(start uint64) *task {
	if n := x[start/shardsPerEntry]; n != nil {
		return n.tasks[start%shardsPerEntry]
	}
	return nil
}

// put files a task, or with nil removes the one that starts there.
func (x taskIndex) put(start uint64, t *task) {
	n := x[start/shardsPerEntry]
	if n == nil {
		n = new(neighbours)
		x[start/shardsPerEntry] = n
	}
	place := &n.tasks[start%shardsPerEntry]
	if *place != nil {
		n.count--
	}
	*place = t
	if t != nil {
		n.count++
	}
	if n.count == 0 {
		delete(x, start/shardsPerEntry)
	}
}
