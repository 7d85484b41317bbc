package fleetsim

import "time"

// A timer calls act, or else ends the shard in slot.
type timer struct {
	at   time.Duration
	act  func()
	slot *slot
}

// timers is a heap. container/heap would allocate for every shard.
type timers []timer

const heapArity = 4

func (h *timers) push(t timer) {
	*h = append(*h, t)
	heap, at := *h, len(*h)-1
	for at > 0 && t.at < heap[(at-1)/heapArity].at {
		heap[at], at = heap[(at-1)/heapArity], (at-1)/heapArity
	}
	heap[at] = t
}

func (h *timers) pop() timer {
	heap := *h
	first, last := heap[0], heap[len(heap)-1]
	heap, at := heap[:len(heap)-1], 0
	for child := 1; child < len(heap); child = at*heapArity + 1 {
		least := child
		for other := child + 1; other < min(child+heapArity, len(heap)); other++ {
			if heap[other].at < heap[least].at {
				least = other
			}
		}
		if heap[least].at >= last.at {
			break
		}
		heap[at], at = heap[least], least
	}
	(*h)[at] = last
	*h = heap
	return first
}

// A queue is first in, first out.
type queue[T any] struct {
	items []T
	first int
}

func (q *queue[T]) push(item T) { q.items = append(q.items, item) }

func (q *queue[T]) peek() *T {
	if q.first == len(q.items) {
		return nil
	}
	return &q.items[q.first]
}

func (q *queue[T]) pop() T {
	item := q.items[q.first]
	if q.first++; 2*q.first > len(q.items) {
		q.items, q.first = q.items[:copy(q.items, q.items[q.first:])], 0
	}
	return item
}
