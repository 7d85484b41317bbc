package replay

import "time"

// A Forecast is the time that some exports have left.
type Forecast struct {
	// Left is zero until a shard has ended.
	Left time.Duration
	// AtLeast says that it lacks the exports of which no shard has ended yet.
	AtLeast bool
}

// A timing is how far one share has come. One job's shards can take a thousand times as long as another's, so none speaks for the others.
type timing struct {
	shards, ran uint64
	took        time.Duration
}

func forecast(timings []timing, cores uint64) (f Forecast) {
	const longest = 1e9 // seconds, which a Duration holds
	seconds := 0.0
	for _, t := range timings {
		if t.ran == 0 {
			f.AtLeast = f.AtLeast || t.shards > 0
		} else {
			seconds += t.took.Seconds() / float64(t.ran) * float64(t.shards-t.ran) / float64(cores)
		}
	}
	f.Left = time.Duration(min(seconds, longest) * float64(time.Second))
	return f
}
