package objects

import (
	"context"
	"maps"
	"slices"
)

// An inventory takes a listed object for sound, and knows nothing of damage that another coordinator has met. Whoever must be
// sure of an object therefore calls it into question. It stays so until this coordinator has read and hashed all of it.

// Question asks for objects to be read.
func (v *Inventory) Question(names ...Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, name := range names {
		v.questions[name] = question{}
	}
}

type question struct{ tried bool }

// InQuestion reports whether an object has yet to be read well since [Inventory.Question].
func (v *Inventory) InQuestion(name Name) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, isOpen := v.questions[name]
	return isOpen
}

// Confirm notes that an object was read well.
func (v *Inventory) Confirm(name Name) {
	v.mu.Lock()
	defer v.mu.Unlock()
	delete(v.questions, name)
}

// takeQuestions returns a few objects to read, so that fetching what is missing does not wait long.
func (v *Inventory) takeQuestions(retry bool) (names []Name) {
	const questionsPerRound = 4 * transfersAtOnce
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.questions, func(name Name, _ question) bool { return !v.states[name].wanted() })
	for name, q := range v.questions {
		q.tried = q.tried && !retry
		if !q.tried && len(names) < questionsPerRound {
			names, q.tried = append(names, name), true
		}
		v.questions[name] = q
	}
	slices.SortFunc(names, compareNames)
	return names
}

func (s *Store) answerQuestions(ctx context.Context, retry bool) {
	each(s.Inventory.takeQuestions(retry), func(name Name) {
		if _, err := s.Get(ctx, name); err == nil { // which deals with damage
			s.Inventory.Confirm(name)
		}
	})
}
